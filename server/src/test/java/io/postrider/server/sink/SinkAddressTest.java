package io.postrider.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.postrider.core.context.WebhookClient;
import io.postrider.core.heap.HeapBudget;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.model.Webhook;
import io.postrider.server.view.Trees;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Posts from a new JVM, because one reads its hosts file and trust store only once. */
@Timeout(120)
class SinkAddressTest {
    @TempDir
    Path directory;

    private HttpServer server = HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", SinkAddressTest::acceptPost);

    SinkAddressTest() throws IOException {
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void postReachesTheSecondAddressOfItsHost() throws IOException, InterruptedException {
        Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.2 pager.test\n127.0.0.1 pager.test\n");
        assertThat(runPoster("-Djdk.net.hosts.file=" + hosts, "http://pager.test"))
                .contains("error: null");
    }

    @Test
    void damagedTrustStoreIsTheErrorOfHttpsSinksOnly() throws IOException, InterruptedException {
        String option = "-Djavax.net.ssl.trustStore=" + Files.writeString(directory.resolve("trust.p12"), "damaged");
        assertThat(runPoster(option, "https://127.0.0.1"))
                .contains("cannot load the stores that javax.net.ssl.trustStore");
        assertThat(runPoster(option, "http://127.0.0.1")).contains("error: null");
    }

    @Test
    void certificateMustBeTrustedAndNameTheHost() throws Exception {
        Path store = directory.resolve("pager.p12");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(), "-keystore", store.toString()));
        command.addAll(
                List.of("-genkeypair -keyalg EC -dname CN=pager -ext san=dns:localhost -storepass secret".split(" ")));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        char[] password = "secret".toCharArray();
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(store.toFile(), password), password);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        HttpsServer secure = HttpsServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", SinkAddressTest::acceptPost);
        secure.setHttpsConfigurator(new HttpsConfigurator(context));
        server.stop(0);
        server = secure;
        secure.start();
        Path options = Files.writeString(
                directory.resolve("options"),
                "-Djavax.net.ssl.trustStore=" + store + " -Djavax.net.ssl.trustStorePassword=secret");

        assertThat(runPoster("@" + options, "https://localhost")).contains("error: null");
        assertThat(runPoster("@" + options, "https://127.0.0.1")).contains("error: javax.net.ssl.");
        assertThat(runPoster("-Xss1m", "https://localhost")).contains("error: javax.net.ssl.");
    }

    private static void acceptPost(HttpExchange exchange) throws IOException {
        exchange.sendResponseHeaders(204, -1);
        exchange.close();
    }

    private String runPoster(String option, String host) throws IOException, InterruptedException {
        Process poster = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        option,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Poster.class.getName(),
                        host + ":" + server.getAddress().getPort())
                .redirectErrorStream(true)
                .start();
        String output = new String(poster.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(poster.waitFor()).as(output).isZero();
        return output;
    }

    static final class Poster {
        private Poster() {}

        static void main(String[] arguments) {
            CompletableFuture<String> error = new CompletableFuture<>();
            Message message = new Message(0, "probe", 1, 1, new EncodedValue(Trees.encodeTree("hot")));
            new HttpWebhookClient(Runnable::run, new HeapBudget(256 << 20, () -> 0), HttpWebhookClient.DEFAULT_TIMEOUT)
                    .postMessage(
                            new WebhookClient.Post(
                                    Webhook.of(arguments[0], Map.of()), "key", "alerts", "pager", message),
                            error::complete);
            System.out.println("error: " + error.orTimeout(1, TimeUnit.MINUTES).join());
        }
    }
}
