package io.postrider.script.js;

import com.oracle.js.parser.ErrorManager;
import com.oracle.js.parser.Parser;
import com.oracle.js.parser.ParserException;
import com.oracle.js.parser.ScriptEnvironment;
import com.oracle.js.parser.Source;
import com.oracle.js.parser.ir.CallNode;
import com.oracle.js.parser.ir.ClassElement;
import com.oracle.js.parser.ir.ExpressionStatement;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.LexicalContext;
import com.oracle.js.parser.ir.Node;
import com.oracle.js.parser.ir.ObjectNode;
import com.oracle.js.parser.ir.PropertyNode;
import com.oracle.js.parser.ir.Scope;
import com.oracle.js.parser.ir.Statement;
import com.oracle.js.parser.ir.visitor.NodeVisitor;
import com.oracle.truffle.js.runtime.JSConfig;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** Refuses definitions with syntax errors, free variables or asynchronous code. */
final class SyntaxChecker extends NodeVisitor<LexicalContext> {
    /** The globals of the sandbox. None of them holds state, schedules jobs or reaches the host. */
    static final List<String> GLOBAL_NAMES = List.of("""
            globalThis undefined NaN Infinity Object Function Array String Number Boolean Symbol BigInt Date RegExp \
            Map Set WeakMap WeakSet Iterator Math JSON Reflect Proxy Error AggregateError EvalError RangeError \
            ReferenceError SyntaxError TypeError URIError ArrayBuffer DataView Int8Array Uint8Array Uint8ClampedArray \
            Int16Array Uint16Array Int32Array Uint32Array Float16Array Float32Array Float64Array BigInt64Array \
            BigUint64Array isFinite isNaN parseFloat parseInt decodeURI decodeURIComponent encodeURI \
            encodeURIComponent TextEncoder TextDecoder""".split(" ", -1));

    private final Source source;
    private final SourceMap sourceMap;

    private SyntaxChecker(Source source, SourceMap sourceMap) {
        super(new LexicalContext());
        this.source = source;
        this.sourceMap = sourceMap;
    }

    /** Throws {@link IllegalArgumentException} unless {@code program} is one self-contained object expression. */
    static FunctionNode checkProgram(String program, SourceMap sourceMap) {
        FunctionNode root;
        try {
            root = parseProgram(program);
        } catch (ParserException exception) {
            throw sourceMap.createError(
                    exception.getLineNumber(),
                    "SyntaxError: "
                            + exception.getRawMessage().lines().findFirst().orElse(""));
        }
        List<Statement> statements = root.getBody().getStatements();
        // The first statement is the "use strict" directive.
        if (statements.size() != 2
                || !(statements.getLast() instanceof ExpressionStatement statement)
                || !(statement.getExpression() instanceof ObjectNode)) {
            throw sourceMap.createError(1, "the source text must be one object expression");
        }
        root.accept(new SyntaxChecker(root.getSource(), sourceMap));
        return root;
    }

    static boolean isExpression(String text) {
        try {
            parseProgram("(" + text + "\n)");
            return true;
        } catch (ParserException exception) {
            return false;
        }
    }

    private static FunctionNode parseProgram(String program) {
        ScriptEnvironment environment = ScriptEnvironment.builder()
                .ecmaScriptVersion(JSConfig.LatestECMAScriptVersion)
                .syntaxExtensions(false)
                .allowBigInt(true)
                .classFields(true)
                .privateFieldsIn(true)
                .build();
        return new Parser(environment, Source.sourceFor("definition", program), new ErrorManager.ThrowErrorManager())
                .parse();
    }

    @Override
    public boolean enterFunctionNode(FunctionNode function) {
        if (function.isAsync()) {
            throw createError(
                    function, "function '" + function.getName() + "' is async; definitions must be synchronous");
        }
        return true;
    }

    @Override
    public boolean enterCallNode(CallNode call) {
        if (call.isImport()) {
            throw createError(call, "'import' is not available in a definition");
        }
        return true;
    }

    @Override
    public boolean enterPropertyNode(PropertyNode property) {
        Node key = property.isComputed() ? property.getKey() : null;
        for (Node child : Arrays.asList(key, property.getValue(), property.getGetter(), property.getSetter())) {
            if (child != null) {
                child.accept(this);
            }
        }
        return false;
    }

    @Override
    public boolean enterClassElement(ClassElement element) {
        return enterPropertyNode(element);
    }

    @Override
    public boolean enterIdentNode(IdentNode identifier) {
        String name = identifier.getName();
        if (identifier.isThis()) {
            if (lc.getCurrentNonArrowFunction().isProgram()) {
                throw createError(
                        identifier, "'this' is the definition only in a method; an arrow function does not bind it");
            }
        } else if (!identifier.isSuper()
                && !identifier.isMetaProperty()
                && !identifier.isInternal()
                && !identifier.isPrivate()
                && !isDeclared(name)) {
            String advice = switch (name) {
                case "console" -> "use ctx.log";
                case "setTimeout", "setInterval", "sleep" -> "use ctx.setTimer";
                case "sendMessage" -> "use ctx.send";
                case "createMailbox", "deleteMailbox", "moveMailbox", "attachGroup", "detachGroup" -> "use ctx." + name;
                case "ctx" -> "declare it as the handler's last parameter";
                default -> "pass it in params, or make it a member of the definition and use this." + name;
            };
            throw createError(identifier, "free variable '" + name + "'; " + advice);
        }
        return false;
    }

    private boolean isDeclared(String name) {
        for (Scope scope = lc.getCurrentScope(); scope != null; scope = scope.getParent()) {
            if (scope.hasSymbol(name)) {
                return true;
            }
        }
        for (Iterator<FunctionNode> functions = lc.getFunctions(); functions.hasNext(); ) {
            FunctionNode function = functions.next();
            if (name.equals("arguments")
                    ? !function.isArrow() && !function.isProgram()
                    : function.isNamedFunctionExpression()
                            && !function.isMethod()
                            && function.getName().equals(name)) {
                return true;
            }
        }
        return GLOBAL_NAMES.contains(name) || name.equals(CatchSafepoints.GLOBAL_NAME);
    }

    private IllegalArgumentException createError(Node node, String problem) {
        return sourceMap.createError(source.getLine(node.getStart()), problem);
    }
}
