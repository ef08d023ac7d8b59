package io.postrider.script.definition;

import com.google.javascript.jscomp.parsing.parser.trees.CallExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ClassDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.ExpressionStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.FunctionDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.GetAccessorTree;
import com.google.javascript.jscomp.parsing.parser.trees.MemberExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ObjectLiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParenExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import com.google.javascript.jscomp.parsing.parser.trees.SetAccessorTree;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses the source text of a definition that has a syntax error, a free variable, async code or hidden state. */
public final class DefinitionChecker {
    /** Starts the text of a definition with modules, which was checked when it was built and guards its own state. */
    public static final String BUNDLE_PREFIX = "/* bundle */";

    /** The globals of handlers. None of them holds state, schedules jobs or reaches the host. */
    public static final List<String> GLOBAL_NAMES = List.of("""
            globalThis undefined NaN Infinity Object Function Array String Number Boolean Symbol BigInt Date RegExp \
            Map Set WeakMap WeakSet Iterator Math JSON Reflect Proxy Error AggregateError EvalError RangeError \
            ReferenceError SyntaxError TypeError URIError ArrayBuffer DataView Int8Array Uint8Array Uint8ClampedArray \
            Int16Array Uint16Array Int32Array Uint32Array Float16Array Float32Array Float64Array BigInt64Array \
            BigUint64Array isFinite isNaN parseFloat parseInt decodeURI decodeURIComponent encodeURI \
            encodeURIComponent escape unescape TextEncoder TextDecoder structuredClone""".split(" ", -1));

    /** The built-in methods that do not retain their callback. */
    private static final Pattern CALLBACK_METHOD = Pattern.compile(
            "map|flatMap|from|filter|reduce.*|forEach|sort|toSorted|some|every|find.*|replace.*|groupBy");

    private DefinitionChecker() {}

    /** Removes a byte order mark, carriage returns and a final semicolon, none of which changes the meaning. */
    public static String normalizeText(String text) {
        String stripped = text.replace("\r\n", "\n").stripTrailing();
        return stripped.substring(
                stripped.startsWith("\uFEFF") ? 1 : 0, stripped.length() - (stripped.endsWith(";") ? 1 : 0));
    }

    /** Throws {@link IllegalArgumentException} unless {@code text} is a bundle or a self-contained object expression. */
    public static void checkSource(String text, SourceMap sourceMap) {
        if (text.startsWith(BUNDLE_PREFIX)) {
            return;
        }
        ParsedSource source = ParsedSource.parse("(" + normalizeText(text) + "\n)", sourceMap);
        List<ParseTree> statements = source.tree().sourceElements;
        if (statements.size() != 1
                || !(statements.getFirst() instanceof ExpressionStatementTree statement)
                || !isObjectLiteral(statement.expression)) {
            throw sourceMap.createError(1, "the source text must be one object expression");
        }
        checkSynchronous(source, sourceMap);
        for (Reference reference : source.scopes().listFreeReferences()) {
            if (!GLOBAL_NAMES.contains(reference.name())) {
                throw sourceMap.createError(
                        reference.getLine(),
                        describeFreeVariable(
                                reference.name(),
                                "pass it in params, or make it a member of the definition and use this."
                                        + reference.name()));
            }
        }
        checkLoadTimeState(source, sourceMap);
    }

    public static void checkSynchronous(ParsedSource source, SourceMap sourceMap) {
        for (Scope scope : source.scopes().scopes) {
            if (scope.tree instanceof FunctionDeclarationTree function && function.isAsync) {
                String subject = function.name == null ? "a function" : "function '" + function.name + "'";
                throw createError(sourceMap, function, subject + " is async; definitions must be synchronous");
            }
        }
        if (!source.scopes().dynamicImports.isEmpty()) {
            throw createError(
                    sourceMap,
                    source.scopes().dynamicImports.getFirst(),
                    "'import' is not available in a definition; use an import declaration in the script");
        }
    }

