package io.postrider.cli.definition;

import java.util.List;
import org.graalvm.polyglot.Value;

/** Calls the functions of {@code inspection.js}. */
record Inspector(Value functions) {
    Value getValue(String functionName, Object... arguments) {
        return functions.invokeMember(functionName, arguments);
    }

    String getText(String functionName, Object... arguments) {
        return getValue(functionName, arguments).asString();
    }

    boolean getFlag(String functionName, Object... arguments) {
        return getValue(functionName, arguments).asBoolean();
    }

    String getType(Value value) {
        return getText("getType", value);
    }

    List<String> listKeys(Value object) {
        return List.of(getValue("listKeys", object).as(String[].class));
    }
}
