package io.postrider.script.js;

import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.BigInt;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSDateObject;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSMapObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.builtins.JSRegExpObject;
import com.oracle.truffle.js.runtime.builtins.JSSetObject;
import com.oracle.truffle.js.runtime.builtins.JSTypedArrayObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.Nullish;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import com.oracle.truffle.js.runtime.util.JSHashMap;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.Values;
import io.postrider.script.worker.LimitExceededException;
import org.jspecify.annotations.Nullable;

/** Turns a definition object into source text. The text does not depend on where the functions stand in their files. */
final class DefinitionPrinter {
    private final JSRealm realm;
    private final Limits limits;
    private final StringBuilder text = new StringBuilder();
    private final StringBuilder origin = new StringBuilder();
    private int lineNumber = 1;

    /** Throws {@link IllegalArgumentException}, naming the member, if a part of {@code definition} cannot be shipped. */
    DefinitionPrinter(JSRealm realm, Limits limits, String subject, Object definition) {
        this.realm = realm;
        this.limits = limits;
        if (!JsValues.isPlainObject(realm, definition)) {
            throw new IllegalArgumentException(subject + ": definition is " + JsValues.describeValue(definition)
                    + "; expected a plain object or source text");
        }
        printValue(subject + ": definition", definition, 1);
    }

    String getText() {
        return text.toString();
    }

    /** Returns the origin of the functions, in the format of {@link SourceMap}. */
    String getOrigin() {
        return origin.toString();
    }

    private void printValue(String path, Object value, int depth) {
        checkLength(path);
        switch (value) {
            case TruffleString string -> printString(string.toString());
            case BigInt integer -> text.append(integer.bigIntegerValue()).append('n');
            case Double number when JSRuntime.isNegativeZero(number) -> text.append("-0");
            case Number _, Boolean _, Nullish _ -> text.append(JSRuntime.toString(value));
            case JSFunctionObject function -> printFunction(path, null, function);
            case JSObject object when !(object instanceof JSProxyObject) -> printObject(path, object, depth);
            default -> throw createError(path, JsValues.describeValue(value));
        }
    }

    private void printObject(String path, JSObject object, int depth) {
        int maxDepth = Math.min(limits.maxNestingDepth(), Values.MAX_DEPTH);
        if (depth > maxDepth) {
            throw new LimitExceededException(
                    path + " is cyclic or has a nesting depth of " + depth + "; maxNestingDepth is " + maxDepth);
        }
        Object prototype = object.getPrototypeOf();
        switch (object) {
            case JSArrayObject array when prototype == realm.getArrayPrototype() -> printElements(path, array, depth);
            case JSTypedArrayObject array
            when JsValues.isUint8Array(realm, array) -> {
                text.append("new Uint8Array(");
                printElements(path, array, depth);
                text.append(')');
            }
            case JSMapObject map
            when prototype == realm.getMapPrototype() -> printEntries(path, map.getMap(), true, depth);
            case JSSetObject set
            when prototype == realm.getSetPrototype() -> printEntries(path, set.getMap(), false, depth);
            case JSDateObject date
            when prototype == realm.getDatePrototype() ->
                text.append("new Date(")
                        .append(JSRuntime.toString(date.getTimeMillis()))
                        .append(')');
            case JSRegExpObject pattern
            when prototype == realm.getRegExpPrototype() -> text.append(JSRuntime.toString(pattern));
            default -> printProperties(path, object, depth);
        }
    }

    private void printProperties(String path, JSObject object, int depth) {
        if (!JsValues.isPlainObject(realm, object)) {
            throw createError(path, JsValues.describeValue(object));
        }
        text.append(object.getPrototypeOf() == Null.instance ? "{__proto__:null," : "{");
        for (TruffleString key : JSObject.enumerableOwnNames(object)) {
            PropertyDescriptor property = object.getOwnProperty(key);
            String propertyPath = path + "." + key;
            if (property.isAccessorDescriptor()) {
                throw createError(propertyPath, "an accessor");
            }
            if (property.getValue() instanceof JSFunctionObject function) {
                printFunction(propertyPath, key.toString(), function);
            } else {
                printKey(key.toString());
                printValue(propertyPath, property.getValue(), depth + 1);
            }
            text.append(',');
        }
        text.append('}');
    }

    private void printElements(String path, JSObject array, int depth) {
        text.append('[');
        long length = JSRuntime.toLength(JSObject.get(array, Strings.LENGTH));
        for (long index = 0; index < length; index++) {
            if (array.hasOwnProperty(index)) {
                printValue(path + "[" + index + "]", JSObject.get(array, index), depth + 1);
            }
            text.append(',');
            checkLength(path);
        }
        text.append(']');
    }

    private void printEntries(String path, JSHashMap entries, boolean isMap, int depth) {
        text.append(isMap ? "new Map([" : "new Set([");
        for (JSHashMap.Cursor cursor = entries.getEntries(); cursor.advance(); ) {
            text.append(isMap ? "[" : "");
            printValue(path, cursor.getKey(), depth + 1);
            if (isMap) {
                text.append(',');
                printValue(path, cursor.getValue(), depth + 1);
            }
            text.append(isMap ? "]," : ",");
        }
        text.append("])");
    }

    /** Prints a property if {@code key} is given, and otherwise an expression. */
    private void printFunction(String path, @Nullable String key, JSFunctionObject function) {
        SourceSection section = DefinitionSource.findSection(function);
        if (section == null || function.getFunctionData().isClassConstructor()) {
            throw createError(path, section == null ? "a built-in or bound function" : "a class");
        }
        String source = section.getCharacters().toString().replace("\r\n", "\n");
        text.append('\n');
        origin.append(SourceMap.formatEntry(
                ++lineNumber, section.getStartLine(), section.getSource().getName()));
        lineNumber += section.getEndLine() - section.getStartLine();
        boolean isMethod = !SyntaxChecker.isExpression(source);
        if (isMethod && key != null && source.startsWith(key + "(")) {
            text.append(source);
            return;
        }
        if (key != null) {
            printKey(key);
        }
        text.append(isMethod ? "Object.values({" + source + "})[0]" : source);
    }

    private void printKey(String key) {
        // Only the computed form of this key defines a property; the others set the prototype.
        if (key.equals("__proto__")) {
            text.append("['__proto__']");
        } else {
            printString(key);
        }
        text.append(':');
    }

    private void printString(String value) {
        text.append(JSRuntime.quote(value).replace("\u2028", "\\u2028").replace("\u2029", "\\u2029"));
    }

    private void checkLength(String path) {
        if (text.length() > limits.maxMessageBytes()) {
            throw new LimitExceededException(path + " brings the source text to " + text.length()
                    + " characters; maxMessageBytes is " + limits.maxMessageBytes());
        }
    }

    private static IllegalArgumentException createError(String path, String description) {
        return new IllegalArgumentException(path + " is " + description + ", which cannot be shipped as source text");
    }
}
