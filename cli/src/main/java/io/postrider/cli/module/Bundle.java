package io.postrider.cli.module;

import com.google.javascript.jscomp.parsing.parser.trees.CallExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.Comment;
import io.postrider.cli.io.TextFiles;
import io.postrider.script.definition.ContextCalls;
import io.postrider.script.definition.DefinitionChecker;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.Reference;
import io.postrider.script.definition.SourceMap;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/** Links a definition and the modules that it uses into one expression. The text contains no directory name. */
public final class Bundle {
    private static final String LOADER = readRuntime("bundle-loader.js");
    private static final String STATE_GUARD = readRuntime("state-guard.js");

    final ModuleLoader loader;

    private final Map<ModuleFile, Integer> indexes = new LinkedHashMap<>();
    private final Map<ModuleFile, EsModule> esModules = new HashMap<>();
    private final Queue<Runnable> pendingAnalyses = new ArrayDeque<>();

    public Bundle(ModuleLoader loader) {
        this.loader = loader;
    }

    /** Returns the text that nodes evaluate, given the result of {@link #printModules}. */
    public static String addStateGuard(String modules, List<String> entryPointNames) {
        List<String> names =
                entryPointNames.stream().map(SourceEditor::quoteString).toList();
        return DefinitionChecker.BUNDLE_PREFIX + "((bundle,guard)=>guard(bundle," + names + "))(" + modules + ","
                + STATE_GUARD + ")";
    }

    /** Includes what {@code root} needs, and returns the expression with which the definition reads it. */
    public String useRoot(LoadedModule.Root root) {
        ModuleFile file = root.module().file;
        int index = includeModule(file);
        if (root.isExport()) {
            useExport(file, root.name());
        } else {
            getEsModule(file).useVariable(root.name());
        }
        while (!pendingAnalyses.isEmpty()) {
            pendingAnalyses.remove().run();
        }
        return "__pr.evaluate(" + index + (root.isExport() ? ").namespace" : ").variables") + formatAccess(root.name());
    }

    /** Returns the paths of the modules, in the order of their indexes. */
    public List<Path> listFiles() {
        return indexes.keySet().stream().map(file -> file.path).toList();
    }

    /** Returns the index of {@code module} in the bundle, or -1. */
    public int findIndex(LoadedModule module) {
        return indexes.getOrDefault(module.file, -1);
    }

    /**
     * Returns an expression that evaluates the modules.
     *
     * @param declarations statements that declare {@code variableNames}, of which the last is the definition
     */
    public MappedText printModules(MappedText declarations, List<String> variableNames) {
        MappedText output = new MappedText().startSection(SourceMap.RUNTIME_FILE, 1);
        output.append("(" + LOADER + ")((console,global,globalThis,Promise)=>[");
        for (ModuleFile file : indexes.keySet()) {
            output.append("[" + SourceEditor.quoteString(file.path.getFileName().toString()) + ",'" + file.format + "',"
                    + file.isPackage());
            output.append(
                    file.format == ModuleFile.Format.ES
                            ? ",function __load(__pr){"
                            : ",function __load(__pr,module,exports,require){");
            printBody(file, output);
            output.append("\n}],");
        }
        String getters = StateTracker.formatObject(variableNames, name -> "()=>" + name);
        return output.append("['the script','ES',false,function __load(__pr){const __getters=" + getters
                        + ";__pr.track(__getters);")
                .append("__pr.export({default:()=>" + variableNames.getLast() + "},__getters);")
                .append(declarations)
                .startSection(SourceMap.RUNTIME_FILE, 1)
                .append("}]])");
    }

    static String formatAccess(String exportName) {
        if (exportName.equals(EsModule.NAMESPACE)) {
            return "";
        }
        return exportName.matches("[A-Za-z_$][\\w$]*")
                ? "." + exportName
                : "[" + SourceEditor.quoteString(exportName) + "]";
    }

    boolean hasModule(ModuleFile file) {
        return indexes.containsKey(file);
    }

    /** Returns the index of {@code file}, after adding it if it is new. */
    int includeModule(ModuleFile file) {
        if (indexes.putIfAbsent(file, indexes.size()) == null) {
            deferAnalysis(
                    file.format == ModuleFile.Format.ES
                            ? () -> getEsModule(file).useSideEffects()
                            : () -> loader.listDependencies(file)
                                    .forEach(target -> useExport(target, EsModule.NAMESPACE)));
        }
        return Objects.requireNonNull(indexes.get(file));
    }

    void useExport(ModuleFile file, String name) {
        includeModule(file);
        if (file.format == ModuleFile.Format.ES) {
            getEsModule(file).useExport(name);
        }
    }

    /** A queue bounds the stack depth in a long chain of declarations. */
    void deferAnalysis(Runnable analysis) {
        pendingAnalyses.add(analysis);
    }

    List<String> listExportNames(ModuleFile file) {
        return switch (file.format) {
            case ES -> getEsModule(file).listExportNames();
            case COMMON_JS -> loader.listCommonJsExports(file);
            case JSON -> List.of("default");
        };
    }

    private EsModule getEsModule(ModuleFile file) {
        EsModule module = esModules.get(file);
        if (module == null) {
            module = new EsModule(this, file);
            esModules.put(file, module);
            module.resolveReexports();
        }
        return module;
    }

    private void printBody(ModuleFile file, MappedText output) {
        if (file.format == ModuleFile.Format.JSON) {
            output.append(
                    "module.exports=JSON.parse(" + SourceEditor.quoteString(file.text.replaceAll("\n\\s*", "")) + ")");
            return;
        }
        ParsedSource source = file.getSource();
        if (!file.isPackage()) {
            ContextCalls.checkArguments(source, new SourceMap(file.getDisplayName(), ""), "");
        }
        SourceEditor editor = createEditorWithoutComments(source);
        StateTracker.instrumentSource(source, editor);
        StateTracker.exposePrivateFields(source, editor);
        for (Reference reference : source.scopes().listFreeReferences()) {
            if (reference.name().equals("import.meta")) {
                editor.replaceRange(reference.range(), "Object()");
            }
        }
        if (file.format == ModuleFile.Format.ES) {
            getEsModule(file).printBody(editor, output);
            return;
        }
        for (ModuleFile.Dependency dependency : file.dependencies) {
            if (dependency.target() != null && dependency.tree() instanceof CallExpressionTree) {
                editor.replaceRange(
                        dependency.tree().location,
                        "__pr.require(" + includeModule(loader.getFile(dependency.target())) + ")");
            }
        }
        List<String> capturedParameters = source.scopes().listFreeReferences().stream()
                .filter(reference -> !reference.scope().function.isTopLevel())
                .map(Reference::name)
                .filter(List.of("module", "exports", "this")::contains)
                .distinct()
                .toList();
        output.append("__pr.track(" + StateTracker.formatObject(capturedParameters, name -> "()=>" + name) + ");")
                .append(StateTracker.formatTracking(
                                source.scopes().getTopLevel().variables.values()) + ";")
                .startSection(file.getDisplayName(), 1)
                .append(editor.getText());
    }

    private static SourceEditor createEditorWithoutComments(ParsedSource source) {
        SourceEditor editor = new SourceEditor(source.text());
        for (Comment comment : source.comments()) {
            editor.replaceRange(comment.location, " ");
        }
        return editor;
    }

    private static String readRuntime(String name) {
        ParsedSource source = ParsedSource.parse(TextFiles.readResource("module/" + name), new SourceMap(name, ""));
        return DefinitionChecker.normalizeText(
                createEditorWithoutComments(source).getText().replaceAll("\\s*\n\\s*", "\n"));
    }
}
