package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.Webhook;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.Values;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Responses whose sum or JSON form exceeds the heap of a node. */
class LargeResponseTest {
    private static final List<String> JVM_OPTIONS = List.of("-Xms64m", "-Xmx256m", "-XX:+ExitOnOutOfMemoryError");
    private static final int SUBSCRIBER_COUNT = 120;
    private static final int MESSAGE_BYTES = 3_000_000;

    @Test
    void oversizedMessageStopsNeitherTheOtherMailboxesOfAReaderNorANodeWithSinks() throws Exception {
        try (TestCluster cluster = new TestCluster(JVM_OPTIONS)) {
            String token = cluster.file.deriveToken(Role.DEVICE);
            cluster.client.createMailbox("alerts/1").join();
            cluster.client.createMailbox("alerts/2").join();
            for (int index = 0; index < 3; index++) {
                cluster.client
                        .createSink(
                                Selector.of("alerts/1"),
                                "sink-" + index,
                                Webhook.of("http://127.0.0.1:" + (index + 1), Map.of()))
                        .join();
            }
            String poll = "GET /v1/readers/messages?fromIndex=0&waitMs=20000&readerId="
                    + cluster.sendRequest(0, token, "POST /v1/readers?selector=alerts/*&name=w", "")
                            .readField("/readerId")
                            .asText();
            cluster.client
                    .sendMessage(
                            "alerts/1",
                            IntStream.range(0, 1_000_000)
                                    .mapToObj(index -> List.of(index % 100, 1))
                                    .toList())
                    .join();
            assertThat(cluster.sendRequest(0, token, poll, "").text())
                    .contains("LIMIT_EXCEEDED", "mailbox 'alerts/1' is not read");

            cluster.client.sendMessage("alerts/2", "overheated").join();
            assertThat(cluster.sendRequest(0, token, poll, "")
                            .readField("/messages")
                            .findValuesAsText("body"))
                    .containsExactly("overheated");
            for (int index = 0; index < cluster.local.listNodes().size(); index++) {
                assertThat(cluster.sendRequest(index, token, "GET /v1/nodes", "")
                                .status())
                        .isEqualTo(200);
            }
        }
    }

    @Test
    void allSubscribersReceiveALargeMessage() throws Exception {
        try (TestCluster cluster = new TestCluster(JVM_OPTIONS);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            String token = cluster.file.deriveToken(Role.DEVICE);
            cluster.client.createMailbox("firmware").join();
            for (int index = 0; index < SUBSCRIBER_COUNT; index++) {
                cluster.sendRequest(0, token, "POST /v1/subscriptions?mailbox=firmware&name=device-" + index, "");
            }

            List<Future<HttpResponse<Void>>> polls = new ArrayList<>();
            for (int index = 0; index < SUBSCRIBER_COUNT; index++) {
                String request =
                        "GET /v1/subscriptions/messages?mailbox=firmware&timeoutMs=60000&waitMs=59000&name=device-"
                                + index;
                polls.add(executor.submit(
                        () -> cluster.sendRequest(0, token, request, "", HttpResponse.BodyHandlers.discarding())));
            }

            // Lets the polls reach the leader. A late one only makes the test weaker.
            Thread.sleep(3000);
            cluster.client.sendMessage("firmware", new byte[MESSAGE_BYTES]).join();

            for (Future<HttpResponse<Void>> poll : polls) {
                assertThat(poll.get().statusCode()).isEqualTo(200);
                assertThat(poll.get()
                                .headers()
                                .firstValueAsLong("content-length")
                                .orElseThrow())
                        .isGreaterThan(MESSAGE_BYTES);
            }
            for (int index = 0; index < cluster.local.listNodes().size(); index++) {
                assertThat(cluster.sendRequest(index, token, "GET /v1/nodes", "")
                                .status())
                        .isEqualTo(200);
            }
        }
    }

