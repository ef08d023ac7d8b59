package io.postrider.script.js;

import com.oracle.truffle.js.lang.JavaScriptLanguage;
import com.oracle.truffle.js.runtime.GraalJSException;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.Undefined;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.Values;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/**
 * The value codec and {@code defineGroup} for a JavaScript context that the caller owns, such as the console's. Use it
 * on the thread that uses the context. Invalid input causes an {@link IllegalArgumentException}, which is a
 * {@link LimitExceededException} if it exceeds a limit.
 */
public final class ScriptBridge {
    private final Context context;
    private final JSRealm realm;
    private final Limits limits;
    private final JsEncoder encoder;
    private final JsDecoder decoder;
    private final GroupValues groupValues;

    private record Definition(String text, String origin, JSObject object) {}

    public ScriptBridge(Context context, Limits limits) {
        this.context = context;
        this.limits = limits;
        realm = JavaScriptLanguage.getJSRealm(context);
        encoder = new JsEncoder(realm, limits, JsEncoder.Mode.MESSAGE);
        decoder = new JsDecoder(realm, new StringCache(), Values.MAX_DEPTH);
        groupValues = new GroupValues(realm, encoder);
    }

    /** Encodes a message body or params. */
    public byte[] encode(Value value) {
        return callEntered(() -> encoder.encode("value", unwrapValue(value)));
    }

    /** Appends the encoding of {@code value} to {@code output}, or nothing if it is refused. */
    public void encode(Value value, ByteWriter output) {
        byte[] bytes = encode(value);
        output.writeRaw(bytes, 0, bytes.length);
    }

    /** Throws {@link MalformedDataException} for an invalid value. */
    public Value decode(Slice value) {
        return callEntered(() -> context.asValue(decodeSlice(value)));
    }

    /** Returns a JavaScript array of the decoded values. */
    public Value decodeAll(List<Slice> values) {
        return callEntered(() -> context.asValue(JSArray.createConstantObjectArray(
                realm.getContext(),
                realm,
                values.stream().map(this::decodeSlice).toArray())));
    }

    /** Checks a group definition, which is an object or its source text, and returns its code. */
    public GroupCode defineGroup(String name, Value definition) {
        return callEntered(() -> {
            Definition group = evaluateDefinition(
                    DefinitionKind.GROUP, SourceMap.ofGroup(name, "").subject(), definition);
            return new GroupCode(
                    GroupCode.Language.JAVASCRIPT,
                    group.text.getBytes(StandardCharsets.UTF_8),
                    "",
                    new HandlerTable(group.object).computeMask(),
                    group.origin);
        });
    }

    /** Checks a controller definition, which is an object or its source text, and returns its source text. */
    public String defineController(Value definition) {
        return callEntered(() -> evaluateDefinition(DefinitionKind.CONTROLLER, "controller", definition).text);
    }

    /** Returns what {@code defineGroup} returns to a script. */
    public Value createGroupValue(String name, GroupCode code) {
        return callEntered(() -> context.asValue(groupValues.createGroupValue(name, code)));
    }

    /** Reads a group value or an array of them, with the params, onError and timeoutMs of {@code options}. */
    public List<GroupSpec> readGroups(Value groups, @Nullable Value options) {
        return callEntered(() -> groupValues.readGroups(
                unwrapValue(groups),
                new Options("options", options == null ? Undefined.instance : unwrapValue(options))));
    }

    private Definition evaluateDefinition(DefinitionKind kind, String subject, Value definition) {
        String text;
        String origin = "";
        if (definition.isString()) {
            text = DefinitionSource.normalizeText(definition.asString());
        } else {
            DefinitionPrinter printer = new DefinitionPrinter(realm, limits, subject, unwrapValue(definition));
            text = printer.getText();
            origin = printer.getOrigin();
        }
        SourceMap sourceMap = new SourceMap(subject, origin);
        try {
            return new Definition(text, origin, new DefinitionSource(kind, text, sourceMap).evaluate(realm, sourceMap));
        } catch (GraalJSException exception) {
            throw new IllegalArgumentException(
                    (subject + ": " + exception.getMessage() + "\n" + JsStackTraces.formatStack(exception, sourceMap))
                            .strip(),
                    exception);
        }
    }

    private Object decodeSlice(Slice value) {
        return decoder.decode(value.array(), value.offset(), value.length());
    }

    private Object unwrapValue(Value value) {
        Object guest = JSRuntime.importValue(realm.getEnv().asGuestValue(value));
        return JSRuntime.isForeignObject(guest) && value.isNull() ? Null.instance : guest;
    }

    private <T> T callEntered(Supplier<T> action) {
        context.enter();
        try {
            return action.get();
        } finally {
            context.leave();
        }
    }
}
