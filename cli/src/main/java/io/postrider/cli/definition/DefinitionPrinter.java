package io.postrider.cli.definition;

import io.postrider.cli.module.MappedText;
import io.postrider.cli.module.SourceEditor;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.Values;
import io.postrider.script.worker.LimitExceededException;
import java.util.HashSet;
import java.util.Set;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/**
 * Turns a self-contained definition object into an object literal. The text does not depend on where the functions stand
 * in their files. Methods throw {@link IllegalArgumentException}, naming the member, if a part cannot be shipped.
 */
class DefinitionPrinter {
    final Inspector inspector;
    final FunctionReader functions;
    final String subject;
    final Set<Value> printedObjects = new HashSet<>();

    private final Limits limits;

    DefinitionPrinter(Inspector inspector, FunctionReader functions, Limits limits, String subject) {
        this.inspector = inspector;
        this.functions = functions;
        this.limits = limits;
        this.subject = subject;
    }

    MappedText printDefinition(Value definition) {
        MappedText output = new MappedText();
        printValue(output, "definition", definition, 1);
        return output;
    }

    /** Returns an expression that stands for the object {@code value}, or null to print its content. */
    @Nullable
    String findExpression(String path, Value value) {
        if (value.canExecute()
                && (functions.isClass(value) || !inspector.listKeys(value).isEmpty())) {
            throw createError(path, "a class or a function with properties");
        }
        if ((!isEntryPoint(path) && !printedObjects.add(value))
                || inspector.getValue("listExtraKeys", value).getArraySize() > 0) {
            throw createError(path, "shared or has special properties");
        }
        return null;
    }

    String formatFunction(FunctionReader.FunctionCode code) {
        if (!code.captures().isEmpty()) {
            throw createError("definition", "not self-contained");
        }
        return code.getText(new SourceEditor(code.source().text()));
    }

    final void printValue(MappedText output, String path, Value value, int depth) {
        printMember(output, path, null, value, depth);
    }

    /** Prints a property if {@code key} is given, and otherwise an expression. */
    private void printMember(MappedText output, String path, @Nullable String key, Value value, int depth) {
        checkLength(path, output.getLength());
        String expression = inspector.getType(value).equals("primitive")
                ? inspector.getText("formatPrimitive", value)
                : findExpression(path, value);
        if (expression != null) {
            output.append(formatKey(key) + expression);
        } else {
            printContent(output, path, key, key == null ? "" : key, value, depth);
        }
    }

    /** {@code inferredName} is the name that an anonymous function would get at this position. */
    final void printContent(
            MappedText output, String path, @Nullable String key, String inferredName, Value value, int depth) {
        String type = inspector.getType(value);
        if (type.equals("function")) {
            printFunction(output, path, key, inferredName, value);
            return;
        }
        if (inspector.getFlag("hasReadTraps", value)) {
            throw createError(path, "a Proxy outside an imported module");
        }
        int maxDepth = Math.min(limits.maxNestingDepth(), Values.MAX_DEPTH);
        if (depth > maxDepth) {
            throw new LimitExceededException(subject + ": " + path + " is cyclic or has a nesting depth of " + depth
                    + "; maxNestingDepth is " + maxDepth);
        }
        output.append(formatKey(key));
        Value extraKeys = inspector.getValue("listExtraKeys", value);
        output.append("Object.defineProperty(".repeat((int) extraKeys.getArraySize()));
        printLiteral(output, path, type, value, depth);
        for (long index = 0; index < extraKeys.getArraySize(); index++) {
            Value extraKey = extraKeys.getArrayElement(index);
            String keyText = inspector.getText("formatKey", extraKey);
            String memberPath = path + "[" + keyText + "]";
            if (keyText.startsWith("Symbol(") || inspector.getFlag("isAccessor", value, extraKey)) {
                throw createError(memberPath, "an accessor or a property with a unique symbol");
            }
            printValue(
                    output.append("," + keyText + ",{value:(0,"),
                    memberPath,
                    inspector.getValue("getProperty", value, extraKey),
                    depth + 1);
            output.append("),enumerable:" + inspector.getFlag("isEnumerable", value, extraKey) + "})");
        }
    }

    private void printLiteral(MappedText output, String path, String type, Value value, int depth) {
        switch (type) {
            case "ArrayBuffer" -> {
                printElements(output.append("new Uint8Array("), path, inspector.getValue("listBytes", value), depth);
                output.append(").buffer");
            }
            case "Object", "instance", "namespace" -> printProperties(output, path, value, depth);
            case "Array" -> printElements(output, path, value, depth);
            case "TypedArray", "Set", "Map" -> {
                output.append("new "
                        + value.getMember("constructor").getMember("name").asString() + "(");
                Value elements = inspector.getValue("listElements", value);
                if (type.equals("Map")) {
                    printEntries(output, path, elements, depth);
                } else if (type.equals("Set") || !tryPrintBufferRange(output, path, value, depth)) {
                    printElements(output, path, elements, depth);
                }
                output.append(")");
            }
            case "Date" ->
                output.append("new Date(" + inspector.getText("formatPrimitive", value.invokeMember("getTime")) + ")");
            case "RegExp", "primitive" -> output.append(inspector.getText("formatPrimitive", value));
            default -> throw createError(path, inspector.getText("describeValue", value));
        }
    }

