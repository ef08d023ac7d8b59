package io.postrider.bench.usage;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.postrider.bench.load.Progress;
import io.postrider.protocol.codec.Slice;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Samples how this machine spends its time, and answers a coordinator's queries. */
public final class UsageServer implements AutoCloseable {
    private static final int SYSTEM_PERIOD_MS = 1000;
    /** Reading every thread takes about 20 ms of a small machine. */
    private static final int THREAD_PERIOD_MS = 20_000;

    private final SystemCounters systemCounters;
    private final ThreadCounters threadCounters = new ThreadCounters();
    private final CounterHistory systemHistory = new CounterHistory();
    private final CounterHistory threadHistory = new CounterHistory();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("usage").daemon().factory());
    private final HttpServer server;

    public UsageServer(
            ClusterFile operatorFile, InetSocketAddress firstNodeAddress, String advertisedHost, Path dataDirectory)
            throws IOException {
        InetAddress address = InetAddress.getByName(advertisedHost);
        systemCounters = new SystemCounters(
                Files.createDirectories(dataDirectory),
                address.isAnyLocalAddress() ? InetAddress.getLocalHost() : address);
        server = HttpServer.create(
                new InetSocketAddress(
                        firstNodeAddress.getHostString(), UsageProtocol.getPort(firstNodeAddress.getPort())),
                0);
        server.createContext(UsageProtocol.computePath(operatorFile), this::answerQuery);
        server.start();
        var _ = executor.scheduleWithFixedDelay(this::sampleSystem, 0, SYSTEM_PERIOD_MS, TimeUnit.MILLISECONDS);
        var _ = executor.scheduleWithFixedDelay(this::sampleThreads, 0, THREAD_PERIOD_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private void sampleSystem() {
        try {
            systemHistory.addSample(System.currentTimeMillis(), systemCounters.readCounters());
        } catch (IOException failure) {
            Progress.printLine("cannot read the machine's counters: %s", failure);
        }
    }

    private synchronized void sampleThreads() {
        threadHistory.addSample(System.currentTimeMillis(), threadCounters.readCounters());
    }

    private void answerQuery(HttpExchange exchange) throws IOException {
        try (exchange) {
            Period period = UsageProtocol.QUERY_CODEC.decode(
                    Slice.of(exchange.getRequestBody().readAllBytes()));
            if (threadHistory.computeRates(period).isEmpty()) {
                sampleSystem();
                sampleThreads();
            }
            byte[] answer =
                    UsageProtocol.ANSWER_CODEC.encode(computeUsage(period)).copyBytes();
            exchange.sendResponseHeaders(200, answer.length);
            exchange.getResponseBody().write(answer);
        }
    }

    private Usage computeUsage(Period period) {
        return new Usage(Stream.of(systemHistory, threadHistory)
                .flatMap(history -> history.computeRates(period).stream())
                .toList());
    }
}
