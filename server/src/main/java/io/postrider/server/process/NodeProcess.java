package io.postrider.server.process;

import io.netty.channel.Channel;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.transport.Addresses;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.Transport;
import io.postrider.transport.TransportLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the node runtime to real threads, sockets and files. It lives until the process ends. */
final class NodeProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);

    private final NodeOptions options;
    private final DataDirectory directory;

    NodeProcess(NodeOptions options, Consumer<Throwable> failureHandler) throws IOException {
        this.options = options;
        ClusterFile cluster = ClusterFile.read(Path.of(options.clusterFile()))
                .withSeeds(options.seeds())
                .withRoutes(options.routes());
        int coreCount = Runtime.getRuntime().availableProcessors();
        int loopCount = Integer.getInteger("postrider.loops", MachineShare.chooseLoopCount(coreCount));
        directory = new DataDirectory(Path.of(options.dataDirectory()), cluster.clusterId(), loopCount);
        InetSocketAddress advertised = Addresses.parseAddress(options.advertisedAddress(), Addresses.DEFAULT_PORT);
        NodeInfo self = new NodeInfo(
                directory.getIdentity().nodeId(),
                advertised.getHostString(),
                advertised.getPort(),
                directory.getIdentity().loopCount(),
                options.region(),
                options.site(),
                options.machine());
        Transport transport = Transport.openNode(cluster, self, failureHandler);
        InetSocketAddress bind = Addresses.parseAddress(options.bindAddress(), Addresses.DEFAULT_PORT);
        transport.listen(
                new InetSocketAddress(bind.getHostString(), bind.getPort()), self, new Transport.HttpService() {
                    @Override
                    public TransportLoop getLoop() {
                        return transport.getLoop(0);
                    }

                    @Override
                    public void initializeChannel(Channel channel) {
                        var _ = channel.close();
                    }
                });
        LOGGER.info(
                "{} of {} listens on {} with {} loops and data in {}",
                self.getName(),
                self.machine(),
                options.bindAddress(),
                self.loopCount(),
                directory.getPath());
    }

    void handOverLeadership() {
        LOGGER.info("Stopping");
    }

    /** Never returns. */
    void runMaintenance() throws InterruptedException {
        while (true) {
            Thread.sleep(Duration.ofSeconds(5));
            if (!options.logFile().isEmpty()) {
                LogRotation.rotateIfLarge(Path.of(options.logFile()));
            }
        }
    }
}
