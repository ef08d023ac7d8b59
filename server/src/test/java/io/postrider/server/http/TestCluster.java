package io.postrider.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.postrider.client.PostriderClient;
import io.postrider.server.local.Directories;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** One real cluster that all tests of this package share. */
final class TestCluster implements AutoCloseable {
    final Path directory = Files.createTempDirectory("postrider-http");
    final LocalCluster local;
    final ClusterFile file;
    final PostriderClient client;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    static final class Resolver extends TypeBasedParameterResolver<TestCluster> {
        @Override
        public TestCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
            return context.getRoot()
                    .getStore(ExtensionContext.Namespace.GLOBAL)
                    .getOrComputeIfAbsent(TestCluster.class);
        }
    }

    record Result(int status, String text) {
        JsonNode readField(String pointer) throws IOException {
            return Reply.MAPPER.readTree(text).requiredAt(pointer);
        }
    }

    TestCluster() throws IOException {
        this(List.of());
    }

    TestCluster(List<String> jvmOptions) throws IOException {
        LocalClusterOptions options = new LocalClusterOptions(directory);
        local = LocalCluster.start(jvmOptions.isEmpty() ? options : options.setJvmOptions(jvmOptions));
        file = ClusterFile.read(local.getOperatorFile());
        client = PostriderClient.connect(local.getOperatorFile());
    }

    String getUrl(int nodeIndex) {
        return "http://" + local.listNodes().get(nodeIndex).getAddress();
    }

    /** {@code requestLine} is the method and the path. An empty token omits the header. */
    Result sendRequest(int nodeIndex, String token, String requestLine, String body) throws Exception {
        HttpResponse<String> response =
                sendRequest(nodeIndex, token, requestLine, body, HttpResponse.BodyHandlers.ofString());
        return new Result(response.statusCode(), response.body());
    }

    <T> HttpResponse<T> sendRequest(
            int nodeIndex, String token, String requestLine, String body, HttpResponse.BodyHandler<T> bodyHandler)
            throws Exception {
        String[] parts = requestLine.split(" ", 2);
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(getUrl(nodeIndex) + parts[1]))
                .method(parts[0], HttpRequest.BodyPublishers.ofString(body));
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        return http.send(request.timeout(Duration.ofMinutes(2)).build(), bodyHandler);
    }

    @Override
    public void close() {
        http.shutdownNow();
        client.abort();
        local.close();
        Directories.deleteTree(directory);
    }
}