    @Test
    void stalledReadersLoseTheirConnectionsToOtherReadersButSlowOnesDoNot() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try (TestCluster cluster = new TestCluster(JVM_OPTIONS);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            String token = cluster.file.deriveToken(Role.DEVICE);
            for (Map.Entry<String, Integer> entry :
                    Map.of("large", 4_000_000, "small", 20_000).entrySet()) {
                cluster.client.createMailbox(entry.getKey()).join();
                cluster.client
                        .sendMessage(entry.getKey(), new byte[entry.getValue()])
                        .join();
                cluster.sendRequest(0, token, "POST /v1/subscriptions?name=reader&mailbox=" + entry.getKey(), "");
            }
            String poll = "GET /v1/subscriptions/messages?name=reader&mailbox=";
            // Seven replies of 5.3 MB exceed an eighth of the heap.
            for (int index = 0; index < 7; index++) {
                Socket socket = new Socket();
                sockets.add(socket);
                socket.setReceiveBufferSize(4096);
                socket.connect(new InetSocketAddress(
                        InetAddress.getLoopbackAddress(),
                        cluster.local.listNodes().getFirst().port()));
                String request = poll + "large HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
                socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
                assertThat(socket.getInputStream().readNBytes(12))
                        .asString(StandardCharsets.US_ASCII)
                        .endsWith("200");
            }

            assertThat(cluster.sendRequest(0, token, poll + "small&timeoutMs=3000", "")
                            .status())
                    .isEqualTo(200);
            Future<TestCluster.Result> largePoll =
                    executor.submit(() -> cluster.sendRequest(0, token, poll + "large", ""));
            InputStream slowInput = sockets.getLast().getInputStream();
            int remainingBytes = 5_300_000;
            for (; !largePoll.isDone(); remainingBytes -= 4000) {
                slowInput.skipNBytes(4000);
                Thread.sleep(100);
            }
            assertThat(largePoll.get().status()).isEqualTo(200);
            assertThat(slowInput.readNBytes(remainingBytes).length).isEqualTo(remainingBytes);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void parallelReadersReceiveALargeBriefcase() throws Exception {
        try (TestCluster cluster = new TestCluster(JVM_OPTIONS);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            attachBriefcase(cluster, "new Int16Array(1e6).fill(1000)");
            Callable<Integer> read = () -> readBriefcase(cluster).status();

            assertThat(executor.invokeAll(Collections.nCopies(20, read)))
                    .extracting(Future::resultNow)
                    .containsOnly(200);
        }
    }

    @Test
    void parallelDescriptionsOfLargeParamsHaltNoNode() throws Exception {
        try (TestCluster cluster = new TestCluster(JVM_OPTIONS)) {
            attachBriefcase(cluster, "0");
            byte[] params = Values.encode(IntStream.range(0, 30_000)
                    .mapToObj(index -> Map.of("label", String.format("%0100d", index)))
                    .toList());
            cluster.client
                    .setParams(Selector.of("rig"), "trace", _ -> params, false)
                    .join();

            assertParallelDescriptionsEnd(cluster);
        }
    }

    @Test
    void parallelDescriptionsOfManySubscriptionsHaltNoNode() throws Exception {
        try (TestCluster cluster = new TestCluster(JVM_OPTIONS)) {
            cluster.client.createMailbox("rig").join();
            IntStream.range(0, 5000)
                    .mapToObj(index -> cluster.client.openSubscription("rig", String.format("%0200d", index)))
                    .toList()
                    .forEach(CompletableFuture::join);

            assertParallelDescriptionsEnd(cluster);
        }
    }

    @Test
    void parallelListingsOfManyNamesSucceed() throws Exception {
        try (TestCluster cluster = new TestCluster(JVM_OPTIONS);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.client
                    .createMailboxes(IntStream.range(0, 60_000)
                            .mapToObj(index ->
                                    new MailboxSpec("site/17/rack/4/device/" + index, Target.ANY, List.of(), null))
                            .toList())
                    .join();
            String request = "GET /v1/mailboxes?limit=100000&timeoutMs=60000";
            Callable<Integer> list = () -> cluster.sendRequest(0, cluster.file.token(), request, "")
                    .readField("/names")
                    .size();

            for (Future<Integer> nameCount : executor.invokeAll(Collections.nCopies(60, list))) {
                assertThat(nameCount.get()).isEqualTo(60_000);
            }
        }
    }

    @Test
    void briefcaseWhoseJsonFormExceedsTheHeapIsRefused() throws Exception {
        try (TestCluster cluster = new TestCluster(JVM_OPTIONS)) {
            attachBriefcase(cluster, "new Int16Array(6e6).fill(1000)");

            TestCluster.Result result = readBriefcase(cluster);

            assertThat(result.status()).isEqualTo(413);
            assertThat(result.text()).contains("bytes of heap");
        }
    }

    private static void assertParallelDescriptionsEnd(TestCluster cluster) throws InterruptedException {
        Callable<Integer> describe = () -> cluster.sendRequest(
                        0,
                        cluster.file.deriveMonitorToken(),
                        "GET /v1/mailbox?mailbox=rig&timeoutMs=10000",
                        "",
                        HttpResponse.BodyHandlers.discarding())
                .statusCode();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(executor.invokeAll(Collections.nCopies(200, describe)))
                    .extracting(Future::resultNow)
                    .contains(200)
                    .isSubsetOf(200, 503, 504);
        }
    }

    private static void attachBriefcase(TestCluster cluster, String expression) {
        byte[] source = ("{ createBriefcase: () => " + expression + " }").getBytes(StandardCharsets.UTF_8);
        GroupCode code = new GroupCode(GroupCode.Language.JAVASCRIPT, source, "", 0);
        cluster.client.createMailbox("rig").join();
        cluster.client
                .attachGroup(Selector.of("rig"), new GroupSpec("trace", code, null, null, 60_000))
                .join();
        cluster.client.getBriefcase("rig", "trace").join();
    }

    private static TestCluster.Result readBriefcase(TestCluster cluster) throws Exception {
        return cluster.sendRequest(
                0, cluster.file.deriveToken(Role.OPERATOR), "GET /v1/briefcase?mailbox=rig&group=trace", "");
    }
}
