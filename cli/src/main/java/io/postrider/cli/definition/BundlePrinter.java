package io.postrider.cli.definition;

import io.postrider.cli.module.Bundle;
import io.postrider.cli.module.LoadedModule;
import io.postrider.cli.module.MappedText;
import io.postrider.cli.module.ModuleLoader;
import io.postrider.cli.module.SourceEditor;
import io.postrider.cli.module.StateTracker;
import io.postrider.protocol.model.Limits;
import io.postrider.script.definition.DefinitionChecker;
import io.postrider.script.definition.Reference;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Matcher;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/**
 * Prints a definition that uses variables, classes or modules. An object of a module is shipped with that module's source.
 * Other objects are copied, and those with several references become variables, so that each stays one object.
 */
final class BundlePrinter extends DefinitionPrinter {
    private final ModuleLoader loader;
    private final Bundle bundle;
    private final List<LoadedModule> modules;
    private final ObjectIndex<String> builtIns;
    private final ObjectIndex<LoadedModule.Root> moduleObjects;
    private final ObjectIndex<Value> staticMembers;
    /** The key of a primitive is its text, because a polyglot value compares by identity. */
    private final Map<Object, Declaration> declarations = new LinkedHashMap<>();

    private final Set<String> usedNames = new HashSet<>(DefinitionChecker.GLOBAL_NAMES);
    private final Queue<Declaration> unprinted = new ArrayDeque<>();
    private ObjectIndex<LoadedModule.Root> shippedObjects;

    private static final class Declaration {
        final String name;
        final String path;
        final Value value;
        final long rank;
        /** The variables that the initializer reads outside its functions. */
        final Set<Declaration> dependencies = new HashSet<>();

        MappedText initializer = new MappedText();

        Declaration(String name, String path, Value value, long rank) {
            this.rank = rank;
            this.name = name;
            this.path = path;
            this.value = value;
        }
    }

    /** With {@code ownerClasses}, their members and the methods of modules' classes are read from the class, and not copied. */
    BundlePrinter(
            Inspector inspector,
            FunctionReader functions,
            Limits limits,
            String subject,
            ModuleLoader loader,
            @Nullable List<Value> ownerClasses) {
        super(inspector, functions, limits, subject);
        staticMembers = ObjectIndex.ofClasses(inspector, ownerClasses == null ? List.of() : ownerClasses);
        this.loader = loader;
        bundle = new Bundle(loader);
        modules = loader.listShippableModules();
        builtIns = ObjectIndex.ofBuiltIns(inspector, functions);
        moduleObjects = ObjectIndex.ofModules(inspector, modules, ownerClasses != null);
        shippedObjects = ObjectIndex.ofModules(inspector, List.of(), false);
    }

    /** Returns an expression for {@link Bundle#addStateGuard}. */
    @Override
    MappedText printDefinition(Value definition) {
        Declaration root = declareVariable("__definition", "definition", definition);
        // A pass may copy an object before it finds its second reference, or ships the module that has it.
        List<LoadedModule> shipped = List.of();
        for (int count = 0; count != declarations.size() + shipped.size(); ) {
            count = declarations.size() + shipped.size();
            shippedObjects = ObjectIndex.ofModules(inspector, shipped, false);
            printInitializers();
            shipped = modules.stream()
                    .filter(module -> bundle.findIndex(module) >= 0)
                    .toList();
        }
        SequencedSet<Declaration> ordered = orderDeclarations();
        MappedText statements = new MappedText();
        ordered.forEach(declaration -> statements
                .append("const " + declaration.name + "=")
                .append(declaration.initializer)
                .append(";"));
        ordered.addLast(root);
        MappedText output = bundle.printModules(
                statements,
                ordered.stream().map(declaration -> declaration.name).toList());
        checkLength("the imported code", output.getLength());
        return output;
    }

    /** Returns the classes whose text has been printed. */
    List<Value> listScriptClasses() {
        return declarations.values().stream()
                .map(declaration -> declaration.value)
                .filter(value -> functions.isClass(value) && !moduleObjects.hasObject(value))
                .toList();
    }

    /** Throws unless {@code evaluated}, the value of the printed text, has the values that the script sees. */
    void checkEquivalence(Value evaluated, Value comparison, HiddenStateCheck hiddenState) {
        Value evaluatedModules = evaluated.getMember("modules");
        for (LoadedModule module : modules) {
            int index = bundle.findIndex(module);
            for (LoadedModule.Root root : index < 0 ? List.<LoadedModule.Root>of() : module.listRoots()) {
                Value values =
                        evaluatedModules.getArrayElement(index).getMember(root.isExport() ? "namespace" : "variables");
                if (values.getMemberKeys().contains(root.name())) {
                    checkValue(
                            root.name(),
                            " in " + module.getDisplayName(),
                            comparison.execute(root.value(), values.getMember(root.name()), true));
                    checkValue(
                            root.name(),
                            " in " + module.getDisplayName(),
                            loader.getSnapshot().findReplacedClosure(root));
                    if (!root.isExport()) {
                        hiddenState.addShippedValue(root.value());
                    }
                }
            }
        }
        Value variables = evaluatedModules
                .getArrayElement(evaluatedModules.getArraySize() - 1)
                .getMember("variables");
        for (Declaration declaration : declarations.values()) {
            checkValue(
                    declaration.path,
                    "",
                    comparison.execute(declaration.value, variables.getMember(declaration.name), false));
        }
        if (modules.stream().anyMatch(module -> bundle.findIndex(module) >= 0)) {
            checkHiddenState(hiddenState, evaluated);
        }
    }

