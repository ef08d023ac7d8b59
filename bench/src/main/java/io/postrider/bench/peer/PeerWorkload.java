package io.postrider.bench.peer;

import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadGenerator;
import io.postrider.bench.load.OutputRequest;
import io.postrider.bench.load.ZipfTraffic;
import io.postrider.bench.mailbox.MailboxChannel;
import io.postrider.bench.mailbox.Workload;
import io.postrider.protocol.value.ValueReader;
import java.util.Arrays;

/** The peer workload on Postrider: one mailbox per key. */
public record PeerWorkload(int keyCount, Gate gate) implements Workload<PeerChannel> {
    @Override
    public ZipfTraffic createTraffic() {
        return ZipfTraffic.createStationary(keyCount);
    }

    @Override
    public PeerChannel createChannel(MailboxChannel.Context context) {
        return new PeerChannel(context);
    }

    /** Reads {@code [key, senderId, sequence, reading, sentAt, count, sum, lastSequence, gapCount]}. */
    @Override
    public void readOutput(ValueReader output, LoadGenerator generator) {
        double[] fields = new double[output.beginArray()];
        Arrays.setAll(fields, _ -> output.readDouble());
        int key = (int) fields[0];
        long sequence = (long) fields[2];
        PeerTraffic.checkState(key, sequence, (long) fields[5], (long) fields[8], gate);
        generator.recordOutput(key, sequence, (long) fields[4], OutputRequest.REGULAR);
    }
}