    /** Returns false, and prints nothing, if {@code view} is the only reference to its buffer and covers all of it. */
    private boolean tryPrintBufferRange(MappedText output, String path, Value view, int depth) {
        Value buffer = view.getMember("buffer");
        String expression = findExpression(path + ".buffer", buffer);
        if (expression != null) {
            output.append(expression);
        } else if (view.getMember("byteLength").asLong()
                < buffer.getMember("byteLength").asLong()) {
            printContent(output, path + ".buffer", null, "", buffer, depth);
        } else {
            return false;
        }
        output.append("," + view.getMember("byteOffset").asLong() + "," + view.getArraySize());
        return true;
    }

    /** Handlers keep the text of earlier releases, with which they may be attached. Their identity and name do not matter. */
    private static boolean isEntryPoint(String path) {
        return path.startsWith("definition.")
                && DefinitionKind.isEntryPointName(path.substring("definition.".length()));
    }

    final void checkLength(String path, int length) {
        if (length > limits.maxMessageBytes()) {
            throw new LimitExceededException(subject + ": " + path + " brings the source text to " + length
                    + " characters; maxMessageBytes is " + limits.maxMessageBytes());
        }
    }

    final IllegalArgumentException createError(String path, String description) {
        return new IllegalArgumentException(
                subject + ": " + path + " is " + description + ", which cannot be shipped as source text");
    }

    private void printProperties(MappedText output, String path, Value object, int depth) {
        Value prototype = inspector.getValue("getPrototypeOf", object);
        output.append(prototype.isNull() ? "{__proto__:null," : "{");
        if (inspector.getType(object).equals("instance")) {
            checkCopyable(path, object);
            printValue(
                    output.append("__proto__:("), path + ".constructor", prototype.getMember("constructor"), depth + 1);
            output.append(").prototype,");
        }
        for (String key : inspector.listKeys(object)) {
            if (inspector.getFlag("isAccessor", object, key)) {
                throw createError(path + "." + key, "an accessor");
            }
            printMember(output, path + "." + key, key, inspector.getValue("getProperty", object, key), depth + 1);
            output.append(",");
        }
        output.append("}");
    }

    /** Properties are all of an instance's state unless its class is built in or has private members. */
    private void checkCopyable(String path, Value instance) {
        for (Value object = instance; !inspector.getType(object).equals("Object"); ) {
            object = inspector.getValue("getPrototypeOf", object);
            Value type = inspector.getValue("getProperty", object, "constructor");
            if (!functions.hasSource(type)
                    || !object.equals(type.getMember("prototype"))
                    || inspector.getText("getSourceText", type).contains(".#")) {
                throw createError(path, inspector.getText("describeValue", instance));
            }
        }
    }

    private void printElements(MappedText output, String path, Value array, int depth) {
        output.append("[");
        long length = array.getArraySize();
        for (long index = 0; index < length; index++) {
            if (inspector.getFlag("hasElement", array, index)) {
                printValue(output, path + "[" + index + "]", array.getArrayElement(index), depth + 1);
            }
            checkLength(path, output.append(",").getLength());
        }
        output.append("]");
    }

    private void printEntries(MappedText output, String path, Value entries, int depth) {
        output.append("[");
        for (long index = 0; index < entries.getArraySize(); index++) {
            printValue(output.append("["), path, entries.getArrayElement(index).getArrayElement(0), depth + 1);
            printValue(output.append(","), path, entries.getArrayElement(index).getArrayElement(1), depth + 1);
            output.append("],");
        }
        output.append("]");
    }

    private void printFunction(
            MappedText output, String path, @Nullable String key, String inferredName, Value function) {
        if (!functions.hasSource(function)) {
            throw createError(path, "a built-in or bound function");
        }
        FunctionReader.FunctionCode code = functions.readFunction(subject, function);
        String source = formatFunction(code).replace("\r\n", "\n");
        output.startSection(code.file(), code.line());
        String name = inspector.getValue("getProperty", function, "name").toString();
        if (code.isMethod() && key != null && source.startsWith(key + "(")) {
            output.append(source);
        } else if (code.isMethod() && name.matches("\\[Symbol\\.\\w+]")) {
            output.append(formatKey(key) + "({" + source + "})" + name);
        } else if (code.isAnonymous() && !name.equals(inferredName) && !isEntryPoint(path)) {
            output.append(formatKey(key) + "Object.values({" + formatKey(name) + source + "})[0]");
        } else {
            output.append(formatKey(key) + (code.isMethod() ? "Object.values({" + source + "})[0]" : source));
        }
    }

    private String formatKey(@Nullable String key) {
        // Only the computed form of __proto__ defines a property; the others set the prototype.
        return key == null
                ? ""
                : (key.equals("__proto__") ? "['__proto__']" : inspector.getText("formatPrimitive", key)) + ":";
    }
}
