package io.postrider.script.js;

import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSOrdinary;
import com.oracle.truffle.js.runtime.builtins.JSTypedArrayObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import com.oracle.truffle.js.runtime.objects.Undefined;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts between group values and {@link GroupSpec}.
 *
 * <p>A group value is a plain object, so it can travel in params, constants and messages. It has {@code name} and
 * {@code source}, or for Java {@code className} and either {@code source} or {@code jar}. It may also have
 * {@code handlerMask} and the attach options.
 */
final class GroupValues {

    private final JSRealm realm;
    private final JsEncoder encoder;

    GroupValues(JSRealm realm, JsEncoder encoder) {
        this.realm = realm;
        this.encoder = encoder;
    }

    JSObject createGroupValue(String name, GroupCode code) {
        JSObject group = JSOrdinary.create(realm.getContext(), realm);
        defineProperty(group, "name", name, true);
        if (code.language() != GroupCode.Language.JAVASCRIPT) {
            defineProperty(group, "language", "java", true);
            defineProperty(group, "className", code.className(), true);
        }
        if (code.language() == GroupCode.Language.JAVA_JAR) {
            defineProperty(
                    group,
                    "jar",
                    JsValues.createUint8Array(
                            realm.getContext(), realm, code.content().clone()),
                    true);
        } else {
            defineProperty(group, "source", new String(code.content(), StandardCharsets.UTF_8), true);
        }
        defineProperty(group, "handlerMask", code.handlerMask(), true);
        // Not enumerable, so params that hold this group stay equal when its lines shift.
        defineProperty(group, "origin", code.origin(), false);
        group.preventExtensions(true);
        return group;
    }

    /** Reads one entry or an array of them. The options of an entry take precedence over {@code options}. */
    List<GroupSpec> readGroups(Object groups, Options options) {
        if (!(groups instanceof JSArrayObject array) || isPair(array)) {
            return List.of(readEntry(groups, options));
        }
        List<GroupSpec> specs = new ArrayList<>();
        for (long index = 0; index < array.getArrayType().length(array); index++) {
            specs.add(readEntry(JSObject.get(array, index), options));
        }
        return specs;
    }

    /** An entry is a group value, {@code {group, ...options}} or {@code [group, options]}. */
    private GroupSpec readEntry(Object entry, Options defaults) {
        if (entry instanceof JSArrayObject pair && isPair(pair)) {
            return readGroup(
                    JSObject.get(pair, 0),
                    new Options("options", JSObject.get(pair, 1), "params", "onError", "timeoutMs"),
                    defaults);
        }
        Options properties = new Options("group", entry instanceof JSObject ? entry : Undefined.instance);
        Object group = properties.find("group");
        return group == null
                ? readGroup(entry, properties, defaults)
                : readGroup(group, new Options("entry", entry, "group", "params", "onError", "timeoutMs"), defaults);
    }

    private boolean isPair(JSArrayObject array) {
        Object second = JSObject.get(array, 1);
        if (array.getArrayType().length(array) != 2 || !JsValues.isPlainObject(realm, second)) {
            return false;
        }
        Options options = new Options("options", second);
        return options.find("name") == null && options.find("group") == null;
    }

    private GroupSpec readGroup(Object value, Options options, Options defaults) {
        if (!(value instanceof JSObject)) {
            throw Options.createTypeError("group", value, "a result of defineGroup, or {name, source}");
        }
        Options group = new Options("group", value);
        Object params = findOption("params", options, defaults);
        Object onError = findOption("onError", options, defaults);
        Object timeout = findOption("timeoutMs", options, defaults);
        long timeoutMs = timeout == null ? 0 : Options.requireDuration("timeoutMs", timeout);
        if (timeout != null && (timeoutMs == 0 || timeoutMs > Integer.MAX_VALUE)) {
            throw Options.createTypeError("timeoutMs", timeout, "1 to " + Integer.MAX_VALUE);
        }
        return new GroupSpec(
                group.getString("name"),
                readCode(group),
                params == null ? null : encoder.encode("params", params),
                onError == null ? null : readErrorPolicy(onError),
                (int) timeoutMs);
    }

    private GroupCode readCode(Options group) {
        int handlerMask = group.find("handlerMask") instanceof Number mask ? mask.intValue() : Handler.ALL_MASK;
        Object jar = group.find("jar");
        if (jar != null) {
            if (!JsValues.isUint8Array(realm, jar)) {
                throw Options.createTypeError("group.jar", jar, "a Uint8Array");
            }
            byte[] content = JsValues.getContent((JSTypedArrayObject) jar).copyBytes();
            return new GroupCode(GroupCode.Language.JAVA_JAR, content, group.getString("className"), handlerMask);
        }
        byte[] source = group.getString("source").getBytes(StandardCharsets.UTF_8);
        String className = group.findString("className");
        return className != null
                ? new GroupCode(GroupCode.Language.JAVA_SOURCE, source, className, handlerMask)
                : new GroupCode(
                        GroupCode.Language.JAVASCRIPT,
                        source,
                        "",
                        handlerMask,
                        Objects.requireNonNullElse(group.findString("origin"), ""));
    }

    private static GroupSpec.ErrorPolicy readErrorPolicy(Object value) {
        return switch (Options.requireString("onError", value)) {
            case "suspend" -> GroupSpec.ErrorPolicy.SUSPEND;
            case "deadLetter" -> GroupSpec.ErrorPolicy.DEAD_LETTER;
            default -> throw Options.createTypeError("onError", value, "'suspend' or 'deadLetter'");
        };
    }

    private static @Nullable Object findOption(String key, Options options, Options defaults) {
        Object value = options.find(key);
        return value != null ? value : defaults.find(key);
    }

    private static void defineProperty(JSObject object, String key, Object value, boolean enumerable) {
        object.defineOwnProperty(
                Strings.fromJavaString(key),
                PropertyDescriptor.createData(JSRuntime.importValue(value), enumerable, false, false),
                true);
    }
}
