package io.postrider.simulator.environment;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxPart;
import io.postrider.core.shard.inbox.state.EventTimes;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store combines writes and reads of adjacent records. Two inboxes that share it must still read exactly their own. */
class MessageStoreTest {
    @ParameterizedTest
    @ValueSource(ints = {1 << 10, 64 << 10})
    void inboxesReadWhatTheyAdded(int pageBytes) {
        SplittableRandom random = new SplittableRandom(pageBytes);
        MessageStore store = new MessageStore(new SimulatedPages(pageBytes));
        List<Inbox> inboxes = List.of(new Mailbox(1, "first", store).inbox, new Mailbox(2, "second", store).inbox);
        List<List<byte[]>> expectedRecords = List.of(new ArrayList<>(), new ArrayList<>());
        for (int step = 0; step < 3000; step++) {
            int index = random.nextInt(inboxes.size());
            Inbox inbox = inboxes.get(index);
            List<byte[]> records = expectedRecords.get(index);
            for (int count = random.nextInt(12); count > 0; count--) {
                records.add(addMessage(inbox, random));
            }
            int fromOffset = (int) random.nextLong(inbox.getFirstOffset(), inbox.getNextOffset() + 1);
            if (random.nextInt(4) == 0) {
                inbox.releaseBefore(fromOffset);
            } else if (random.nextInt(4) == 0) {
                ByteWriter expected = new ByteWriter();
                records.subList(fromOffset, records.size())
                        .forEach(record -> expected.writeRaw(record, 0, record.length));
                ByteWriter copy = new ByteWriter();
                inbox.copyConsecutiveMessages(fromOffset, records.size() - fromOffset, Integer.MAX_VALUE, copy);
                assertThat(copy.toByteArray()).isEqualTo(expected.toByteArray());
                assertThat(MailboxPart.Events.readEvents(inbox, fromOffset, Integer.MAX_VALUE)
                                .records()
                                .copyBytes())
                        .isEqualTo(expected.toByteArray());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theMessagesOfAQuietMailboxRetainNoPageOfAHotOne(boolean hasUnreadMessages) {
        SimulatedPages pages = new SimulatedPages(64 << 10);
        MessageStore store = new MessageStore(pages);
        Inbox hot = new Mailbox(1, "hot", store).inbox;
        Mailbox quiet = new Mailbox(2, "quiet", store);
        byte[] body = new byte[100];
        if (hasUnreadMessages) {
            quiet.subscriptions = List.of(new Subscription("reader", 0, false, 0, "", 0, "", false, 0, null, null, 0));
            for (int count = 0; count < 1500; count++) {
                quiet.addMessage(EventTimes.createUnstamped(7), 0, new byte[0], body, 0, 1);
            }
        }
        for (int batch = 0; batch < 100; batch++) {
            for (int count = 0; count < 1500; count++) {
                hot.addMessage(EventTimes.createUnstamped(7), 0, new byte[0], body, 0, body.length);
            }
            quiet.addMessage(EventTimes.createUnstamped(7), 0, new byte[0], body, 0, body.length);
            hot.clear();
        }
        // The first batch has made the inbox long.
        assertThat(pages.getAllocatedCount()).isLessThanOrEqualTo(hasUnreadMessages ? 3 : 2);
    }

    /** Returns the record that the message must have. */
    private static byte[] addMessage(Inbox inbox, SplittableRandom random) {
        byte[] sender = new byte[random.nextInt(random.nextInt(100) == 0 ? 10_000 : 20)];
        byte[] body = new byte[random.nextInt(random.nextInt(20) == 0 ? 20_000 : 100)];
        random.nextBytes(sender);
        random.nextBytes(body);
        long sequence = random.nextLong();
        inbox.addMessage(EventTimes.createUnstamped(7), sequence, sender, body, 0, body.length);
        ByteWriter record = new ByteWriter();
        record.writeInt(EventRecord.HEADER_BYTES + sender.length + body.length);
        record.writeInt(Handler.MESSAGE.ordinal() | (sender.length << 16));
        record.writeLong(7);
        record.writeLong(sequence);
        record.writeRaw(sender, 0, sender.length);
        record.writeRaw(body, 0, body.length);
        return record.toByteArray();
    }
}