    /** Returns the refusal of {@code name}. {@code defaultAdvice} applies unless it is a well-known global. */
    public static String describeFreeVariable(String name, String defaultAdvice) {
        if (name.equals("this")) {
            return "'this' is the definition only in a method; an arrow function does not bind it";
        }
        String advice = switch (name) {
            case "console" -> "use ctx.log";
            case "setTimeout", "setInterval", "sleep" -> "use ctx.setTimer";
            case "clearTimeout", "clearInterval" -> "use ctx.cancelTimer";
            case "sendMessage" -> "use ctx.send";
            case "createMailbox", "deleteMailbox", "moveMailbox", "attachGroup", "detachGroup" -> "use ctx." + name;
            case "ctx" -> "declare it as the handler's last parameter";
            case "performance" -> "use ctx.nowMs or Date.now()";
            case "Intl" -> "handlers have no locale data; use toFixed or toISOString, or format the value in a script";
            case "Promise", "queueMicrotask" -> "handlers are synchronous";
            case "require" -> "use an import declaration in the script";
            case "eval",
                    "fetch",
                    "process",
                    "Buffer",
                    "crypto",
                    "URL",
                    "atob",
                    "btoa",
                    "WeakRef",
                    "WebAssembly",
                    "Atomics",
                    "SharedArrayBuffer",
                    "FinalizationRegistry",
                    "Temporal" -> "this global is not available in handlers";
            default -> defaultAdvice;
        };
        return "free variable '" + name + "'; " + advice;
    }

    /** Freezing the definition does not reach private fields, or the variables of a function that ran while it loaded. */
    private static void checkLoadTimeState(ParsedSource source, SourceMap sourceMap) {
        Set<ParseTree> members = Collections.newSetFromMap(new IdentityHashMap<>());
        collectMemberFunctions(source.tree(), source, members);
        Set<ParseTree> callbacks = Collections.newSetFromMap(new IdentityHashMap<>());
        for (ParseTree tree : source.scopes().calls) {
            if (tree instanceof CallExpressionTree call
                    && call.operand instanceof MemberExpressionTree method
                    && CALLBACK_METHOD.matcher(method.memberName.toString()).matches()) {
                callbacks.addAll(call.arguments.arguments);
            }
        }
        for (Scope scope : source.scopes().scopes) {
            if (scope.tree instanceof ClassDeclarationTree && !isInside(scope, members)) {
                throw createStateError(sourceMap, scope, "a class");
            }
        }
        for (Reference reference : source.scopes().references) {
            Scope.Variable variable = reference.findVariable();
            if (variable != null && variable.isCaptured && !isInside(variable.scope, members)) {
                for (Scope scope = reference.scope(); scope != null && scope != variable.scope; scope = scope.parent) {
                    if (scope.function == scope && !callbacks.contains(scope.tree)) {
                        throw createStateError(sourceMap, scope, "a closure");
                    }
                }
            }
        }
    }

    /** Collects the functions that loading stores without calling them. */
    private static void collectMemberFunctions(ParseTree tree, ParsedSource source, Set<ParseTree> members) {
        switch (tree) {
            case FunctionDeclarationTree _, GetAccessorTree _, SetAccessorTree _ -> members.add(tree);
            case CallExpressionTree call
            when !source.getText(call.operand.location).matches("Object\\.(values|freeze|assign)") -> {}
            default -> ParsedSource.listChildren(tree).forEach(child -> collectMemberFunctions(child, source, members));
        }
    }

    private static boolean isInside(@Nullable Scope scope, Set<ParseTree> functions) {
        return scope != null && (functions.contains(scope.tree) || isInside(scope.parent, functions));
    }

    private static IllegalArgumentException createStateError(SourceMap sourceMap, Scope scope, String description) {
        return createError(
                sourceMap,
                scope.tree,
                "a member is " + description
                        + ", which can hold state outside the briefcase; import it from a module in a script");
    }

    private static IllegalArgumentException createError(SourceMap sourceMap, ParseTree tree, String problem) {
        return sourceMap.createError(tree.location.start.line + 1, problem);
    }

    private static boolean isObjectLiteral(ParseTree tree) {
        return tree instanceof ParenExpressionTree parentheses
                ? isObjectLiteral(parentheses.expression)
                : tree instanceof ObjectLiteralExpressionTree;
    }
}
