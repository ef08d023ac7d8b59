package io.postrider.bench.shapes;

import io.postrider.bench.load.Activity;
import io.postrider.bench.load.LoadGenerator;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.ZipfTraffic;
import io.postrider.bench.mailbox.DeviceSpec;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.MailboxChannel;
import io.postrider.bench.mailbox.Workload;
import io.postrider.protocol.value.ValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The senders and messages of a shape. */
final class ShapeWorkload implements Workload<ShapeChannel> {
    /** Far more than a log entry holds, so that compression does not find the repeats. */
    private static final int PAYLOAD_POOL_BYTES = 4 << 20;

    private static final int MAX_PAYLOAD_COUNT = 16_384;

    private final Shape shape;
    private final ExpectedState expectedState;
    private final long runMicros;
    private final List<Payload> payloads;

    /** Senders are replaced only during the first {@code runSeconds}, which must be 0 for a run of several phases. */
    ShapeWorkload(Shape shape, ExpectedState expectedState, int runSeconds) {
        this.shape = shape;
        this.expectedState = expectedState;
        runMicros = runSeconds * RunClock.SECOND;
        SplittableRandom random = new SplittableRandom(shape.seed());
        payloads = Stream.generate(() -> Payload.drawPayload(shape.bodyKind(), shape.bodyBytes(), random))
                .limit(Math.min(MAX_PAYLOAD_COUNT, PAYLOAD_POOL_BYTES / shape.bodyBytes()))
                .toList();
    }

    /** Returns the offsets of a kind of periodic event. Even a short run has one. */
    long[] listEventOffsets(double periodFraction) {
        long first = (long) (Math.min(runMicros, Shape.EVENT_PERIOD_MICROS) * periodFraction);
        return LongStream.iterate(first, offset -> offset < runMicros, offset -> offset + Shape.EVENT_PERIOD_MICROS)
                .toArray();
    }

    @Override
    public ZipfTraffic createTraffic() {
        double share = shape.hottestPercent() / 100.0;
        return new ZipfTraffic(shape.mailboxes(), shape.seed(), Shape.EVENT_PERIOD_MICROS, share, 1, share);
    }

    @Override
    public List<DeviceSpec> listDevices(Layout layout, int mailboxIndex) {
        SplittableRandom random = new SplittableRandom(shape.seed() + mailboxIndex);
        LongStream reconnections =
                Arrays.stream(listEventOffsets(0.7)).filter(_ -> random.nextInt(100) < shape.reconnectedPercent());
        List<DeviceSpec> devices = new ArrayList<>();
        long startOffset = 0;
        for (long endOffset :
                LongStream.concat(reconnections, LongStream.of(Activity.NO_END)).toArray()) {
            Activity activity = new Activity(1.0 / shape.sendersPerMailbox(), startOffset, endOffset, false);
            for (int count = 0; count < shape.sendersPerMailbox(); count++) {
                devices.add(new DeviceSpec(devices.size(), layout.getSiteIndex(mailboxIndex), activity));
            }
            startOffset = endOffset;
        }
        return devices;
    }

    @Override
    public ShapeChannel createChannel(MailboxChannel.Context context) {
        return new ShapeChannel(context, payloads, expectedState);
    }

    @Override
    public void readOutput(ValueReader output, LoadGenerator generator) {
        output.beginObject();
        Workload.recordOutput(output, generator);
    }
}
