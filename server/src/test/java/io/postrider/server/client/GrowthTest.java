package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.client.Channel;
import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.value.Values;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrowthTest extends ClientFixture {
    private static final int MAX_SENDER_COUNT = 4;

    private static final GroupSpec TIMER_SETTER = PostriderClient.defineGroup("timers", """
            {
              createBriefcase: () => [],
              onMessage({ body: count }, ctx) {
                for (let index = 0; index < count; index++) ctx.setTimer(`${index}`, index);
                ctx.cancelTimer('0');
              },
              onTimer(name, ctx) { ctx.briefcase.push(Number(name)); ctx.send(`${ctx.mailbox}/expired`, 0); },
            }
            """);

    @Test
    void idleChannelsAreReleasedAndContinueTheirNumbering() {
        List<String> names = createChildren(5 * MAX_SENDER_COUNT, RECORDER);
        try (PostriderClient limited = connectLimitedClient()) {
            Sender sender = limited.openSender().join();
            Channel held = sender.getChannel(names.get(0));
            WeakReference<Channel> dropped = new WeakReference<>(sender.getChannel(names.get(1)));
            for (String name : names) {
                sender.send(name, 1);
                sender.flush().join();
            }
            System.gc();
            assertThat(dropped.get()).isNull();

            byte[] body = Values.encode(2);
            held.send(body, 0, body.length);
            sender.send(names.get(0), 3);
            sender.send(names.get(1), 2);
            sender.flush().join();
            assertThat(sender.getChannel(names.get(0))).isSameAs(held);
            assertThat(sender.getLastSequence(names.get(1)).join()).isEqualTo(2);
        }
        assertThat(awaitBriefcase(names.get(0), "recorder")).isEqualTo(List.of(1, 2, 3));
        assertThat(awaitBriefcase(names.get(1), "recorder")).isEqualTo(List.of(1, 2));
    }

    @Test
    void unclosedSendersAreLimitedButFencedOnesDoNotCount() {
        try (PostriderClient limited = connectLimitedClient()) {
            for (int count = 0; count < 3 * MAX_SENDER_COUNT; count++) {
                limited.openSender(mailbox).join();
            }
            List<Sender> senders = IntStream.range(1, MAX_SENDER_COUNT)
                    .mapToObj(_ -> limited.openSender().join())
                    .toList();
            assertThat(assertFailsWith(ErrorCode.UNAVAILABLE, limited.openSender()))
                    .hasMessageContaining("the limit is 4");
            senders.getFirst().close().join();
            limited.openSender().join();
        }
    }

    @Test
    void manyTimersExpireInOrder() {
        createMailbox(mailbox, TIMER_SETTER);
        createMailbox(getChild("expired"));
        sendMessages(mailbox, 50);
        pollMessages(client.openSubscription(getChild("expired"), "reader").join(), 49);

        assertThat(awaitBriefcase(mailbox, "timers"))
                .isEqualTo(IntStream.range(1, 50).boxed().toList());
    }

    private PostriderClient connectLimitedClient() {
        System.setProperty("postrider.maxSenders", String.valueOf(MAX_SENDER_COUNT));
        try {
            return connectClient();
        } finally {
            System.clearProperty("postrider.maxSenders");
        }
    }
}
