package io.postrider.client;

import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.PlainValues;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.Values;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes message bodies and checks them against the cluster's limits. It is thread-safe. */
final class BodyEncoder {
    private static final ThreadLocal<ValueReader> READERS = ThreadLocal.withInitial(ValueReader::new);

    private final Supplier<Limits> currentLimits;

    BodyEncoder(Supplier<Limits> currentLimits) {
        this.currentLimits = currentLimits;
    }

    /** Encodes {@code value} without checking limits. An {@link EncodedValue} is returned as it is. */
    static Slice encodeValue(@Nullable Object value) {
        try {
            return value instanceof EncodedValue encoded ? encoded.bytes() : Slice.of(Values.encode(value));
        } catch (IllegalArgumentException exception) {
            throw new PostriderException(ErrorCode.INVALID_ARGUMENT, String.valueOf(exception.getMessage()));
        }
    }

    void checkBody(byte[] body, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, body.length);
        Limits limits = currentLimits.get();
        Arguments.checkMessageSize("message body", length, limits);
        if (PlainValues.isPlainValue(body, offset, length, limits.maxNestingDepth())) {
            return;
        }
        ValueReader reader = READERS.get();
        try {
            reader.reset(body, offset, length).validateRemaining(limits.maxNestingDepth());
        } catch (MalformedDataException exception) {
            String message = "invalid message body: " + exception.getMessage();
            throw new PostriderException(
                    Values.isDepthViolation(exception) ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.INVALID_ARGUMENT,
                    message);
        }
    }
}
