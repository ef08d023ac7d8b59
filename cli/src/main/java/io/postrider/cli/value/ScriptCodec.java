package io.postrider.cli.value;

import io.postrider.cli.io.TextFiles;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.Values;
import io.postrider.script.worker.LimitExceededException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.HostAccess;
import org.graalvm.polyglot.PolyglotException;
import org.graalvm.polyglot.Source;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a script's values and their encoding. The handlers' codec defines the result, and takes every value
 * that {@link PolyglotEncoder} and {@link PolyglotDecoder} do not.
 */
public final class ScriptCodec {
    /** What the context must allow. */
    public static final HostAccess HOST_ACCESS =
            HostAccess.newBuilder(HostAccess.EXPLICIT).allowBufferAccess(true).build();

    private final Context context;
    private final Limits limits;
    private final Value conversion;
    private final PolyglotEncoder encoder;
    private final PolyglotDecoder decoder;
    private @Nullable Value handlerCodec;

    public ScriptCodec(Context context, Limits limits) {
        this.context = context;
        this.limits = limits;
        conversion = context.eval(Source.newBuilder("js", TextFiles.readResource("value/conversion.js"), "<postrider>")
                .buildLiteral());
        decoder = new PolyglotDecoder(this, context);
        encoder = new PolyglotEncoder(context, conversion, limits, value -> encodeInJavaScript("value", value));
    }

    /** Throws an {@link IllegalArgumentException} about {@code subject}, which may be a {@link LimitExceededException}. */
    public byte[] encode(String subject, Value value) {
        try {
            return encoder.encode(value);
        } catch (PolyglotException
                | IllegalArgumentException
                | IllegalStateException
                | UnsupportedOperationException
                | MalformedDataException exception) {
            if (exception instanceof PolyglotException failure && failure.isInterrupted()) {
                throw failure;
            }
            return encodeInJavaScript(subject, value);
        }
    }

    public Limits getLimits() {
        return limits;
    }

    public ScriptCodec withLimits(Limits otherLimits) {
        return new ScriptCodec(context, otherLimits);
    }

    /** Returns a codec for values in {@code depth} levels of containers, which do not count toward {@code maxNestingDepth}. */
    public ScriptCodec createWrapperCodec(int depth) {
        return withLimits(limits.withValues(
                Map.of("maxNestingDepth", (long) Math.min(limits.maxNestingDepth() + depth, Values.MAX_DEPTH))));
    }

    /** Throws {@link MalformedDataException} for an invalid value. */
    public Value decode(Slice value) {
        return decodeAll(List.of(value)).getArrayElement(0);
    }

    /** Returns a JavaScript array of the decoded values. */
    public Value decodeAll(List<Slice> values) {
        context.enter();
        try {
            return decoder.createArray(values.stream().map(decoder::decode).toArray());
        } finally {
            context.leave();
        }
    }

    /** Returns the content of a typed array, a {@code DataView} or an {@code ArrayBuffer}. */
    static byte[] copyBytes(Value array) {
        byte[] bytes = new byte[array.getMember("byteLength").asInt()];
        if (bytes.length > 0) {
            boolean isView = array.hasMember("buffer");
            (isView ? array.getMember("buffer") : array)
                    .readBuffer(isView ? array.getMember("byteOffset").asLong() : 0, bytes, 0, bytes.length);
        }
        return bytes;
    }

    /** Returns an {@code ArrayBuffer}. */
    Value createBuffer(byte[] bytes) {
        return conversion.invokeMember("createBuffer", ByteBuffer.wrap(bytes));
    }

    Value decodeInJavaScript(Slice value) {
        try {
            return getHandlerCodec().invokeMember("decode", createBuffer(value.copyBytes()));
        } catch (PolyglotException exception) {
            throw exception.isInterrupted()
                    ? exception
                    : new MalformedDataException(String.valueOf(exception.getMessage()), exception);
        }
    }

    byte[] encodeInJavaScript(String subject, Value value) {
        Value result = getHandlerCodec().invokeMember("encode", subject, value);
        if (!result.isException()) {
            return copyBytes(result);
        }
        String message = result.getMember("message").asString();
        throw result.getMember("name").asString().equals("RangeError")
                ? new LimitExceededException(message)
                : new IllegalArgumentException(message);
    }

    private Value getHandlerCodec() {
        if (handlerCodec == null) {
            Source source = Source.newBuilder("js", TextFiles.readResource("value/handler-codec.js"), "<postrider>")
                    .mimeType("application/javascript+module")
                    .buildLiteral();
            handlerCodec = context.eval(source).execute(limits.maxMessageBytes(), limits.maxNestingDepth());
        }
        return handlerCodec;
    }
}
