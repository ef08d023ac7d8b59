package io.postrider.cli.module;

import com.google.javascript.jscomp.parsing.parser.trees.DynamicImportTree;
import com.google.javascript.jscomp.parsing.parser.trees.ImportDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import io.postrider.cli.io.TextFiles;
import io.postrider.script.definition.ScopeAnalysis;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.PolyglotException;
import org.graalvm.polyglot.Source;
import org.graalvm.polyglot.Value;
import org.graalvm.polyglot.proxy.ProxyExecutable;
import org.jspecify.annotations.Nullable;

/**
 * Gives a script what GraalJS lacks: packages and CommonJS. It also makes each module register its variables, which
 * {@code defineGroup} reads. One thread uses it.
 */
public final class ModuleLoader {
    public static final String CONSOLE_SOURCE_NAME = "console";

    private static final Pattern QUOTED_REGISTRATION =
            Pattern.compile("(?m)^(.*?__postriderRegister\\(.*?}\\);)(.*\n)( *)");

    private final Map<Path, ModuleFile> files = new HashMap<>();
    private final Map<Path, Value> commonJsModules = new HashMap<>();
    private final SequencedMap<Path, LoadedModule> loadedModules = new LinkedHashMap<>();
    private final Map<Object, Integer> evaluationIndexes = new HashMap<>();
    private final Set<ModuleFile> entryFiles = new HashSet<>();
    private final Set<String> scriptGlobals = new HashSet<>(List.of("import.meta"));
    private final Map<Path, List<LoadedScope>> scopesByPath = new HashMap<>();
    private @Nullable Value support;
    private @Nullable LoadSnapshot snapshot;

    /** A scope that {@link LoadScopes} has reported. {@code getters} has a function for each captured variable. {@code id} identifies its function in the file, and is 0 for the top level.
     * A foreign scope was created while another module loaded. */
    public record LoadedScope(boolean isPackage, int id, Value getters, boolean isForeign) {}

    /** Must precede the first import. {@code context} reads its files through a {@link ModuleFileSystem}. */
    public void attachContext(Context context) {
        support =
                context.eval(Source.newBuilder("js", TextFiles.readResource("module/console-loader.js"), "<postrider>")
                        .buildLiteral());
        snapshot = new LoadSnapshot(context);
        support.invokeMember(
                "install",
                (ProxyExecutable) arguments -> {
                    ModuleFile file = getFile(Path.of(arguments[0].asString()));
                    loadedModules.put(file.path, new LoadedModule(file, arguments[1], arguments[2]));
                    evaluationIndexes.putIfAbsent(file, evaluationIndexes.size());
                    if (isScript(file, new HashSet<>())) {
                        getSnapshot().endLoading();
                    } else {
                        getSnapshot().beginModule(file, arguments[1], arguments[2]);
                    }
                    return commonJsModules.get(file.path);
                },
                (ProxyExecutable) arguments -> {
                    ModuleFile file = getFile(Path.of(arguments[0].asString()));
                    LoadedScope scope = new LoadedScope(
                            file.isPackage(), arguments[1].asInt(), arguments[2], arguments[3].asBoolean());
                    if (scope.isForeign || scope.isPackage) {
                        getSnapshot().watchVariables(scope.getters, scope.isForeign);
                    }
                    return scopesByPath
                            .computeIfAbsent(file.path, _ -> new ArrayList<>())
                            .add(scope);
                });
    }

    public LoadSnapshot getSnapshot() {
        return Objects.requireNonNull(snapshot);
    }

    /** A module that uses one of {@code names} is never shipped whole. Libraries mention timers without needing them. */
    public void declareScriptGlobals(Set<String> names) {
        names.stream().filter(name -> !name.endsWith("Timeout")).forEach(scriptGlobals::add);
    }

    public boolean isScriptGlobal(String name) {
        return scriptGlobals.contains(name);
    }

    /** Returns the text to evaluate for the script in {@code path}. */
    public String readEntryModule(Path path) {
        ModuleFile file = new ModuleFile(resolveLinks(path), TextFiles.readText(path));
        files.put(file.path, file);
        entryFiles.add(file);
        return adaptEsModule(file);
    }