    private void checkHiddenState(HiddenStateCheck hiddenState, Value evaluated) {
        List<Path> files = bundle.listFiles();
        for (int index = 0; index < files.size(); index++) {
            HiddenStateCheck.Difference difference = hiddenState.findDifference(files.get(index), evaluated, index);
            if (difference != null) {
                checkValue(difference.name(), difference.location(), difference.expression());
            }
        }
    }

    @Override
    @Nullable
    String findExpression(String path, Value value) {
        String expression = findOriginal(value);
        if (expression != null
                || (printedObjects.add(value) && !functions.isClass(value) && !declarations.containsKey(value))) {
            return expression;
        }
        return shareObject(path, value);
    }

    /** Returns a variable for {@code value} that is declared before the current one. */
    private String shareObject(String path, Value value) {
        Declaration declaration = declareVariable("__shared", path, value);
        unprinted.element().dependencies.add(declaration);
        return declaration.name;
    }

    @Override
    String formatFunction(FunctionReader.FunctionCode code) {
        SourceEditor editor = new SourceEditor(code.source().text());
        StateTracker.instrumentSource(code.source(), editor);
        code.captures().forEach((reference, value) -> {
            String memberName = reference.findMemberName();
            if (memberName != null && inspector.getType(value).equals("namespace")) {
                Value member = inspector.getValue("getProperty", value, memberName);
                editor.replaceRange(
                        reference.parent().location,
                        captureValue(reference, reference.name() + "_" + memberName, member));
            } else {
                editor.replaceRange(
                        reference.range(),
                        reference.formatReplacement(captureValue(reference, reference.name(), value)));
            }
        });
        return code.getText(editor);
    }

    private void checkValue(String name, String location, Value difference) {
        if (!difference.isNull()) {
            throw new IllegalArgumentException(subject + ": "
                    + difference.asString().replaceFirst("\\$", Matcher.quoteReplacement(name))
                    + location + " would have another value in handlers, because nodes evaluate its source again;"
                    + " call defineGroup before the script uses that code, set the value in an imported module"
                    + " without the clock or random numbers, or pass it in params");
        }
    }

    private String captureValue(Reference reference, String name, Value value) {
        Declaration declaration = declareVariable(name, name, value);
        boolean isShadowed = reference.scope().findVariable(declaration.name) != null;
        return isShadowed ? "__pr.variables." + declaration.name : declaration.name;
    }

    /** Returns an expression for a built-in or an object of a module. Data alone is no reason to ship a module. */
    private @Nullable String findOriginal(Value value) {
        if (builtIns.hasObject(value)) {
            return builtIns.formatPath(value, name -> name);
        }
        if (moduleObjects.hasObject(value) && !inspector.getFlag("isData", value)) {
            return moduleObjects.formatPath(value, bundle::useRoot);
        }
        if (shippedObjects.hasObject(value)) {
            return shippedObjects.formatPath(value, bundle::useRoot);
        }
        return staticMembers.hasObject(value) && !functions.isClass(value)
                ? staticMembers.formatPath(value, owner -> shareObject("a class", owner))
                : null;
    }

    private Declaration declareVariable(String preferredName, String path, Value value) {
        Object key = inspector.getType(value).equals("primitive") ? inspector.getText("formatPrimitive", value) : value;
        return declarations.computeIfAbsent(key, _ -> {
            String name = preferredName;
            for (int suffix = 2; !usedNames.add(name); suffix++) {
                name = preferredName + "$" + suffix;
            }
            Declaration declaration =
                    new Declaration(name, path, value, functions.isClass(value) ? functions.getSourceOrder(value) : -1);
            unprinted.add(declaration);
            return declaration;
        });
    }

    private void printInitializers() {
        printedObjects.clear();
        unprinted.clear();
        for (unprinted.addAll(declarations.values()); !unprinted.isEmpty(); unprinted.remove()) {
            Declaration declaration = unprinted.element();
            declaration.dependencies.clear();
            declaration.initializer = new MappedText();
            String original = findOriginal(declaration.value);
            if (original != null) {
                declaration.initializer.append(original);
            } else {
                printContent(declaration.initializer, declaration.path, null, declaration.name, declaration.value, 1);
            }
        }
    }

    /** A class may run code when it is defined, so classes come as late as possible, in the order of their source. */
    private SequencedSet<Declaration> orderDeclarations() {
        List<Declaration> pending = new ArrayList<>(declarations.values());
        pending.sort(Comparator.comparingLong(declaration -> declaration.rank));
        SequencedSet<Declaration> ordered = new LinkedHashSet<>();
        while (!pending.isEmpty()) {
            Declaration next = pending.stream()
                    .filter(declaration -> ordered.containsAll(declaration.dependencies))
                    .findFirst()
                    .orElseThrow(() -> createError(pending.getFirst().path, "cyclic"));
            pending.remove(next);
            ordered.add(next);
        }
        return ordered;
    }
}
