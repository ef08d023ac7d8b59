package io.postrider.cli.module;

import io.postrider.cli.io.TextFiles;
import io.postrider.script.definition.Scope;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.Source;
import org.graalvm.polyglot.Value;

/** The values that modules had when their loading ended. Each find method returns an expression for a changed member, or a null value. */
public final class LoadSnapshot {
    private final Value functions;

    LoadSnapshot(Context context) {
        functions =
                context.eval(Source.newBuilder("js", TextFiles.readResource("module/load-snapshot.js"), "<postrider>")
                        .buildLiteral());
    }

    /** Only finds a closure that was replaced by one with the same text. */
    public Value findReplacedClosure(LoadedModule.Root root) {
        return functions.invokeMember("findChange", formatId(root.module().file, root.name(), root.isExport()));
    }

    public Value findChangedVariable(ModuleLoader.LoadedScope scope, String name) {
        return functions.invokeMember("findChange", scope.getters().getMember(name));
    }

    /** Called before the first statement of a module that is no script. */
    void beginModule(ModuleFile file, Value namespace, Value getters) {
        functions.invokeMember("beginLoading");
        if (file.isPackage() || !file.isParsed()) {
            return;
        }
        file.getSource().scopes().getTopLevel().variables.forEach((name, variable) -> {
            if (getters.hasMember(name) && variable.kind != Scope.Kind.IMPORT) {
                functions.invokeMember("watchValue", formatId(file, name, false), getters.getMember(name), false);
            }
        });
        functions.invokeMember("watchMember", formatId(file, "default", true), namespace, "default");
    }

    /** Called before the first statement of a script. */
    void endLoading() {
        functions.invokeMember("endLoading");
    }

    /** Without {@code includesData}, only a closure that was replaced by one with the same text counts as a change. */
    void watchVariables(Value getters, boolean includesData) {
        getters.getMemberKeys().stream()
                .map(getters::getMember)
                .forEach(getter -> functions.invokeMember("watchValue", getter, getter, includesData));
    }

    private static String formatId(ModuleFile file, String name, boolean isExport) {
        return (isExport ? "export " : "variable ") + name + " in " + file.path;
    }
}
