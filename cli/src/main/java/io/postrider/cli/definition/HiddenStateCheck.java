package io.postrider.cli.definition;

import io.postrider.cli.module.ModuleLoader;
import io.postrider.cli.module.ModuleLoader.LoadedScope;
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
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/**
 * Compares the variables that no export leads to with their shipped copies: the closures of the user's modules, and all variables
 * of packages, because nothing tells a setting from a cache. See journal/bugs/k16-hidden-settings.md.
 */
final class HiddenStateCheck {
    private final Inspector inspector;
    private final FunctionReader functions;
    private final ModuleLoader loader;
    private final Value visitedObjects;
    private final Supplier<Value> createComparison;
    private final Map<Scope, Integer> scopeIds = new HashMap<>();
    private final Set<ScopedVariable> usedVariables = new HashSet<>();

    /** {@code expression} contains {@code $} for the variable. */
    record Difference(String name, String location, Value expression) {}

    private record Variable(Path file, String name) {}

    private record ScopedVariable(Path file, int scopeId, String name) {}

    HiddenStateCheck(
            Inspector inspector, FunctionReader functions, ModuleLoader loader, Supplier<Value> createComparison) {
        this.inspector = inspector;
        this.functions = functions;
        this.loader = loader;
        visitedObjects = inspector.getValue("createSet");
        this.createComparison = createComparison;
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
            Difference difference = scope.isForeign() || scope.isPackage() ? findChangeSinceLoad(file, scope) : null;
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

    /**
     * The copies of a foreign scope cannot be identified, because a bundle omits modules and evaluates them in another order. A
     * replaced closure of a package looks like its copy.
     */
    private @Nullable Difference findChangeSinceLoad(Path file, LoadedScope scope) {
        for (String name : scope.getters().getMemberKeys()) {
            if (isCompared(file, scope, name)) {
                Value expression = loader.getSnapshot().findChangedVariable(scope, name);
                if (!expression.isNull()) {
                    return new Difference(name, " in " + file, expression);
                }
            }
        }
        return null;
    }

    private boolean isCompared(Path file, LoadedScope scope, String name) {
        return scope.isPackage() || usedVariables.contains(new ScopedVariable(file, scope.id(), name));
    }

    private @Nullable Difference compareInstances(
            Variable variable, List<LoadedScope> instances, Supplier<List<Value>> listCopies) {
        List<Value> copies = null;
        for (int index = 0; index < instances.size(); index++) {
            LoadedScope scope = instances.get(index);
            if (!isCompared(variable.file, scope, variable.name)) {
                continue;
            }
            copies = copies == null ? listCopies.get() : copies;
            // The bundle omits unused declarations, and also records the scopes that other modules create.
            List<Value> candidates = copies.size() < instances.size()
                    ? List.of()
                    : copies.subList(index, index + 1 + copies.size() - instances.size());
            Value expression = compareValue(readVariable(scope.getters(), variable.name), candidates);
            if (expression != null) {
                return new Difference(variable.name, " in " + variable.file, expression);
            }
        }
        return null;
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
    private @Nullable Value compareValue(Value value, List<Value> candidates) {
        Value expression = null;
        for (Value candidate : candidates) {
            if (inspector.getFlag("areEqualPrimitives", value, candidate)) {
                return null;
            }
            expression = createComparison.get().execute(value, candidate, true);
            if (expression.isNull()) {
                return null;
            }
        }
        return expression;
    }

    private Value readVariable(Value getters, String name) {
        return inspector.getValue("readVariable", getters, name);
    }
}
