package io.postrider.script.js;

import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.objects.Undefined;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The members that the runtime calls on each kind of definition. */
enum DefinitionKind {
    GROUP(
            "handler",
            "on",
            "createBriefcase, migrateBriefcase, onAttach, onMessage, onTimer, onArrival, onFailover, onDetach"),
    CONTROLLER(
            "hook",
            "allow",
            "allowCreate, allowAttach, allowMove, allowArrival, allowSender, allowDetach, allowDelete, allowSubscribe");

    private final String noun;
    private final Pattern reservedName;
    private final String entryPoints;

    DefinitionKind(String noun, String reservedPrefix, String entryPoints) {
        this.noun = noun;
        this.entryPoints = entryPoints;
        reservedName = Pattern.compile(reservedPrefix + "[A-Z_].*|(?i:" + entryPoints.replace(", ", "|") + ")");
    }

    /** Returns null if a definition may have this member, or else the problem. */
    @Nullable
    String checkMember(String name, Object value) {
        boolean isEntryPoint = List.of(entryPoints.split(", ", -1)).contains(name);
        if (!(value instanceof JSFunctionObject function)) {
            return isEntryPoint && value != Undefined.instance
                    ? noun + " '" + name + "' is " + JsValues.describeValue(value) + "; expected a function"
                    : null;
        }
        if (isEntryPoint) {
            return JSFunction.isGenerator(function) ? noun + " '" + name + "' is a generator function" : null;
        }
        return reservedName.matcher(name).matches()
                ? "unknown " + noun + " '" + name + "'; expected one of " + entryPoints
                : null;
    }
}
