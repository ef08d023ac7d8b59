package io.postrider.cli.definition;

import com.google.javascript.jscomp.parsing.parser.trees.CallExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ClassDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.FunctionDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.LiteralExpressionTree;
import io.postrider.cli.module.LoadedModule;
import io.postrider.cli.module.ModuleLoader;
import io.postrider.cli.module.SourceEditor;
import io.postrider.script.definition.ContextCalls;
import io.postrider.script.definition.DefinitionChecker;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.Reference;
import io.postrider.script.definition.Scope;
import io.postrider.script.definition.SourceMap;
import io.postrider.script.worker.RecentCache;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.PolyglotException;
import org.graalvm.polyglot.Source;
import org.graalvm.polyglot.SourceSection;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** Finds the source text of a live function or class, and the values of the variables that it uses. */
final class FunctionReader {
    private final Context context;
    private final Inspector inspector;
    private final ModuleLoader loader;
    private final RecentCache<Source, NavigableMap<Integer, Reference>> referencesBySource = new RecentCache<>(32);

    /**
     * The code of a function.
     *
     * @param source the text in parentheses, and for a method also in braces
     * @param captures the value of each reference to a variable of the script
     */
    record FunctionCode(ParsedSource source, boolean isMethod, String file, int line, Map<Reference, Value> captures) {
        boolean isAnonymous() {
            return switch (source.scopes().scopes.get(1).tree) {
                case FunctionDeclarationTree function -> !isMethod && function.name == null;
                case ClassDeclarationTree declaration -> declaration.name == null;
                default -> false;
            };
        }

        String getText(SourceEditor editor) {
            int bracketCount = isMethod ? 2 : 1;
            return editor.getText(bracketCount, source.text().length() - bracketCount);
        }
    }

    FunctionReader(Context context, Inspector inspector, ModuleLoader loader) {
        this.context = context;
        this.inspector = inspector;
        this.loader = loader;
    }

    boolean isClass(Value value) {
        return value.canExecute() && inspector.getText("getSourceText", value).matches("(?s)class[\\s{].*");
    }

    /** Returns a number that sorts top-level declarations in the order of their evaluation. */
    long getSourceOrder(Value function) {
        SourceSection section = function.getSourceLocation();
        return ((long) loader.getEvaluationIndex(section.getSource()) << Integer.SIZE) + section.getCharIndex();
    }

    boolean hasSource(Value function) {
        return function.canExecute()
                && function.getSourceLocation() != null
                && !inspector.getText("getSourceText", function).endsWith("[native code] }");
    }

    boolean isPackageFunction(Value value) {
        return hasSource(value) && getPath(value).toString().contains("/node_modules/");
    }

    /** The source of a CommonJS module has only a name. */
    Path getPath(Value function) {
        Source source = function.getSourceLocation().getSource();
        return ModuleLoader.resolveLinks(Path.of(Objects.requireNonNullElse(source.getPath(), source.getName())));
    }

    /** Returns the references of {@code function} to the variables that its file declares outside it. */
    List<Reference> listCaptures(Value function) {
        SourceSection section = function.getSourceLocation();
        int start = section.getCharIndex();
        int end = section.getCharEndIndex();
        return referencesBySource
                .get(section.getSource(), () -> indexReferences(section.getSource()))
                .subMap(start, end)
                .values()
                .stream()
                .filter(reference -> {
                    Scope.Variable variable = reference.findVariable();
                    return variable != null
                            && !List.of("this", "arguments").contains(variable.name)
                            && variable.offsets.stream().noneMatch(offset -> offset >= start && offset < end);
                })
                .toList();
    }

    /** Returns the id with which {@code scope}, in the file of {@code function}, reports itself, or -1 if it does not. */
    int findScopeId(Value function, Scope scope) {
        Source source = function.getSourceLocation().getSource();
        return referencesBySource
                .get(source, () -> indexReferences(source))
                .subMap(scope.tree.location.start.offset, scope.tree.location.end.offset)
                .values()
                .stream()
                .filter(reference ->
                        reference.name().equals("__postriderTrack") && reference.scope().function == scope.function)
                .map(reference -> ((CallExpressionTree) reference.parent()).arguments.arguments.get(1))
                .mapToInt(id -> Integer.parseInt(((LiteralExpressionTree) id).literalToken.toString()))
                .findFirst()
                .orElse(-1);
    }

