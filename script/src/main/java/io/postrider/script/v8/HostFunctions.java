package io.postrider.script.v8;

import com.caoccao.javet.exceptions.JavetException;
import com.caoccao.javet.interop.callback.IJavetDirectCallable;
import com.caoccao.javet.interop.callback.JavetCallbackContext;
import com.caoccao.javet.interop.callback.JavetCallbackType;
import com.caoccao.javet.values.V8Value;
import com.caoccao.javet.values.reference.IV8ValueFunction;
import com.caoccao.javet.values.reference.V8ValueArray;
import com.caoccao.javet.values.reference.V8ValueFunction;
import com.caoccao.javet.values.reference.V8ValueObject;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.Limits;
import io.postrider.script.worker.EffectBuffer;
import io.postrider.script.worker.LimitExceededException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The globals {@code host} and {@code limits}, which {@code binding/control.js} takes before handlers can see them. */
record HostFunctions(Isolate isolate, Limits limits, Runnable taskListener, IntFunction<String> resultAdmission) {
    void defineGlobals(long largeResultBytes) throws JavetException {
        try (V8ValueObject host = isolate.runtime.createV8ValueObject();
                V8ValueObject limitValues = isolate.runtime.createV8ValueObject()) {
            for (String name : List.of(
                    "checkEffect",
                    "announceTask",
                    "admitResult",
                    "encodeText",
                    "decodeText",
                    "instrumentSource",
                    "callUnicodeFunction",
                    "collectScopes",
                    "getTracedFrame")) {
                IJavetDirectCallable.NoThisAndResult<JavetException> function = arguments -> {
                    String result = callFunction(name, arguments);
                    return result == null
                            ? isolate.runtime.createV8ValueNull()
                            : isolate.runtime.createV8ValueString(result);
                };
                JavetCallbackContext callback =
                        new JavetCallbackContext(name, JavetCallbackType.DirectCallNoThisAndResult, function);
                host.bindFunction(callback);
                isolate.callbacks.add(callback);
            }
            limitValues.setInteger("maxMessageBytes", limits.maxMessageBytes());
            limitValues.setInteger("maxNestingDepth", limits.maxNestingDepth());
            limitValues.setInteger("maxNameBytes", limits.maxNameBytes());
            limitValues.setInteger("maxBriefcaseBytes", limits.maxBriefcaseBytes());
            limitValues.setInteger("handlerTimeoutMs", limits.handlerTimeoutMs());
            limitValues.setDouble("maxOutboxBytes", (double) limits.maxOutboxBytes());
            limitValues.setDouble("largeResultBytes", (double) largeResultBytes);
            isolate.runtime.getGlobalObject().set("host", host, "limits", limitValues);
        }
    }

    private @Nullable String callFunction(String name, V8Value[] arguments) throws JavetException {
        return switch (name) {
            case "checkEffect" -> checkEffect(isolate.getOutput(arguments[0].asInt(), arguments[1].asInt()));
            case "admitResult" -> resultAdmission.apply(arguments[0].asInt());
            case "instrumentSource" -> isolate.tracer.instrumentSource(arguments[0].asString());
            case "callUnicodeFunction" -> {
                List<String> texts = new ArrayList<>();
                for (V8Value argument : arguments) {
                    texts.add(argument.asString());
                }
                yield isolate.unicode.callFunction(texts.removeFirst(), texts);
            }
            case "collectScopes" -> {
                collectScopes((V8ValueFunction) arguments[0], (V8ValueArray) arguments[1]);
                yield null;
            }
            case "getTracedFrame" -> isolate.tracer.getFrame(isolate.control);
            case "encodeText" ->
                new String(arguments[0].asString().getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
            case "decodeText" ->
                decodeText(
                        arguments[0].asString(),
                        arguments[1].asString(),
                        arguments[2].asBoolean(),
                        arguments[3].asBoolean());
            default -> {
                taskListener.run();
                yield null;
            }
        };
    }

    /** Appends an object with the variables of each scope around {@code closure}, the innermost first. */
    private static void collectScopes(V8ValueFunction closure, V8ValueArray scopes) throws JavetException {
        try (IV8ValueFunction.ScopeInfos infos = closure.getScopeInfos()) {
            for (int index = 0; index < infos.size(); index++) {
                scopes.set(index, infos.get(index).getScopeObject());
            }
        }
    }

    /** Returns null, or the type and message of the error that the script gets. */
    private @Nullable String checkEffect(ByteBuffer encoded) {
        byte[] bytes = new byte[encoded.remaining()];
        encoded.get(bytes);
        ByteReader input = new ByteReader(bytes);
        try {
            new EffectBuffer(limits).addEffect(WorkerProtocol.readEffect(WorkerProtocol.readItem(input), input));
            return null;
        } catch (LimitExceededException exception) {
            return "RangeError ".concat(String.valueOf(exception.getMessage()));
        } catch (IllegalArgumentException | MalformedDataException exception) {
            return "TypeError ".concat(String.valueOf(exception.getMessage()));
        }
    }

    /** Returns null for invalid input, or else one character that counts the unconsumed bytes, and then the text. */
    private static @Nullable String decodeText(String binary, String encoding, boolean isFatal, boolean isLast) {
        ByteBuffer input = ByteBuffer.wrap(binary.getBytes(StandardCharsets.ISO_8859_1));
        CharBuffer output = CharBuffer.allocate(1 + binary.length()).position(1);
        CharsetDecoder decoder = Charset.forName(encoding)
                .newDecoder()
                .onMalformedInput(isFatal ? CodingErrorAction.REPORT : CodingErrorAction.REPLACE);
        return decoder.decode(input, output, isLast).isError()
                ? null
                : output.put(0, (char) input.remaining()).flip().toString();
    }
}
