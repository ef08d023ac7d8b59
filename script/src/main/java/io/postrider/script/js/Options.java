package io.postrider.script.js;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Undefined;
import io.postrider.protocol.model.Target;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the arguments and option objects that scripts pass. Methods throw {@link IllegalArgumentException}. */
final class Options {
    private final String name;
    private final @Nullable JSObject object;

    /** Wraps {@code value}, which is undefined or an object with no key outside {@code allowedKeys}. */
    Options(String name, Object value, String... allowedKeys) {
        this(name, value);
        List<String> allowed = List.of(allowedKeys);
        for (Object key : object == null ? List.of() : JSObject.enumerableOwnNames(object)) {
            if (!allowed.contains(key.toString())) {
                throw new IllegalArgumentException(
                        name + " has the unknown key '" + key + "'; expected " + String.join(", ", allowed));
            }
        }
    }

    /** Wraps {@code value}, which is undefined or an object with any keys. */
    Options(String name, Object value) {
        this.name = name;
        if (!JSRuntime.isNullOrUndefined(value) && !(value instanceof JSObject)) {
            throw createTypeError(name, value, "an object");
        }
        object = value instanceof JSObject options ? options : null;
    }

    static String requireString(String name, Object value) {
        if (value instanceof TruffleString string) {
            return Strings.toJavaString(string);
        }
        throw createTypeError(name, value, "a string");
    }

    /** Returns a finite, non-negative number of milliseconds, rounded up. */
    static long requireDuration(String name, Object value) {
        if (value instanceof Number number && Double.isFinite(number.doubleValue()) && number.doubleValue() >= 0) {
            return (long) Math.ceil(number.doubleValue());
        }
        throw createTypeError(name, value, "a finite, non-negative number");
    }

    static IllegalArgumentException createTypeError(String name, Object value, String expected) {
        return new IllegalArgumentException(name + " is " + JsValues.describeValue(value) + "; expected " + expected);
    }

    /** Returns null if {@code key} is absent or undefined. */
    @Nullable
    Object find(String key) {
        Object value = object == null ? Undefined.instance : JSObject.get(object, Strings.fromJavaString(key));
        return value == Undefined.instance ? null : value;
    }

    @Nullable
    String findString(String key) {
        Object value = find(key);
        return value == null ? null : requireString(name + "." + key, value);
    }

    String getString(String key) {
        return requireString(name + "." + key, Objects.requireNonNullElse(find(key), Undefined.instance));
    }

    boolean getFlag(String key) {
        Object value = Objects.requireNonNullElse(find(key), false);
        if (value instanceof Boolean flag) {
            return flag;
        }
        throw createTypeError(name + "." + key, value, "a boolean");
    }

    Target getTarget() {
        return new Target(findString("site"), findString("machine"), findString("node"));
    }
}