    /** Returns a console input whose imports are resolved from the working directory, and whose private fields can be compared. */
    public String adaptConsoleInput(String input) {
        String text = input.contains("import") || input.contains("#")
                ? resolveSpecifiers(new ModuleFile(Path.of("console").toAbsolutePath(), input))
                        .getText()
                : input;
        evaluationIndexes.putIfAbsent(text, evaluationIndexes.size());
        return text;
    }

    /** Returns how many modules and console inputs started before {@code source}. */
    public int getEvaluationIndex(Source source) {
        LoadedModule module = findModule(source);
        return evaluationIndexes.getOrDefault(
                module == null ? source.getCharacters().toString() : module.file, 0);
    }

    /** Returns the module that {@code source} belongs to, or null for a console input or a CommonJS module. */
    public @Nullable LoadedModule findModule(Source source) {
        return source.getPath() == null ? null : loadedModules.get(resolveLinks(Path.of(source.getPath())));
    }

    /** Returns the modules that a node can evaluate. Those that a script imports are first, then importers before imports. */
    public List<LoadedModule> listShippableModules() {
        Set<ModuleFile> scripts = List.copyOf(files.values()).stream()
                .filter(file -> isScript(file, new HashSet<>()))
                .collect(Collectors.toSet());
        Set<ModuleFile> imported = scripts.stream()
                .flatMap(file -> listDependencies(file).stream())
                .collect(Collectors.toSet());
        return loadedModules.sequencedValues().reversed().stream()
                .filter(module -> !scripts.contains(module.file))
                .sorted(Comparator.comparing(module -> !imported.contains(module.file)))
                .toList();
    }

    public List<LoadedScope> listLoadedScopes(Path realPath) {
        return scopesByPath.getOrDefault(realPath, List.of());
    }

    /** Returns the {@code file:line} of each {@code throw} statement in the user's files whose operand matches. */
    public List<String> listThrowLocations(Predicate<ParseTree> isMatch) {
        return loadedModules.values().stream()
                .map(module -> module.file)
                .filter(file -> !file.isPackage())
                .flatMap(file -> file.getSource().scopes().throwStatements.stream()
                        .filter(statement -> isMatch.test(statement.value))
                        .map(statement -> file.getDisplayName() + ":" + (statement.location.start.line + 1)))
                .toList();
    }

    /** Removes the registration from a syntax error's quotation of a first line, and from its caret line. */
    public static String removeRegistration(String message) {
        return QUOTED_REGISTRATION
                .matcher(message)
                .replaceFirst(match -> "$2"
                        + " "
                                .repeat(Math.max(
                                        0,
                                        match.group(3).length() - match.group(1).length())));
    }

    /** Returns the text to evaluate for an imported file. */
    String readImportedModule(Path path) {
        ModuleFile file = getFile(resolveLinks(path));
        return switch (file.format) {
            case JSON -> file.text;
            case ES -> adaptEsModule(file);
            case COMMON_JS -> {
                StringBuilder facade = new StringBuilder(formatRegistration(file, "const {exports}=", List.of()));
                List<String> names = listCommonJsExports(file);
                for (int index = 0; index < names.size(); index++) {
                    String name = SourceEditor.quoteString(names.get(index));
                    facade.append("const v%d=exports%s;export{v%1$d as %s};"
                            .formatted(index, index == 0 ? "" : "[" + name + "]", name));
                }
                yield facade.toString();
            }
        };
    }

    ModuleFile getFile(Path realPath) {
        return files.computeIfAbsent(realPath, _ -> new ModuleFile(realPath, TextFiles.readText(realPath)));
    }

    /** Returns the files that {@code file} requires or imports by a declaration. */
    List<ModuleFile> listDependencies(ModuleFile file) {
        return file.dependencies.stream()
                .filter(dependency -> !(dependency.tree() instanceof DynamicImportTree))
                .map(ModuleFile.Dependency::target)
                .filter(Objects::nonNull)
                .map(this::getFile)
                .toList();
    }

    /** Evaluates {@code file} if necessary. The first name is {@code default}. */
    List<String> listCommonJsExports(ModuleFile file) {
        return List.of(getSupport()
                .invokeMember("listExportNames", requireModule(file))
                .as(String[].class));
    }

