package io.postrider.protocol.codec;

/** Bytes that do not follow their format. Decoders throw no other exception for bad input. */
public final class MalformedDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedDataException(String message) {
        super(message);
    }

    public MalformedDataException(String message, Throwable cause) {
        super(message, cause);
    }
}
