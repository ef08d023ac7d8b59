package io.postrider.cli.definition;

import com.google.javascript.jscomp.parsing.parser.trees.UpdateExpressionTree;
import io.postrider.cli.module.DiscardedCall;
import io.postrider.cli.module.ModuleLoader;
import io.postrider.cli.module.ModuleLoader.LoadedScope;
import io.postrider.script.definition.Reference;
import io.postrider.script.definition.Scope;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/**
 * Compares the variables that no export leads to with their shipped copies: the closures of the user's modules, and the settings
 * of packages. A package also has caches and scratch variables, so a setting is a variable of a function that the script calls only
 * for its effect, or one that {@code SettingAnalysis} finds. See journal/bugs/k16-hidden-settings.md.
 */
final class HiddenStateCheck {
    private final Inspector inspector;
    private final FunctionReader functions;
    private final ModuleLoader loader;
    private final Value visitedObjects;
    private final Supplier<Value> createComparison;
    private final Map<Variable, Setting> settings = new HashMap<>();
    private final Map<Scope, Integer> scopeIds = new HashMap<>();
    private final Set<Path> filesSetByHandlers = new HashSet<>();
    private final Set<ScopedVariable> usedVariables = new HashSet<>();

    /** {@code expression} contains {@code $} for the variable. */
    record Difference(String name, String location, Value expression) {}

    private record Variable(Path file, String name) {}

    private record ScopedVariable(Path file, int scopeId, String name) {}

    /** With {@code needsDefault}, a variable that starts without a value is taken for a lazy cache. */
    private record Setting(String callText, boolean needsDefault) {
        /** Its object may hold caches, so only its own added members count. */
        static final Setting ANALYZED = new Setting("the script", false);
    }

    HiddenStateCheck(
            Inspector inspector, FunctionReader functions, ModuleLoader loader, Supplier<Value> createComparison) {
        this.inspector = inspector;
        this.functions = functions;
        this.loader = loader;
        visitedObjects = inspector.getValue("createSet");
        this.createComparison = createComparison;
    }

    void addCall(DiscardedCall call) {
        // The methods of an instance that the script has created change that instance, and scratch variables.
        if (call.isImport() || Set.of("function", "namespace").contains(inspector.getType(call.root()))) {
            addSettings(findCallee(call), call.text(), true);
        }
    }

    /** Records a call that a shipped function always makes, so that handlers have the setting too. */
    void addHandlerCall(DiscardedCall call) {
        Value callee = findCallee(call);
        if (functions.isPackageFunction(callee)) {
            filesSetByHandlers.add(functions.getPath(callee));
        }
    }

    private Value findCallee(DiscardedCall call) {
        return inspector.getValue("findCallee", call.root(), String.join(".", call.memberNames()), call.isAssignment());
    }

    /** Records the variables that the functions below a shipped variable of the user's modules capture, also through helpers. */
    void addShippedValue(Value value) {
        Value members = inspector.getValue("listFunctions", value, visitedObjects);
        for (long index = 0; index < members.getArraySize(); index++) {
            Value function = members.getArrayElement(index);
            if (functions.isUserFunction(function) && !functions.isPackageFunction(function)) {
                functions
                        .listCaptures(function)
                        .forEach(reference ->
                                addUsedVariable(function, Objects.requireNonNull(reference.findVariable())));
            }
        }
    }

    private void addUsedVariable(Value function, Scope.Variable variable) {
        // BundlePrinter compares the top-level variables of the user's modules.
        if (variable.scope.isTopLevel()) {
            return;
        }
        Path file = functions.getPath(function);
        String name = variable.name;
        int scopeId = scopeIds.computeIfAbsent(variable.scope, scope -> functions.findScopeId(function, scope));
        if (usedVariables.add(new ScopedVariable(file, scopeId, name))) {
            loader.listLoadedScopes(file).stream()
                    .filter(scope -> scope.id() == scopeId && scope.getters().hasMember(name))
                    .forEach(scope -> addShippedValue(readVariable(scope.getters(), name)));
        }
    }

    /** Compares the scopes of {@code file} with those of the module at {@code moduleIndex} in the evaluated {@code bundle}. */
    @Nullable
    Difference findDifference(Path file, Value bundle, int moduleIndex) {
        Map<Set<String>, List<LoadedScope>> scopesByNames = new LinkedHashMap<>();
        for (LoadedScope scope : loader.listLoadedScopes(file)) {
            Difference difference = scope.isForeign() ? findChangeSinceLoad(file, scope) : null;
            if (difference != null) {
                return difference;
            }
            if (!scope.isForeign()) {
                scopesByNames
                        .computeIfAbsent(new LinkedHashSet<>(scope.getters().getMemberKeys()), _ -> new ArrayList<>())
                        .add(scope);
            }
        }
        for (Map.Entry<Set<String>, List<LoadedScope>> entry : scopesByNames.entrySet()) {
            for (String name : entry.getKey()) {
                Difference difference = compareInstances(
                        new Variable(file, name),
                        entry.getValue(),
                        () -> listCopies(bundle, moduleIndex, entry.getKey(), name));
                if (difference != null) {
                    return difference;
                }
            }
        }
        return null;
    }

