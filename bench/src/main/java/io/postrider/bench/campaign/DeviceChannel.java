package io.postrider.bench.campaign;

import io.postrider.bench.device.DeviceModel;
import io.postrider.bench.load.OutputRequest;
import io.postrider.bench.mailbox.MailboxChannel;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** One simulated device, with the digest and verdict that its messages must produce. */
public final class DeviceChannel extends MailboxChannel {
    private static final ObjectShape SHAPE =
            ObjectShape.of("kind", "device", "sequence", "value", "sentAt", "output", "detail");
    private static final String[] KIND_LABELS = Arrays.stream(DeviceModel.Kind.values())
            .map(DeviceModel.Kind::getLabel)
            .toArray(String[]::new);
    private static final String[] KIND_DETAILS = {"inlet-probe", "self-test step done", "soak timer expired"};
    /** The typical size of a body whose {@code detail} is empty. */
    private static final int OVERHEAD_BYTES = 91;

    private static final int MAX_TEXT_MESSAGE_BYTES = 110;
    private static final byte[] CAPTURE_BYTES = new byte[Limits.DEFAULT.maxMessageBytes()];

    static {
        new SplittableRandom(0).nextBytes(CAPTURE_BYTES);
    }

    private final DeviceModel model;
    private final int messageBytes;
    private int digest;
    private int alarmCount;
    private int violationCount;

    DeviceChannel(Context context, DeviceModel model, int messageBytes) {
        super(context);
        this.model = model;
        this.messageBytes = messageBytes;
    }

    public static long countMessages(List<DeviceChannel> channels) {
        return channels.stream().mapToLong(DeviceChannel::getSequence).sum();
    }

    /** Returns the briefcase that {@code audit.js} must have after the messages of one mailbox's channels. */
    public static Map<String, ?> computeAuditBriefcase(List<DeviceChannel> channels) {
        return Map.of(
                "digests", channels.stream().map(channel -> channel.digest).toList());
    }

    /** Returns the briefcase that {@code verdict.js} must have after the messages of one mailbox's channels. */
    static Map<String, ?> computeVerdictBriefcase(List<DeviceChannel> channels) {
        long violationCount = countViolations(channels);
        return Map.of(
                "verdict",
                violationCount == 0 ? "pass" : "fail",
                "messageCount",
                countMessages(channels),
                "alarmCount",
                channels.stream().mapToLong(channel -> channel.alarmCount).sum(),
                "violationCount",
                violationCount);
    }

    static long countViolations(List<DeviceChannel> channels) {
        return channels.stream().mapToLong(channel -> channel.violationCount).sum();
    }

    @Override
    protected void writeBody(ValueWriter body, long intendedMicros, OutputRequest output) {
        long sequence = getSequence();
        DeviceModel.Kind kind = model.getKind(getId(), sequence);
        double value = model.getValue(getId(), sequence);
        body.beginObject(SHAPE)
                .writeString(KIND_LABELS[kind.ordinal()])
                .writeInt(getId())
                .writeLong(sequence)
                .writeDouble(value)
                .writeLong(intendedMicros)
                .writeInt(output.ordinal());
        int detailLength = chooseMessageBytes() - OVERHEAD_BYTES;
        if (detailLength > MAX_TEXT_MESSAGE_BYTES - OVERHEAD_BYTES) {
            body.writeBytes(CAPTURE_BYTES, 0, detailLength);
        } else {
            body.writeString(KIND_DETAILS[kind.ordinal()]);
            detailLength = KIND_DETAILS[kind.ordinal()].length();
        }
        int word = (int) sequence * 4099 + (int) (value * DeviceModel.STEPS_PER_DEGREE) + detailLength;
        digest = extendDigest(digest, word);
        alarmCount += kind == DeviceModel.Kind.ALARM ? 1 : 0;
        violationCount += DeviceModel.isViolation(kind, value) ? 1 : 0;
    }

    /** Mixed sizes: one message in 2^10 has 1 KiB, one in 2^15 has 32 KiB, and one in 2^20 has 1 MiB. */
    private int chooseMessageBytes() {
        if (messageBytes != 0) {
            return messageBytes;
        }
        int zeroCount = Long.numberOfLeadingZeros(
                HashCommon.murmurHash3(model.seed() + ((long) getId() << 32) + getSequence()));
        return 1 << (Math.min(zeroCount, 20) / 5 * 5);
    }
}
