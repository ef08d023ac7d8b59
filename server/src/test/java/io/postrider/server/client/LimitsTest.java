package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.HandlerError;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Tries each limit at its value and just above it, on nodes with a small heap. */
class LimitsTest extends ClientFixture {
    /** The tag of an encoded byte array, and a length of 3 bytes. */
    private static final int BYTES_OVERHEAD = 4;
    /** So many briefcases of the maximum size exceed the heap. */
    private static final int GROWER_COUNT = 150;

    private static final GroupSpec SIZER = PostriderClient.defineGroup("sizer", """
            {
              onMessage({ body }, ctx) {
                if (body.briefcaseBytes) ctx.briefcase = new Uint8Array(body.briefcaseBytes);
                if (body.messageBytes) ctx.send(ctx.mailbox, new Uint8Array(body.messageBytes));
                if (body.depth) ctx.briefcase = Array.from({ length: body.depth }).reduce((inner) => [inner], 0);
                for (const endMs = Date.now() + body.busyMs; Date.now() < endMs; );
                if (body.timerName) ctx.setTimer(body.timerName, 1e9);
              },
              onTimer() {},
            }
            """);

    @Test
    void limitsMessageSize() {
        int length = client.getLimits().maxMessageBytes() - BYTES_OVERHEAD;
        createMailbox(mailbox, SIZER);
        sendMessages(mailbox, new byte[length], Map.of("messageBytes", length));
        assertThat(findHandlerError()).isNull();

        assertThat(assertFailsWith(ErrorCode.LIMIT_EXCEEDED, client.sendMessage(mailbox, new byte[length + 1])))
                .hasMessageContaining("1048577 bytes; maxMessageBytes is 1048576");
        sendMessages(mailbox, Map.of("messageBytes", length + 1));
        assertThat(findHandlerError()).contains("maxMessageBytes is 1048576");
    }

    @Test
    void limitsNestingDepth() {
        Object nested = Stream.<Object>iterate(0, List::of).skip(64).findFirst().orElseThrow();
        createMailbox(mailbox, SIZER);
        sendMessages(mailbox, nested, Map.of("depth", 64));
        assertThat(awaitBriefcase(mailbox, "sizer")).isEqualTo(nested);

        assertThat(assertFailsWith(ErrorCode.LIMIT_EXCEEDED, client.sendMessage(mailbox, List.of(nested))))
                .hasMessageContainingAll("maxNestingDepth", "64");
        sendMessages(mailbox, Map.of("depth", 65));
        assertThat(awaitBriefcase(mailbox, "sizer")).isEqualTo(List.of(nested));
    }

    @Test
    void limitsNamesInBytes() {
        String name = "é".repeat(128);
        createMailbox(mailbox, SIZER);
        List<Function<String, CompletableFuture<?>>> calls = List.of(
                client::createMailbox,
                client::openSender,
                subscription -> client.openSubscription(mailbox, subscription),
                group -> client.attachGroup(selector, PostriderClient.defineGroup(group, "{ onMessage() {} }")));
        for (Function<String, CompletableFuture<?>> call : calls) {
            call.apply(name).join();
            assertThat(assertFailsWith(ErrorCode.LIMIT_EXCEEDED, call.apply(name + "x")))
                    .hasMessageContaining("257 bytes; maxNameBytes is 256");
        }
        sendMessages(mailbox, Map.of("timerName", name));
        assertThat(findHandlerError()).isNull();
        sendMessages(mailbox, Map.of("timerName", name + "x"));
        assertThat(findHandlerError()).contains("257 bytes; maxNameBytes is 256");
    }

    @Test
    void limitsBriefcaseSizeAcrossAMove() {
        int length = MAX_BRIEFCASE_BYTES - BYTES_OVERHEAD;
        createMailbox(mailbox, SIZER);
        sendMessages(mailbox, Map.of("briefcaseBytes", length));
        assertThat(findHandlerError()).isNull();
        client.moveMailbox(selector, getSite(1)).join();

        sendMessages(mailbox, Map.of("briefcaseBytes", length + 1));
        assertThat(findHandlerError()).contains("maxBriefcaseBytes is " + MAX_BRIEFCASE_BYTES);
        assertThat((byte[]) awaitBriefcase(mailbox, "sizer")).hasSize(length);
    }

    @Test
    void limitsHandlerRuns() {
        createMailbox(mailbox, new GroupSpec(SIZER.name(), SIZER.code(), null, null, 200));
        sendMessages(mailbox, Map.of("busyMs", 150));
        assertThat(findHandlerError()).isNull();

        // A run is charged its CPU time, which a busy machine can keep far below the elapsed time.
        sendMessages(mailbox, Map.of("busyMs", Double.POSITIVE_INFINITY));
        assertThat(findHandlerError()).contains("timeoutMs is 200");
    }

    @Test
    void limitsBacklogUntilItIsConsumed() {
        createMailbox(mailbox);
        while (describeMailbox(mailbox).backlogBytes() < MAX_BACKLOG_BYTES) {
            sendMessages(mailbox, (Object) new byte[MAX_BACKLOG_BYTES / 16]);
        }
        assertThat(assertFailsWith(ErrorCode.BACKLOG_FULL, client.sendMessage(mailbox, 1)))
                .hasMessageContaining("maxBacklogBytes is " + MAX_BACKLOG_BYTES);

        client.attachGroup(selector, SIZER).join();
        assertThat(findHandlerError()).isNull();
        sendMessages(mailbox, 1);
    }

    @Test
    void briefcasesThatFillTheHeapPauseTheirGroupsAndHaltNoNode() throws InterruptedException {
        createChildren(GROWER_COUNT, PostriderClient.defineGroup("grower", """
            {
              createBriefcase: () => ({ count: 0 }),
              onAttach: (ctx) => ctx.setTimer('grow', 500),
              onTimer(name, ctx) {
                ctx.briefcase[`k${ctx.briefcase.count++}`] = new Uint8Array(100_000);
                ctx.setTimer(name, 0);
              },
            }
            """));
        long previousBytes = -1;
        long byteCount = 0;
        while (byteCount != previousBytes
                || client.getStatus().join().reasons().stream().noneMatch(reason -> reason.contains("is paused"))) {
            Thread.sleep(1500);
            previousBytes = byteCount;
            byteCount = client.listMailboxes(children).join().stream()
                    .mapToLong(info -> info.description().groups().getFirst().briefcaseBytes())
                    .sum();
        }

        assertThat(client.getStatus().join().reasons()).anyMatch(reason -> reason.contains("the node's heap holds"));
        assertThat(cluster.listNodes())
                .allMatch(node -> cluster.findProcess(node).isPresent());
        client.deleteMailbox(children, true).join();
        // The leaders learn of their followers' free space with the next heartbeat.
        while (catchThrowable(() -> createChildren(30, SIZER)) != null) {
            Thread.sleep(100);
        }
    }

    private String findHandlerError() {
        client.waitUntilHandled(selector, new WaitOptions(false, true)).join();
        HandlerError error = describeMailbox(mailbox).groups().getFirst().error();
        return error == null ? null : error.message();
    }
}
