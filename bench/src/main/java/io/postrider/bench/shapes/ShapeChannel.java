package io.postrider.bench.shapes;

import io.postrider.bench.load.OutputRequest;
import io.postrider.bench.mailbox.Digests;
import io.postrider.bench.mailbox.MailboxChannel;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueWriter;
import java.util.List;
import java.util.SplittableRandom;

/** One sender of a shape, with the order-sensitive digest of its messages. */
final class ShapeChannel extends MailboxChannel {
    private static final ObjectShape BODY_SHAPE = ObjectShape.of("device", "sequence", "sentAt", "output", "payload");

    private final List<Payload> payloads;
    private final ExpectedState expectedState;
    private final SplittableRandom random;
    private int digest;

    ShapeChannel(Context context, List<Payload> payloads, ExpectedState expectedState) {
        super(context);
        this.payloads = payloads;
        this.expectedState = expectedState;
        random = context.random();
    }

    /** Returns the digests of one mailbox's channels, up to the last that has sent a message. */
    static List<Integer> listDigests(List<ShapeChannel> channels) {
        return channels.reversed().stream()
                .dropWhile(channel -> channel.getSequence() == 0)
                .map(channel -> channel.digest)
                .toList()
                .reversed();
    }

    @Override
    protected void writeBody(ValueWriter body, long intendedMicros, OutputRequest output) {
        Payload payload = payloads.get(random.nextInt(payloads.size()));
        body.beginObject(BODY_SHAPE)
                .writeInt(getId())
                .writeLong(getSequence())
                .writeLong(intendedMicros)
                .writeInt(output.ordinal())
                .getOutput()
                .writeRaw(payload.encoded(), 0, payload.encoded().length);
        int header = (int) getSequence() * 4099 + getId() * 31 + output.ordinal();
        int word = header + Digests.digestNumber((double) intendedMicros) + payload.digest();
        digest = extendDigest(digest, word);
        expectedState.addMessage(getMailboxIndex(), word, output != OutputRequest.NONE);
    }
}
