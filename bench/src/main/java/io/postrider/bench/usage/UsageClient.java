package io.postrider.bench.usage;

import io.postrider.bench.load.Progress;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import io.postrider.transport.Addresses;
import io.postrider.transport.ClusterFile;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Queries the {@link UsageServer} of each machine. */
public final class UsageClient implements UsageSource, AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Map<String, NodeInfo> firstNodes = new TreeMap<>();
    private final Set<String> unreachableMachines = ConcurrentHashMap.newKeySet();
    private final String path;

    public UsageClient(ClusterFile operatorFile, List<NodeInfo> nodes) {
        path = UsageProtocol.computePath(operatorFile);
        nodes.forEach(node ->
                firstNodes.merge(node.machine(), node, (first, other) -> first.port() < other.port() ? first : other));
    }

    @Override
    public Set<String> listMachines() {
        return firstNodes.keySet();
    }

    @Override
    public List<String> listSiteMachines(String machine) {
        NodeInfo node = firstNodes.get(machine);
        return firstNodes.values().stream()
                .filter(other -> node != null && other.site().equals(node.site()))
                .map(NodeInfo::machine)
                .toList();
    }

    @Override
    public CompletableFuture<List<LogLine>> fetchLog(String machine, Period period) {
        return sendQuery(
                        machine,
                        path + UsageProtocol.LOG_PATH_SUFFIX,
                        period,
                        UsageProtocol.LOG_CODEC,
                        new UsageProtocol.LogAnswer(List.of()))
                .thenApply(UsageProtocol.LogAnswer::lines);
    }

    @Override
    public CompletableFuture<Usage> fetchUsage(String machine, Period period) {
        return sendQuery(machine, path, period, UsageProtocol.ANSWER_CODEC, new Usage(List.of()));
    }

    private <T> CompletableFuture<T> sendQuery(
            String machine, String queryPath, Period period, Codec<T> codec, T unknown) {
        NodeInfo node = firstNodes.get(machine);
        if (node == null || unreachableMachines.contains(machine)) {
            return CompletableFuture.completedFuture(unknown);
        }
        String address = Addresses.formatAddress(node.host(), UsageProtocol.getPort(node.port()));
        byte[] query = UsageProtocol.QUERY_CODEC.encode(period).copyBytes();
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + queryPath))
                .timeout(TIMEOUT)
                .POST(HttpRequest.BodyPublishers.ofByteArray(query))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .thenApply(response -> codec.decode(Slice.of(response.body())))
                .exceptionally(failure -> {
                    if (unreachableMachines.add(machine)) {
                        Progress.printLine("the usage of %s is unknown: %s", machine, failure);
                    }
                    return unknown;
                });
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