    /** Throws {@link IllegalArgumentException} if the function is async or uses a variable that cannot be shipped. */
    FunctionCode readFunction(String subject, Value function) {
        SourceSection section = function.getSourceLocation();
        Source file = section.getSource();
        String text = inspector.getText("getSourceText", function);
        // The location of a class is that of its constructor.
        int start = Math.max(0, file.getCharacters().toString().lastIndexOf(text, section.getCharIndex()));
        int line = file.getLineNumber(start);
        SourceMap sourceMap = new SourceMap(subject, SourceMap.formatEntry(1, line, file.getName()));
        ParsedSource source;
        boolean isMethod = false;
        try {
            source = ParsedSource.parse("(" + text + ")", sourceMap);
        } catch (IllegalArgumentException _) {
            source = ParsedSource.parse("({" + text + "})", sourceMap);
            isMethod = true;
        }
        DefinitionChecker.checkSynchronous(source, sourceMap);
        ContextCalls.checkArguments(
                source,
                sourceMap,
                inspector.getValue("getProperty", function, "name").toString());
        Map<Reference, Value> captures = new LinkedHashMap<>();
        for (Reference reference : source.scopes().listFreeReferences()) {
            try {
                Value value = readVariable(
                        file, start + reference.range().start.offset - (isMethod ? 2 : 1), reference.name());
                if (value != null) {
                    captures.put(reference, value);
                }
            } catch (IllegalArgumentException exception) {
                throw sourceMap.createError(reference.getLine(), String.valueOf(exception.getMessage()));
            }
        }
        return new FunctionCode(source, isMethod, file.getName(), line, captures);
    }

    /** Returns null for a global of handlers. */
    private @Nullable Value readVariable(Source file, int offset, String name) {
        Reference reference =
                referencesBySource.get(file, () -> indexReferences(file)).get(offset);
        Scope.Variable variable = reference == null ? null : reference.findVariable();
        boolean isConsoleInput = file.getName().equals(ModuleLoader.CONSOLE_SOURCE_NAME);
        boolean isGlobal = DefinitionChecker.GLOBAL_NAMES.contains(name);
        if (variable == null && isGlobal && !(isConsoleInput && isRedefinedGlobal(name))) {
            return null;
        }
        LoadedModule module = loader.findModule(file);
        Value value = null;
        if (module != null && variable != null && variable.scope.isTopLevel()) {
            value = module.findVariable(name);
        } else if (isConsoleInput
                && reference != null
                && (variable == null || variable.scope.isTopLevel())
                && !name.equals("this")) {
            value = isGlobal ? evaluateInConsole(name) : findConsoleVariable(name);
        }
        if (value == null) {
            String advice = "declare it with const at the top level before the definition, or pass it in params";
            throw new IllegalArgumentException(
                    variable == null || name.equals("this")
                            ? DefinitionChecker.describeFreeVariable(
                                    name,
                                    loader.isScriptGlobal(name)
                                            ? "handlers cannot use it; keep its result in a top-level const"
                                            : advice)
                            : "free variable '" + name + "'; " + advice);
        }
        boolean isMutable =
                variable != null ? variable.kind == Scope.Kind.MUTABLE : evaluateInConsole(name + "=" + name) != null;
        if (isMutable && !List.of("function", "namespace").contains(inspector.getType(value))) {
            throw new IllegalArgumentException("free variable '" + name
                    + "' is not a const; declare it with const, pass it in params, or keep it in the briefcase");
        }
        return value;
    }

    /** Returns whether a console input has declared or assigned a variable with the name of a built-in global. */
    private boolean isRedefinedGlobal(String name) {
        Value globals = context.eval("js", "this");
        Value isProperty = evaluateInConsole("Object.is(" + name + ",this." + name + ")");
        return isUserFunction(inspector.getValue("getProperty", globals, name))
                || (isProperty != null && !isProperty.asBoolean());
    }

    boolean isUserFunction(Value value) {
        return hasSource(value)
                && !value.getSourceLocation().getSource().getName().equals(SourceMap.RUNTIME_FILE);
    }

    /** Returns a variable that an earlier input declared. The built-in globals are properties that can be deleted. */
    private @Nullable Value findConsoleVariable(String name) {
        Value isBuiltIn =
                evaluateInConsole("Object.getOwnPropertyDescriptor(globalThis,'" + name + "')?.configurable===true");
        return isBuiltIn == null || isBuiltIn.asBoolean() ? null : evaluateInConsole(name);
    }

    private @Nullable Value evaluateInConsole(String expression) {
        try {
            return context.eval("js", expression);
        } catch (PolyglotException _) {
            return null;
        }
    }

    private static NavigableMap<Integer, Reference> indexReferences(Source file) {
        try {
            return ParsedSource.parse(file.getCharacters().toString(), new SourceMap(file.getName(), ""))
                    .scopes()
                    .references
                    .stream()
                    .collect(Collectors.toMap(
                            reference -> reference.range().start.offset,
                            reference -> reference,
                            (first, _) -> first,
                            TreeMap::new));
        } catch (IllegalArgumentException _) {
            // A script may have syntax that the parser lacks. Its self-contained functions can still be shipped.
            return new TreeMap<>();
        }
    }
}
