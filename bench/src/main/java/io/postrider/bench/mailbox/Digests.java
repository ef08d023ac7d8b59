package io.postrider.bench.mailbox;

import io.postrider.bench.device.DeviceModel;
import io.postrider.bench.load.LoadChannel;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The counterparts of the helper functions in {@code digests.js}. */
public final class Digests {
    private Digests() {}

    /** {@code value} must be a non-negative multiple of 1/16. */
    public static int digestNumber(double value) {
        long steps = (long) (value * DeviceModel.STEPS_PER_DEGREE);
        return Long.hashCode(steps);
    }

    public static int digestText(String text) {
        return text.chars().reduce(text.length(), LoadChannel::extendDigest);
    }

    public static int digestBytes(byte[] array, int offset, int length) {
        ByteBuffer bytes = ByteBuffer.wrap(array, offset, length).order(ByteOrder.LITTLE_ENDIAN);
        int digest = length;
        while (bytes.hasRemaining()) {
            digest = LoadChannel.extendDigest(
                    digest, bytes.remaining() >= Integer.BYTES ? bytes.getInt() : bytes.get() & 0xff);
        }
        return digest;
    }
}
