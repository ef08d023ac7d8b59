package io.postrider.server.process;

import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.heap.ProcessHeap;
import io.postrider.core.policy.NodeLimits;
import io.postrider.core.policy.RequestValidator;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.cluster.ProcessInfo;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Principal;
import io.postrider.replication.api.SupersededException;
import io.postrider.replication.disk.FileDisk;
import io.postrider.script.ScriptRuntime;
import io.postrider.script.remote.WorkerMemoryGuard;
import io.postrider.server.http.HttpServer;
import io.postrider.server.http.NodeMonitor;
import io.postrider.server.node.NodeRuntime;
import io.postrider.server.node.config.LoopEnvironment;
import io.postrider.server.node.config.MachineLoad;
import io.postrider.server.node.config.NodeConfig;
import io.postrider.server.node.config.NodeSettings;
import io.postrider.server.node.config.ServiceFactory;
import io.postrider.server.sink.HttpWebhookClient;
import io.postrider.server.warmup.NodeWarmUp;
import io.postrider.transport.Addresses;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.Transport;
import io.postrider.transport.TransportLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the node runtime to real threads, sockets and files. It lives until the process ends. */
final class NodeProcess implements NodeMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
    private static final long LOOP_TIMEOUT_SECONDS = 10;

    private final NodeOptions options;
    private final DataDirectory directory;
    private final NodePageAllocator pages;
    private final HeapUsageFile heapUsage;
    private final Transport transport;
    private final NodeRuntime runtime;
    private final NodeWarmUp warmUp;
    private final NodeLimits limits;
    private final CpuLoad cpuLoad = new CpuLoad(Path.of("/proc"), System::nanoTime);
    private final CompletableFuture<Boolean> started = new CompletableFuture<>();
    private final AtomicReference<@Nullable String> lastRejection = new AtomicReference<>();

    NodeProcess(NodeOptions options, NodeSettings settings, Consumer<Throwable> failureHandler) throws IOException {
        this.options = options;
        MachineShare.preTouchHeap();
        ProcessHeap.detectRegionSize();
        ClusterFile cluster = ClusterFile.read(Path.of(options.clusterFile()))
                .withSeeds(options.seeds())
                .withRoutes(options.routes());
        int coreCount = Runtime.getRuntime().availableProcessors();
        int loopCount = Integer.getInteger("postrider.loops", MachineShare.chooseLoopCount(coreCount));
        directory = new DataDirectory(
                Path.of(options.dataDirectory()),
                cluster.clusterId(),
                Math.clamp(loopCount, 1, NodeInfo.MAX_LOOP_COUNT));

        InetSocketAddress advertised = Addresses.parseAddress(options.advertisedAddress(), Addresses.DEFAULT_PORT);
        NodeInfo self = new NodeInfo(
                directory.getIdentity().nodeId(),
                advertised.getHostString(),
                advertised.getPort(),
                directory.getIdentity().loopCount(),
                options.region(),
                options.site(),
                options.machine(),
                Boolean.getBoolean(MachineShare.SECONDARY_PROPERTY));
        DuplicateNodeCheck.requireOriginalStopped(cluster, directory.getPath(), self);
        pages = new NodePageAllocator(directory.getPath(), Runtime.getRuntime().maxMemory() / 3);
        heapUsage = new HeapUsageFile(directory.getPath(), ProcessHeap.BUDGET);
        transport = Transport.openNode(cluster, self, failureHandler);
        limits = new NodeLimits(cluster.limits());
        transport.setResponseListener(ProcessHeap.BUDGET::addResponseBytes);
        NodeConfig config = new NodeConfig(
                self,
                new ProcessInfo(ProcessHandle.current().pid(), options.dataDirectory(), Addresses.formatHttpUrl(self)),
                cluster.listSeedNodes(),
                cluster.failureDomain(),
                new RequestValidator(limits, cluster.allowJavaHandlers()),
                settings.fitToHeap(Runtime.getRuntime().maxMemory()
                        / directory.getIdentity().loopCount()),
                this::readMachineLoad);
        ScriptRuntime scripts = new ScriptRuntime(cluster.limits());
        List<HandlerEngine> engines = IntStream.range(0, self.loopCount())
                .mapToObj(index -> scripts.createHandlerEngine(transport.getLoop(index), self))
                .toList();
        warmUp = new NodeWarmUp(transport.getLoop(self.loopCount() - 1), engines.getLast(), self);
        runtime = new NodeRuntime(config, createEnvironments(self, scripts, engines), ServiceFactory.DEFAULT);
        limits.addListener(() -> applyLimits(cluster.limits(), scripts));
        // A copy that cannot bind the port of its original must exit before its replicas fence that process.
        InetSocketAddress bind = Addresses.parseAddress(options.bindAddress(), Addresses.DEFAULT_PORT);
        transport.listen(
                new InetSocketAddress(bind.getHostString(), bind.getPort()), self, new HttpServer(cluster, self, this));
        runtime.start(failure -> {
            if (failure instanceof SupersededException superseded) {
                DuplicateNodeCheck.markSuperseded(directory.getPath(), superseded);
            }
            failureHandler.accept(failure);
        });
        started.complete(true);
        LOGGER.info(
                "{} on {} is at {}, with {} loops and data in {}",
                self.getName(),
                self.machine(),
                config.process().httpUrl(),
                self.loopCount(),
                directory.getPath());
    }

    private MachineLoad readMachineLoad() {
        return cpuLoad.getLoad().withMachine(cpuLoad.getCoreCount(), transport.hasLocalClients());
    }

    @Override
    public boolean isServing() {
        return runtime.isReady();
    }

    @Override
    public @Nullable Failure checkRevocation(Principal principal) {
        return runtime.checkRevocation(principal);
    }

    @Override
    public byte[] formatMetrics() {
        CompletableFuture<NodeReport> report = new CompletableFuture<>();
        started.join();
        runtime.collectReport(report::complete);
        return new NodeMetrics(
                        report.orTimeout(LOOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join(),
                        transport.getStatistics(),
                        pages)
                .formatText();
    }

    @Override
    public NodeLimits getLimits() {
        return limits;
    }

    private void applyLimits(Limits fileLimits, ScriptRuntime scripts) {
        Limits current = limits.getLimits();
        transport.setMaxMessageBytes(current.maxMessageBytes());
        scripts.setLimits(current);
        if (!current.equals(fileLimits)) {
            LOGGER.info(
                    "The cluster's limits {} replace {} of the cluster file",
                    current.listDifferences(fileLimits),
                    fileLimits.listDifferences(current));
        }
    }

    void handOverLeadership() {
        LOGGER.info("Stopping");
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        runtime.handOver(() -> done.complete(true));
        if (!done.completeOnTimeout(false, LOOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join()) {
            LOGGER.warn("The leaderships were not handed over within {} s", LOOP_TIMEOUT_SECONDS);
        }
    }

    /** Logs each change of the node's state, and bounds the log and the heap. Never returns. */
    void runMaintenance() throws InterruptedException {
        WorkerMemoryGuard.start();
        String loggedReason = null;
        HeapExpansion heapExpansion = new HeapExpansion();
        // Earlier marking would save no memory in a heap that is resident from the start.
        Optional<MarkingTrigger> markingTrigger =
                MachineShare.isHeapPreTouched() ? Optional.empty() : MarkingTrigger.create(System.nanoTime());
        while (true) {
            for (int count = 0; count < 2; count++) {
                Thread.sleep(Duration.ofSeconds(1));
                cpuLoad.takeSample();
            }
            heapExpansion.updateFreeRatio();
            markingTrigger.ifPresent(trigger -> trigger.requestCycleIfDue(System.nanoTime()));
            String reason = runtime.getWaitReason();
            heapUsage.updateFile(reason.isEmpty());
            if (!reason.equals(loggedReason)) {
                LOGGER.info("{}", reason.isEmpty() ? "Serving" : "Waiting: " + reason);
                loggedReason = reason;
            }
            // An earlier warm-up would delay the replicas, which a quorum may be waiting for.
            if (reason.isEmpty()) {
                warmUp.warmUpNode(() -> {});
            }
            String rejection = lastRejection.getAndSet(null);
            if (rejection != null) {
                LOGGER.warn("{}", rejection);
            }
            if (!options.logFile().isEmpty()) {
                LogRotation.rotateIfLarge(Path.of(options.logFile()));
            }
        }
    }

    private List<LoopEnvironment> createEnvironments(NodeInfo self, ScriptRuntime scripts, List<HandlerEngine> engines)
            throws IOException {
        List<LoopEnvironment> environments = new ArrayList<>();
        for (int index = 0; index < self.loopCount(); index++) {
            TransportLoop loop = transport.getLoop(index);
            loop.execute(() -> loop.addRejectionListener(lastRejection::set));
            environments.add(new LoopEnvironment(
                    loop,
                    loop,
                    new FileDisk(directory.getLoopDirectory(index)),
                    createExecutor("log-" + index),
                    createExecutor("bulk-" + index),
                    engines.get(index),
                    scripts.createControllerEvaluator(loop, self),
                    pages,
                    new HttpWebhookClient(loop::execute, ProcessHeap.BUDGET, HttpWebhookClient.DEFAULT_TIMEOUT),
                    onDone -> warmUp.warmUpNode(() -> loop.execute(onDone))));
        }
        return environments;
    }

    private static Executor createExecutor(String threadName) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(threadName).daemon().factory());
    }
}
