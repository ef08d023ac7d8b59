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

    private interface Encoder {
        Slice encodeAnswer(Period period) throws IOException;
    }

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
        String path = UsageProtocol.computePath(operatorFile);
        server.createContext(path, exchange -> answerQuery(exchange, this::encodeUsage));
        server.createContext(
                path + UsageProtocol.LOG_PATH_SUFFIX, exchange -> answerQuery(exchange, UsageServer::encodeLog));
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

    private static void answerQuery(HttpExchange exchange, Encoder encoder) throws IOException {
        try (exchange) {
            Period period = UsageProtocol.QUERY_CODEC.decode(
                    Slice.of(exchange.getRequestBody().readAllBytes()));
            byte[] answer = encoder.encodeAnswer(period).copyBytes();
            exchange.sendResponseHeaders(200, answer.length);
            exchange.getResponseBody().write(answer);
        }
    }

    private static Slice encodeLog(Period period) throws IOException {
        return UsageProtocol.LOG_CODEC.encode(new UsageProtocol.LogAnswer(NodeLog.readLines(NodeLog.OWN_FILE, period)));
    }

    private Slice encodeUsage(Period period) {
        if (threadHistory.computeRates(period).isEmpty()) {
            sampleSystem();
            sampleThreads();
        }
        return UsageProtocol.ANSWER_CODEC.encode(computeUsage(period));
    }

    private Usage computeUsage(Period period) {
        return new Usage(Stream.of(systemHistory, threadHistory)
                .flatMap(history -> history.computeRates(period).stream())
                .toList());
    }
}
