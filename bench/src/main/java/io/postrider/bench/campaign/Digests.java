package io.postrider.bench.campaign;

import io.postrider.bench.device.DeviceModel;
import io.postrider.bench.load.LoadChannel;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The counterparts of the helper functions in {@code audit.js}. */
final class Digests {
    private Digests() {}

    /** {@code value} must be a non-negative multiple of 1/16. */
    static int digestNumber(double value) {
        long steps = (long) (value * DeviceModel.STEPS_PER_DEGREE);
        return Long.hashCode(steps);
    }

    static int digestText(String text) {
        return text.chars().reduce(text.length(), LoadChannel::extendDigest);
    }

    static int digestBytes(byte[] array, int offset, int length) {
        ByteBuffer bytes = ByteBuffer.wrap(array, offset, length).order(ByteOrder.LITTLE_ENDIAN);
        int digest = length;
        while (bytes.hasRemaining()) {
            digest = LoadChannel.extendDigest(
                    digest, bytes.remaining() >= Integer.BYTES ? bytes.getInt() : bytes.get() & 0xff);
        }
        return digest;
    }
}