    private Value requireModule(ModuleFile file) {
        Value cached = commonJsModules.get(file.path);
        if (cached != null) {
            return cached;
        }
        String body = file.format == ModuleFile.Format.JSON
                ? "module.exports=JSON.parse(" + SourceEditor.quoteString(file.text) + ")"
                : file.isParsed() ? LoadScopes.instrumentModule(file, createEditor(file)) : file.text;
        Value factory = getSupport()
                .getContext()
                .eval(Source.newBuilder(
                                "js", "(function(module,exports,require){" + body + "\n})", file.getDisplayName())
                        .buildLiteral());
        Value module = getSupport().invokeMember("createModule");
        commonJsModules.put(file.path, module);
        try {
            getSupport().invokeMember("evaluateModule", factory, module, (ProxyExecutable) arguments -> {
                String specifier = arguments[0].asString();
                Path target = ModuleResolver.findModule(specifier, file.getDirectory(), "require");
                return target == null
                        ? ModuleResolver.describeMissingModule(specifier, file.path)
                        : requireModule(getFile(target));
            });
        } catch (PolyglotException exception) {
            commonJsModules.remove(file.path);
            throw exception;
        }
        return module;
    }

    private String adaptEsModule(ModuleFile file) {
        if (!file.isParsed()) {
            return file.text;
        }
        for (ModuleFile.Dependency dependency : file.dependencies) {
            if (dependency.target() == null
                    && file.getSource().tree().sourceElements.contains(dependency.tree())) {
                throw new IllegalArgumentException(
                        ModuleResolver.describeMissingModule(dependency.specifier(), file.path));
            }
        }
        Collection<String> variableNames = file.isPackage()
                ? List.of()
                : file.getSource().scopes().getTopLevel().variables.keySet();
        SourceEditor editor = resolveSpecifiers(file);
        return formatRegistration(file, "", variableNames)
                + (isScript(file, new HashSet<>()) ? editor.getText() : LoadScopes.instrumentModule(file, editor));
    }

    private String formatRegistration(ModuleFile file, String assignment, Collection<String> variableNames) {
        String path = SourceEditor.quoteString(file.path.toString());
        return (entryFiles.contains(file) ? "const __self={};" : "import * as __self from " + path + ";")
                + assignment + "__postriderRegister(" + path + ",__self,"
                + StateTracker.formatObject(variableNames, name -> "()=>" + name) + ");";
    }

    private static SourceEditor createEditor(ModuleFile file) {
        SourceEditor editor = new SourceEditor(file.text);
        if (file.isParsed()) {
            StateTracker.exposePrivateFields(file.getSource(), editor);
        }
        return editor;
    }

    private static SourceEditor resolveSpecifiers(ModuleFile file) {
        SourceEditor editor = createEditor(file);
        for (ModuleFile.Dependency dependency : file.dependencies) {
            Path target = dependency.target();
            if (target != null
                    && !target.equals(
                            file.getDirectory().resolve(dependency.specifier()).normalize())) {
                editor.replaceRange(dependency.literal(), SourceEditor.quoteString(target.toString()));
            }
            if (dependency.tree() instanceof ImportDeclarationTree
                    && String.valueOf(target).endsWith(".json")
                    && !file.text
                            .substring(dependency.literal().end.offset)
                            .stripLeading()
                            .startsWith("with")) {
                editor.insertText(dependency.literal().end.offset, " with {type:'json'}");
            }
        }
        return editor;
    }

    /** An importer of a script is a script. */
    private boolean isScript(ModuleFile file, Set<ModuleFile> visited) {
        return entryFiles.contains(file)
                || (file.isParsed()
                        && !file.isPackage()
                        && visited.add(file)
                        && (usesScriptFeatures(file)
                                || listDependencies(file).stream().anyMatch(target -> isScript(target, visited))));
    }

    private boolean usesScriptFeatures(ModuleFile file) {
        ScopeAnalysis scopes = file.getSource().scopes();
        return scopes.hasTopLevelAwait
                || scopes.listFreeReferences().stream().anyMatch(reference -> scriptGlobals.contains(reference.name()));
    }

    private Value getSupport() {
        return Objects.requireNonNull(support);
    }

    public static Path resolveLinks(Path path) {
        try {
            return path.toRealPath();
        } catch (IOException _) {
            return path.toAbsolutePath(); // A pipe has no real path, and reading reports a missing file.
        }
    }
}
