package io.postrider.bench.mailbox;

import io.postrider.bench.load.Activity;
import io.postrider.bench.load.LoadGenerator;
import io.postrider.bench.load.OutputRequest;
import io.postrider.bench.load.ZipfTraffic;
import io.postrider.protocol.value.ValueReader;
import java.util.List;
import java.util.stream.IntStream;

/** The messages and outputs of a benchmark. */
public interface Workload<C extends MailboxChannel> {
    ZipfTraffic createTraffic();

    /** Returns the senders of a mailbox at all sites, in the order of their slots. */
    default List<DeviceSpec> listDevices(Layout layout, int mailboxIndex) {
        Activity activity = Activity.ofEqualShare(layout.devicesPerMailbox());
        return IntStream.range(0, layout.devicesPerMailbox())
                .mapToObj(slot -> new DeviceSpec(slot, layout.getSiteIndex(mailboxIndex), activity))
                .toList();
    }

    /** Returns the period of the devices that send heartbeats. */
    default long getHeartbeatMicros() {
        return 0;
    }

    /** Returns whether an earlier device hands over to {@code device}, whose sender therefore has a name. */
    default boolean isSuccessor(DeviceSpec device) {
        return false;
    }

    C createChannel(MailboxChannel.Context context);

    /** Decodes one output and passes it to {@code generator}. Called on several threads. */
    void readOutput(ValueReader output, LoadGenerator generator);

    /** Passes the next four values of {@code output} to {@code generator}: device, sequence, intended time and request. */
    static void recordOutput(ValueReader output, LoadGenerator generator) {
        generator.recordOutput(
                output.readInt(), output.readLong(), output.readLong(), OutputRequest.values()[output.readInt()]);
    }
}
