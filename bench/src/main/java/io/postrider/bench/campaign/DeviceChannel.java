package io.postrider.bench.campaign;

import io.postrider.bench.device.DeviceModel;
import io.postrider.bench.load.OutputRequest;
import io.postrider.bench.mailbox.Digests;
import io.postrider.bench.mailbox.MailboxChannel;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;

/** One simulated device, with the digest and verdict that its messages must produce. */
public final class DeviceChannel extends MailboxChannel {
    private static final ObjectShape SHAPE =
            ObjectShape.of("kind", "device", "sequence", "value", "sentAt", "output", "detail");
    private static final String[] KIND_LABELS = Arrays.stream(DeviceModel.Kind.values())
            .map(DeviceModel.Kind::getLabel)
            .toArray(String[]::new);
    private static final String[] KIND_DETAILS = {"inlet-probe", "self-test step done", "soak timer expired"};
    private static final String FINAL_LABEL = "done";
    private static final int[] LABEL_DIGESTS =
            Arrays.stream(KIND_LABELS).mapToInt(Digests::digestText).toArray();
    private static final int[] DETAIL_DIGESTS =
            Arrays.stream(KIND_DETAILS).mapToInt(Digests::digestText).toArray();
    /** The field {@code output} has the request in this many low bits, and the index of the results mailbox above them. */
    private static final int REQUEST_BITS = 3;

    /** The typical size of a body whose {@code detail} is empty. */
    private static final int OVERHEAD_BYTES = 91;

    private static final int MAX_TEXT_MESSAGE_BYTES = 110;
    private static final byte[] CAPTURE_BYTES = new byte[Limits.DEFAULT.maxMessageBytes()];

    static {
        new SplittableRandom(0).nextBytes(CAPTURE_BYTES);
    }

    private final DeviceModel model;
    private final int messageBytes;
    private final boolean fullDigest;
    private final int slot;
    private final int resultsIndex;
    private int digest;
    private int alarmCount;
    private int violationCount;

    DeviceChannel(Context context, DeviceModel model, CampaignPlan plan) {
        super(context);
        this.model = model;
        messageBytes = plan.messageBytes();
        fullDigest = plan.lab().fullDigest();
        slot = context.spec().slot();
        resultsIndex = context.spec().siteIndex() % plan.layout().outputCount();
    }

    public static long countMessages(List<DeviceChannel> channels) {
        return channels.stream().mapToLong(DeviceChannel::getSequence).sum();
    }

    DeviceTally createTally(int silenceAlarmCount) {
        return new DeviceTally(
                getMailboxIndex(),
                slot,
                getSequence(),
                alarmCount,
                violationCount,
                digest,
                wasLate(),
                slot == 0 ? silenceAlarmCount : 0);
    }

    @Override
    protected void writeBody(ValueWriter body, long intendedMicros, OutputRequest output) {
        long sequence = getSequence();
        // Apart from its label, the final message is a passed test step.
        DeviceModel.Kind kind = isFinished() ? DeviceModel.Kind.TEST : model.getKind(getId(), sequence);
        double value = isFinished() ? 0 : model.getValue(getId(), sequence);
        int outputField = output == OutputRequest.NONE ? 0 : (resultsIndex << REQUEST_BITS) | output.ordinal();
        body.beginObject(SHAPE)
                .writeString(isFinished() ? FINAL_LABEL : KIND_LABELS[kind.ordinal()])
                .writeInt(getId())
                .writeLong(sequence)
                .writeDouble(value)
                .writeLong(intendedMicros)
                .writeInt(outputField);
        int detailLength = chooseMessageBytes() - OVERHEAD_BYTES;
        int detailDigest;
        if (detailLength > MAX_TEXT_MESSAGE_BYTES - OVERHEAD_BYTES) {
            int offset = (int) (sequence & 63);
            body.writeBytes(CAPTURE_BYTES, offset, detailLength);
            detailDigest = fullDigest ? Digests.digestBytes(CAPTURE_BYTES, offset, detailLength) : detailLength;
        } else {
            body.writeString(KIND_DETAILS[kind.ordinal()]);
            detailDigest = fullDigest ? DETAIL_DIGESTS[kind.ordinal()] : KIND_DETAILS[kind.ordinal()].length();
        }
        if (fullDigest) {
            int labelDigest = isFinished() ? Digests.digestText(FINAL_LABEL) : LABEL_DIGESTS[kind.ordinal()];
            digest = digestHeader(digest, labelDigest, getId(), value, intendedMicros, outputField);
        }
        digest = digestReading(digest, sequence, value, detailDigest);
        alarmCount += kind == DeviceModel.Kind.ALARM ? 1 : 0;
        violationCount += DeviceModel.isViolation(kind, value) ? 1 : 0;
    }

    /** Extends {@code digest} as {@link #writeBody} has with a full digest when it wrote the decoded {@code body}. */
    static int digestBody(int digest, Map<?, ?> body) {
        Function<String, Number> numbers = key -> (Number) Objects.requireNonNull(body.get(key));
        double value = numbers.apply("value").doubleValue();
        int headerDigest = digestHeader(
                digest,
                Digests.digestText(String.valueOf(body.get("kind"))),
                numbers.apply("device").intValue(),
                value,
                numbers.apply("sentAt").longValue(),
                numbers.apply("output").intValue());
        int detailDigest = body.get("detail") instanceof byte[] bytes
                ? Digests.digestBytes(bytes, 0, bytes.length)
                : Digests.digestText(String.valueOf(body.get("detail")));
        return digestReading(headerDigest, numbers.apply("sequence").longValue(), value, detailDigest);
    }

    private static int digestHeader(int digest, int labelDigest, int device, double value, long sentAt, int output) {
        int result = extendDigest(extendDigest(digest, labelDigest), device);
        result = extendDigest(result, Digests.digestNumber(value));
        return extendDigest(extendDigest(result, Digests.digestNumber((double) sentAt)), output);
    }

    private static int digestReading(int digest, long sequence, double value, int detailDigest) {
        return extendDigest(
                digest, (int) sequence * 4099 + (int) (value * DeviceModel.STEPS_PER_DEGREE) + detailDigest);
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
