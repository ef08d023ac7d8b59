package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.GroupSpec;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks order-sensitive digests of pipelined senders, each with its own client and location cache. */
class DeliveryTest extends ClientFixture {
    private static final GroupSpec DIGEST = PostriderClient.defineGroup("digest", """
            {
              createBriefcase: () => ({}),
              onMessage(message, ctx) {
                const digest = ctx.briefcase[message.sender] ?? 0;
                ctx.briefcase[message.sender] = (Math.imul(digest, 31) + message.body + message.sequence) | 0;
              },
            }
            """);

    private static final GroupSpec FAILOVER_OBSERVER = PostriderClient.defineGroup("observer", """
            {
              createBriefcase: () => ({ lastExpiration: new Date(0), beforeFailover: null }),
              onAttach(ctx) { ctx.setTimer('tick', 20, { repeat: true }); },
              onTimer(name, ctx) { ctx.briefcase.lastExpiration = new Date(ctx.nowMs); },
              onFailover(ctx) { ctx.briefcase.beforeFailover ??= ctx.briefcase.lastExpiration; },
            }
            """);

    private final AtomicBoolean stopped = new AtomicBoolean();
    private final Map<String, Integer> expectedDigests = new ConcurrentHashMap<>();

    @Test
    void silenceBehindASlowRunRaisesItsAlarmBeforeTheNextMessage() throws InterruptedException {
        createMailbox(mailbox, PostriderClient.defineGroup("watchdog", """
                {
                  createBriefcase: () => [],
                  onMessage({ body }, ctx) {
                    if (body === 'slow') for (const endMs = Date.now() + 600; Date.now() < endMs; );
                    if (body === 'heartbeat') ctx.setTimer('silence', 100);
                    ctx.briefcase.push(body);
                  },
                  onTimer: (name, ctx) => ctx.briefcase.push(name),
                }
                """));
        client.waitUntilHandled(selector).join();
        try (PostriderClient device = connectClient()) {
            Sender sender = device.openSender().join();
            sender.openChannels(List.of(mailbox)).join();
            sender.send(mailbox, "slow");
            sender.send(mailbox, "heartbeat");
            Thread.sleep(300);
            sender.send(mailbox, "late");
            sender.flush().join();
        }

        assertThat(awaitBriefcase(mailbox, "watchdog")).isEqualTo(List.of("slow", "heartbeat", "silence", "late"));
    }

    @Test
    void keepsOrderWhileMailboxHopsThirtyTimes() {
        createMailbox(mailbox, DIGEST);
        long firstEpoch = describeMailbox(mailbox).location().epoch();

        runUnderLoad(() -> {
            for (int hop = 1; hop <= 30; hop++) {
                client.moveMailbox(selector, getSite(hop)).join();
            }
        });

        assertThat(awaitBriefcase(mailbox, "digest")).isEqualTo(expectedDigests);
        assertThat(describeMailbox(mailbox).location().epoch()).isEqualTo(firstEpoch + 30);
    }

    @Test
    void keepsOrderAndOffsetsWhileOwnerIsFrozen() {
        createMailbox(mailbox, DIGEST, FAILOVER_OBSERVER);
        createMailbox(getChild("retained"));
        sendMessages(getChild("retained"), 1, 2);
        List<Long> offsets = readOffsets();
        createChildren(100);
        List<NodeInfo> owners = listOwners();

        runUnderLoad(() -> {
            cluster.pauseMachine(0);
            try {
                Instant pausedAt = Instant.now();
                assertThat(describeMailbox(mailbox).node().site()).isNotEqualTo("site-0");
                Map<?, ?> observed = (Map<?, ?>) awaitBriefcase(mailbox, "observer");
                assertThat((Instant) observed.get("beforeFailover"))
                        .as("onFailover precedes overdue timers")
                        .isBeforeOrEqualTo(pausedAt);
                assertThat(readOffsets()).isEqualTo(offsets);
            } finally {
                cluster.resumeMachine(0);
            }
        });

        assertThat(awaitBriefcase(mailbox, "digest")).isEqualTo(expectedDigests);
        waitForOwners(owners);
    }

    @Test
    void sendsToRecreatedMailboxWhileItsFormerOwnerIsFrozen() {
        createMailbox(mailbox);
        sendMessages(mailbox, "old");
        client.deleteMailbox(selector, true).join();
        client.createMailbox(mailbox, getSite(1)).join();
        client.attachGroup(selector, RECORDER).join();
        createChildren(100);
        List<NodeInfo> owners = listOwners();

        cluster.pauseMachine(0);
        try {
            sendMessages(mailbox, "new");
        } finally {
            cluster.resumeMachine(0);
        }

        assertThat(awaitBriefcase(mailbox, "recorder")).isEqualTo(List.of("new"));
        waitForOwners(owners);
    }

    /** Later tests expect every shard at its preferred leader. */
    private void waitForOwners(List<NodeInfo> owners) {
        for (int attempt = 0; !listOwners().equals(owners); attempt++) {
            assertThat(attempt).as("polls until leadership returns").isLessThan(1000);
            LockSupport.parkNanos(100_000_000);
        }
    }

    private List<NodeInfo> listOwners() {
        return client.listMailboxes(children).join().stream()
                .map(info -> info.description().node())
                .toList();
    }

    private List<Long> readOffsets() {
        Subscription subscription =
                client.openSubscription(getChild("retained"), "reader").join();
        return pollMessages(subscription, 2).stream().map(Message::offset).toList();
    }

    private void runUnderLoad(Runnable action) {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            CompletableFuture<Void> senders = CompletableFuture.allOf(IntStream.range(0, 4)
                    .mapToObj(index -> CompletableFuture.runAsync(() -> sendUntilStopped(index), executor))
                    .toArray(CompletableFuture<?>[]::new));
            try {
                while (!senders.isDone() && describeMailbox(mailbox).channelCount() < 4) {
                    LockSupport.parkNanos(5_000_000);
                }
                action.run();
            } finally {
                stopped.set(true);
            }
            senders.join();
        }
    }

    /** Senders with a higher {@code index} pause longer between bursts, and so miss more moves. */
    private void sendUntilStopped(int index) {
        SplittableRandom random = new SplittableRandom(index);
        try (PostriderClient ownClient = connectClient()) {
            Sender sender = ownClient.openSender().join();
            int digest = 0;
            for (int sequence = 1; !stopped.get() || sequence % 20 != 0; sequence++) {
                int body = random.nextInt(1_000_000);
                sender.send(mailbox, body);
                digest = 31 * digest + body + sequence;
                if (sequence % 20 == 0) {
                    LockSupport.parkNanos(4_000_000L << (2 * index));
                }
            }
            expectedDigests.put(sender.getName(), digest);
        }
    }
}
