package io.postrider.protocol.codec;

import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as a presence mask and the components that differ from their defaults. The code is generated on
 * first use, because a process uses few of the record types.
 */
final class RecordCodec implements Codec<Object> {
    private static final ClassValue<GeneratedCodec> GENERATED_CODECS = new ClassValue<>() {
        @Override
        protected GeneratedCodec computeValue(Class<?> type) {
            return RecordCodecGenerator.generateCodec(type);
        }
    };
    private static final Slice EMPTY_MASK = Slice.of(new byte[1]);

    private final Class<?> type;
    /** Immutable, so a data race is harmless. */
    private @Nullable GeneratedCodec generatedCodec;

    RecordCodec(Class<?> type) {
        this.type = type;
    }

    @Override
    public void write(ByteWriter writer, Object value) {
        getGeneratedCodec().write(writer, value);
    }

    @Override
    public Object read(ByteReader reader) {
        GeneratedCodec codec = getGeneratedCodec();
        try {
            return codec.read(reader);
        } catch (MalformedDataException exception) {
            throw exception;
        } catch (RuntimeException exception) {
            throw new MalformedDataException(
                    "invalid " + type.getSimpleName() + ": " + exception.getMessage(), exception);
        }
    }

    @Override
    public Object getDefault() {
        return decode(EMPTY_MASK);
    }

    private GeneratedCodec getGeneratedCodec() {
        GeneratedCodec codec = generatedCodec;
        if (codec == null) {
            codec = GENERATED_CODECS.get(type);
            generatedCodec = codec;
        }
        return codec;
    }
}