    /** The copies of a foreign scope cannot be identified, because a bundle omits modules and evaluates them in another order. */
    private @Nullable Difference findChangeSinceLoad(Path file, LoadedScope scope) {
        for (String name : scope.getters().getMemberKeys()) {
            if (scope.isPackage()
                    ? !filesSetByHandlers.contains(file)
                    : usedVariables.contains(new ScopedVariable(file, scope.id(), name))) {
                Value expression = loader.getSnapshot().findChangedVariable(scope, name);
                if (!expression.isNull()) {
                    return new Difference(name, " in " + file, expression);
                }
            }
        }
        return null;
    }

    private @Nullable Setting findSetting(Variable variable, LoadedScope scope) {
        Setting called = settings.get(variable);
        if (!scope.isPackage()
                || filesSetByHandlers.contains(variable.file)
                || !loader.isSetting(variable.file, scope, variable.name)) {
            return called;
        }
        return called == null ? Setting.ANALYZED : new Setting(called.callText, false);
    }

    private @Nullable Difference compareInstances(
            Variable variable, List<LoadedScope> instances, Supplier<List<Value>> listCopies) {
        List<Value> copies = null;
        for (int index = 0; index < instances.size(); index++) {
            LoadedScope scope = instances.get(index);
            Setting setting = findSetting(variable, scope);
            if (scope.isPackage()
                    ? setting == null
                    : !usedVariables.contains(new ScopedVariable(variable.file, scope.id(), variable.name))) {
                continue;
            }
            copies = copies == null ? listCopies.get() : copies;
            // The bundle omits unused declarations, and also records the scopes that other modules create.
            List<Value> candidates = copies.size() < instances.size()
                    ? List.of()
                    : copies.subList(index, index + 1 + copies.size() - instances.size());
            Value expression = compareValue(readVariable(scope.getters(), variable.name), candidates, setting);
            if (expression != null) {
                String cause = setting == null ? "" : ", which " + setting.callText + " has set,";
                return new Difference(variable.name, " in " + variable.file + cause, expression);
            }
        }
        return null;
    }

    /** Adds the variables that {@code function} or a direct callee assigns, and the objects that it uses itself. */
    private void addSettings(Value function, String callText, boolean isCalledByScript) {
        if (!functions.isPackageFunction(function)) {
            return;
        }
        Path file = functions.getPath(function);
        List<LoadedScope> scopes = loader.listLoadedScopes(file);
        for (Reference reference : functions.listCaptures(function)) {
            boolean isAssigned = reference.isAssignment() && !(reference.parent() instanceof UpdateExpressionTree);
            Stream<Value> values = scopes.stream()
                    .filter(scope -> scope.getters().hasMember(reference.name()))
                    .map(scope -> readVariable(scope.getters(), reference.name()));
            for (Value value : values.toList()) {
                if (isAssigned || (isCalledByScript && !value.canExecute() && inspector.getFlag("isObject", value))) {
                    settings.merge(
                            new Variable(file, reference.name()),
                            new Setting(callText, !(isCalledByScript && isAssigned)),
                            (first, second) -> first.needsDefault ? second : first);
                } else if (isCalledByScript) {
                    addSettings(value, callText, false);
                }
            }
        }
    }

    /** Returns the values of {@code name} in the shipped scopes that have no variables but {@code names}. */
    private List<Value> listCopies(Value bundle, int moduleIndex, Set<String> names, String name) {
        List<Value> copies = new ArrayList<>();
        Value allGetters = inspector.getValue("listScopeGetters", bundle, moduleIndex);
        for (long index = 0; index < allGetters.getArraySize(); index++) {
            Set<String> keys = new HashSet<>(allGetters.getArrayElement(index).getMemberKeys());
            keys.removeAll(Set.of("this", "arguments"));
            if (keys.contains(name) && names.containsAll(keys)) {
                copies.add(readVariable(allGetters.getArrayElement(index), name));
            }
        }
        return copies;
    }

    /** Returns null if there is no candidate, or one that equals {@code value}. */
    private @Nullable Value compareValue(Value value, List<Value> candidates, @Nullable Setting setting) {
        Value expression = null;
        for (Value candidate : candidates) {
            if (inspector.getFlag("areEqualPrimitives", value, candidate)) {
                return null;
            }
            // The shipped code found such an object in the script's globals, which nodes lack.
            boolean isShared = setting != null && value.equals(candidate) && inspector.getFlag("isAddedGlobal", value);
            expression = isShared
                    ? value.getContext().asValue("$")
                    : createComparison
                            .get()
                            .execute(value, candidate, true, Setting.ANALYZED.equals(setting) ? 1 : Integer.MAX_VALUE);
            if (expression.isNull() || (setting != null && setting.needsDefault && candidate.isNull())) {
                return null;
            }
        }
        return expression;
    }

    private Value readVariable(Value getters, String name) {
        return inspector.getValue("readVariable", getters, name);
    }
}
