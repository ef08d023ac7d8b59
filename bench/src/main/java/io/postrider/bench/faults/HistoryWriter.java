package io.postrider.bench.faults;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.postrider.bench.load.LoadChannel;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.mailbox.Layout;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.value.JsonValues;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Records what clients sent and got back, as the JSON Lines that {@code HistoryChecker} reads. Thread-safe. */
public final class HistoryWriter implements LoadObserver, AutoCloseable {
    private final Layout layout;
    private final Writer output;

    /** Starts a history of mailboxes that each have all of {@code groups} from their creation on. */
    public HistoryWriter(Path file, Layout layout, List<String> groups) {
        this.layout = layout;
        try {
            output = Files.newBufferedWriter(file);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        ObjectNode event = createEvent("start").put("version", 1);
        groups.forEach(event.putArray("groups")::add);
        writeEvent(event);
    }

    @Override
    public boolean needsEveryAck() {
        return true;
    }

    @Override
    public void onSend(LoadChannel channel, long sequence) {
        writeEvent(createMessageEvent("send", channel, sequence));
    }

    @Override
    public void onAck(LoadChannel channel, long sequence, long intendedMicros, long nowMicros) {
        writeEvent(createMessageEvent("ack", channel, sequence));
    }

    @Override
    public void onRefusal(LoadChannel channel, long sequence, Throwable error) {
        writeEvent(createMessageEvent("refusal", channel, sequence)
                .put("retryable", error instanceof PostriderException refusal && refusal.isRetryable())
                .put("error", error.getMessage()));
    }

    @Override
    public void onMove(int mailboxIndex, long epoch) {
        writeEvent(createEvent("move")
                .put("mailbox", layout.getMailbox(mailboxIndex))
                .put("epoch", epoch));
    }

    public void recordFault(FaultInjector.Fault fault, int machineIndex) {
        writeEvent(createEvent("fault").put("fault", fault.toString()).put("machine", "machine-" + machineIndex));
    }

    /** Records a report of {@code witness.js} that reached the subscriber. */
    public void recordRun(EncodedValue report) {
        writeEvent(createEvent("run").setAll((ObjectNode) JsonValues.toJson(report.bytes())));
    }

    public void recordBriefcase(String mailbox, String group, EncodedValue briefcase) {
        writeEvent(createEvent("briefcase")
                .put("mailbox", mailbox)
                .put("group", group)
                .setAll((ObjectNode) JsonValues.toJson(briefcase.bytes())));
    }

    @Override
    public synchronized void close() {
        try {
            output.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static ObjectNode createEvent(String type) {
        return JsonNodeFactory.instance.objectNode().put("type", type).put("timeMs", System.currentTimeMillis());
    }

    private ObjectNode createMessageEvent(String type, LoadChannel channel, long sequence) {
        return createEvent(type)
                .put("mailbox", layout.getMailbox(channel.getMailboxIndex()))
                .put("device", channel.getId())
                .put("sequence", sequence);
    }

    private synchronized void writeEvent(ObjectNode event) {
        try {
            output.append(event.toString()).append('\n');
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
