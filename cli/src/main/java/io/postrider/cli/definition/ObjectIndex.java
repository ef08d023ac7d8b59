package io.postrider.cli.definition;

import io.postrider.cli.module.LoadedModule;
import io.postrider.script.definition.DefinitionChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import org.graalvm.polyglot.Value;

/** Finds the expression that leads from one of some roots to an object. Roots that were added earlier take precedence. */
final class ObjectIndex<T> {
    private final Value table;
    private final List<T> roots = new ArrayList<>();

    private ObjectIndex(Inspector inspector, String keyFilter) {
        table = inspector.getValue("createIndex", keyFilter);
    }

    static ObjectIndex<String> ofBuiltIns(Inspector inspector, FunctionReader functions) {
        // What a script assigns to a built-in object is enumerable, and does not exist on nodes.
        ObjectIndex<String> index = new ObjectIndex<>(inspector, "hidden");
        Value globals = inspector.functions().getContext().eval("js", "globalThis");
        Function<String, Value> getGlobal = name -> inspector.getValue("getProperty", globals, name);
        index.addRoots(
                DefinitionChecker.GLOBAL_NAMES.stream()
                        .filter(name -> !functions.isUserFunction(getGlobal.apply(name)))
                        .toList(),
                getGlobal);
        return index;
    }

    static ObjectIndex<LoadedModule.Root> ofModules(
            Inspector inspector, List<LoadedModule> modules, boolean includesHiddenKeys) {
        ObjectIndex<LoadedModule.Root> index = new ObjectIndex<>(inspector, includesHiddenKeys ? "all" : "enumerable");
        modules.forEach(module -> index.addRoots(module.listRoots(), LoadedModule.Root::value));
        return index;
    }

    static ObjectIndex<Value> ofClasses(Inspector inspector, List<Value> classes) {
        ObjectIndex<Value> index = new ObjectIndex<>(inspector, "all");
        index.addRoots(classes, Function.identity());
        return index;
    }

    private void addRoots(List<T> newRoots, Function<T, Value> getValue) {
        for (T root : newRoots) {
            table.invokeMember("addRoot", getValue.apply(root), roots.size());
            roots.add(root);
        }
        table.invokeMember("addMembers");
    }

    boolean hasObject(Value object) {
        return !table.invokeMember("findPath", object).isNull();
    }

    String formatPath(Value object, Function<T, String> formatRoot) {
        Value path = table.invokeMember("findPath", object);
        String root = formatRoot.apply(roots.get(path.getArrayElement(0).asInt()));
        return path.getArrayElement(1).asString().replaceFirst("\\$", Matcher.quoteReplacement(root));
    }
}
