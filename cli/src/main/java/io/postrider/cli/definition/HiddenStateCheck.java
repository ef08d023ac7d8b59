package io.postrider.cli.definition;

import com.google.javascript.jscomp.parsing.parser.trees.UpdateExpressionTree;
import io.postrider.cli.module.DiscardedCall;
import io.postrider.script.definition.Reference;
import io.postrider.script.definition.Scope;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/**
 * Compares the variables that no export leads to with their shipped copies: all closures of the user's modules, and the settings
 * of packages. A package also has caches and scratch variables, so a setting is a variable of a function that the script calls only
 * for its effect. See journal/k16-hidden-settings.md.
 */
final class HiddenStateCheck {
    private final Context context;
    private final Inspector inspector;
    private final FunctionReader functions;
    private final Value comparison;
    private final Map<VariableSlot, Setting> settingsBySlot = new HashMap<>();
    private final Queue<Pair> pendingPairs = new ArrayDeque<>();
    private final Set<Value> visitedObjects = new HashSet<>();
    private final Set<VariableSlot> visitedSlots = new HashSet<>();

    /** {@code expression} contains {@code $} for the variable. */
    record Difference(String name, String location, Value expression) {}

    private record Pair(Value live, Value shipped) {}

    /** A variable that only a callee assigns, and that starts without a value, is taken for a lazy cache. */
    private record Setting(String callText, boolean needsDefault) {}

    HiddenStateCheck(Inspector inspector, FunctionReader functions, Value comparison) {
        context = comparison.getContext();
        this.inspector = inspector;
        this.functions = functions;
        this.comparison = comparison;
    }

    void addCall(DiscardedCall call) {
        // The methods of an instance that the script has created change that instance, and scratch variables.
        if (!call.isImport() && !Set.of("function", "namespace").contains(inspector.getType(call.root()))) {
            return;
        }
        Value callee = inspector.getValue(
                "findCallee", call.root(), String.join(".", call.memberNames()), call.isAssignment());
        if (functions.isPackageFunction(callee)) {
            addSettings(callee, call.text(), true);
        }
    }

    void addRoots(Value live, Value shipped) {
        if (!live.equals(shipped) && inspector.getFlag("isObject", live) && visitedObjects.add(live)) {
            pendingPairs.add(new Pair(live, shipped));
        }
    }

    @Nullable
    Difference findDifference() {
        for (Pair pair = pendingPairs.poll(); pair != null; pair = pendingPairs.poll()) {
            Difference difference = compareCaptures(pair.live, pair.shipped);
            if (difference != null) {
                return difference;
            }
            Value members = inspector.getValue("pairMembers", pair.live, pair.shipped);
            for (long index = 0; index < members.getArraySize(); index += 2) {
                addRoots(members.getArrayElement(index), members.getArrayElement(index + 1));
            }
        }
        return null;
    }

    /** Adds the variables that {@code function} or a direct callee assigns, and the objects that it uses itself. */
    private void addSettings(Value function, String callText, boolean isCalledByScript) {
        for (Reference reference : functions.listCaptures(function)) {
            VariableSlot slot = VariableSlot.findSlot(function, reference.name());
            Value value = slot == null ? null : slot.readValue(context);
            if (slot == null || value == null) {
                continue;
            }
            boolean isAssigned = reference.isAssignment() && !(reference.parent() instanceof UpdateExpressionTree);
            if (isAssigned || (isCalledByScript && !value.canExecute() && inspector.getFlag("isObject", value))) {
                settingsBySlot.merge(
                        slot,
                        new Setting(callText, !(isCalledByScript && isAssigned)),
                        (first, second) -> first.needsDefault ? second : first);
            } else if (isCalledByScript && functions.isPackageFunction(value)) {
                addSettings(value, callText, false);
            }
        }
    }

    private @Nullable Difference compareCaptures(Value live, Value shipped) {
        if (!functions.isUserFunction(live) || !functions.hasSource(shipped)) {
            return null;
        }
        boolean isPackage = functions.isPackageFunction(live);
        if (isPackage && settingsBySlot.isEmpty()) {
            return null;
        }
        for (Reference reference : functions.listCaptures(live)) {
            Scope.Variable variable = Objects.requireNonNull(reference.findVariable());
            // BundlePrinter compares the top-level variables of the user's code, and the exports that imports refer to.
            if (variable.kind == Scope.Kind.IMPORT || (!isPackage && variable.scope.isTopLevel())) {
                continue;
            }
            VariableSlot slot = VariableSlot.findSlot(live, variable.name);
            VariableSlot shippedSlot = VariableSlot.findSlot(shipped, variable.name);
            if (slot == null || shippedSlot == null || !visitedSlots.add(slot)) {
                continue;
            }
            Value value = slot.readValue(context);
            Value shippedValue = shippedSlot.readValue(context);
            if (value == null || shippedValue == null) {
                continue;
            }
            Setting setting = settingsBySlot.get(slot);
            if (!isPackage || (setting != null && !(setting.needsDefault && shippedValue.isNull()))) {
                // The shipped code found this object in the script's globals, which nodes lack.
                boolean isShared =
                        setting != null && value.equals(shippedValue) && inspector.getFlag("isAddedGlobal", value);
                Value expression = isShared ? context.asValue("$") : comparison.execute(value, shippedValue, true);
                if (!expression.isNull()) {
                    String file = functions.getFileName(live);
                    return new Difference(
                            variable.name,
                            " in " + file + (setting == null ? "" : ", which " + setting.callText + " has set,"),
                            expression);
                }
            }
            addRoots(value, shippedValue);
        }
        return null;
    }
}
