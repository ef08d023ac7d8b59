package io.postrider.cli.definition;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.graalvm.polyglot.Value;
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

    static boolean isEntryPointName(String name) {
        return Arrays.stream(values())
                .anyMatch(kind -> List.of(kind.entryPoints.split(", ", -1)).contains(name));
    }

    /** Returns the entry points that {@code definition} has, inherited ones included. */
    List<String> listEntryPoints(Value definition) {
        return Arrays.stream(entryPoints.split(", ", -1))
                .filter(definition::canInvokeMember)
                .toList();
    }

    /** Returns null if a definition may have this member, or else the problem. */
    @Nullable
    String checkMember(Inspector inspector, String name, Value value) {
        boolean isEntryPoint = List.of(entryPoints.split(", ", -1)).contains(name);
        if (!value.canExecute()) {
            String description = inspector.getText("describeValue", value);
            return isEntryPoint && !description.equals("undefined")
                    ? noun + " '" + name + "' is " + description + "; expected a function"
                    : null;
        }
        if (isEntryPoint) {
            return inspector.getFlag("isSynchronous", value)
                    ? null
                    : noun + " '" + name + "' is a generator or an async function";
        }
        return reservedName.matcher(name).matches()
                ? "unknown " + noun + " '" + name + "'; expected one of " + entryPoints
                : null;
    }
}
