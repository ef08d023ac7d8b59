package io.postrider.cli.module;

import com.google.javascript.jscomp.parsing.parser.trees.BlockTree;
import com.google.javascript.jscomp.parsing.parser.trees.CallExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ClassDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.ExpressionStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.FunctionDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.GetAccessorTree;
import com.google.javascript.jscomp.parsing.parser.trees.IdentifierExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.LiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParenExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import com.google.javascript.jscomp.parsing.parser.trees.PropertyNameAssignmentTree;
import com.google.javascript.jscomp.parsing.parser.trees.ReturnStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.VariableDeclarationTree;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes a module in the console report the captured variables of the scopes that it creates while it loads: its top level, and the
 * functions that this calls or passes to a call. Its factories also report while other modules load. So do all other scopes of a package, and
 * the blocks outside functions. The other functions of the user's modules keep their text, which a definition may ship.
 */
final class LoadScopes {
    private static final int MAX_CALL_DEPTH = 3;

    private final ParsedSource source;
    private final SourceEditor editor;
    private final String path;
    private final Map<String, List<ParseTree>> functionsByName = new HashMap<>();
    private final Set<ParseTree> loadFunctions = new HashSet<>();

    private LoadScopes(ModuleFile file, SourceEditor editor) {
        source = file.getSource();
        this.editor = editor;
        path = SourceEditor.quoteString(file.path.toString());
    }

    /** Returns the text of {@code file} with the edits of {@code editor} and those that report its scopes. */
    static String instrumentModule(ModuleFile file, SourceEditor editor) {
        LoadScopes scopes = new LoadScopes(file, editor);
        scopes.collectFunctions(scopes.source.tree(), 0);
        for (Scope scope : scopes.source.scopes().scopes) {
            if (scopes.loadFunctions.contains(scope.tree) || isFactory(file, scope)) {
                scopes.instrumentFunction(scope, scopes.formatReport(scope));
            } else if (file.isPackage() && scope.tree instanceof FunctionDeclarationTree) {
                // Its copies cannot be identified, so it counts as foreign.
                scopes.instrumentFunction(scope, scopes.formatReport(scope, "true"));
            } else if ((file.isPackage() || scope.function.isTopLevel())
                    && !scope.isTopLevel()
                    && !(scope.tree instanceof ClassDeclarationTree)) {
                StateTracker.insertExpression(scopes.source, editor, scope, scopes.formatReport(scope, "true"));
            }
        }
        return editor.getText() + "\n;"
                + scopes.formatReport(scopes.source.scopes().getTopLevel()) + ";var __isLoaded=true";
    }

    /** Returns whether {@code scope} is a top-level function whose result may hold a setting in its variables. */
    private static boolean isFactory(ModuleFile file, Scope scope) {
        if (!(scope.tree instanceof FunctionDeclarationTree function)
                || !Objects.requireNonNull(scope.parent).isTopLevel()
                || function.kind == FunctionDeclarationTree.Kind.MEMBER
                || scope.variables.values().stream().noneMatch(variable -> variable.isCaptured)) {
            return false;
        }
        List<ParseTree> statements = ParsedSource.listChildren(function.functionBody);
        Stream<ParseTree> results = function.functionBody instanceof BlockTree
                ? statements.stream().filter(ReturnStatementTree.class::isInstance)
                : Stream.of(function.functionBody);
        return results.anyMatch(result -> holdsFunction(file.getSource(), result, scope, new HashSet<>()))
                && scope.variables.values().stream()
                        .anyMatch(variable -> file.getWrittenVariables().contains(variable));
    }

    /** Returns whether the value of {@code tree} holds a function that {@code scope} creates. A callback does not count. */
    private static boolean holdsFunction(ParsedSource source, ParseTree tree, Scope scope, Set<String> visitedNames) {
        Stream<ParseTree> parts = switch (tree) {
            case CallExpressionTree call ->
                source.getText(call.operand.location).matches("Object\\.(assign|freeze|seal)")
                        ? call.arguments.arguments.stream()
                        : Stream.empty();
            case IdentifierExpressionTree name ->
                listDeclarations(scope, name.identifierToken.toString(), visitedNames);
            case PropertyNameAssignmentTree property
            when property.value == null -> listDeclarations(scope, property.name.toString(), visitedNames);
            default -> ParsedSource.listChildren(tree).stream();
        };
        return tree instanceof FunctionDeclarationTree
                || tree instanceof GetAccessorTree
                || parts.anyMatch(part -> holdsFunction(source, part, scope, visitedNames));
    }

    /** Returns the declarations of {@code name} directly in the body of the function {@code scope}, unless it was visited. */
    private static Stream<ParseTree> listDeclarations(Scope scope, String name, Set<String> visitedNames) {
        Scope.Variable variable = visitedNames.add(name) ? scope.variables.get(name) : null;
        return variable == null
                ? Stream.empty()
                : ParsedSource.listChildren(((FunctionDeclarationTree) scope.tree).functionBody).stream()
                        .filter(statement -> variable.offsets.stream()
                                .anyMatch(offset -> offset >= statement.location.start.offset
                                        && offset < statement.location.end.offset));
    }

    static int getScopeId(Scope scope) {
        return scope.isTopLevel() ? 0 : scope.tree.location.start.offset + 1;
    }

    private void collectFunctions(ParseTree body, int depth) {
        List<ParseTree> trees = new ArrayList<>(List.of(body));
        List<ParseTree> callees = new ArrayList<>();
        for (int index = 0; index < trees.size(); index++) {
            ParseTree tree = trees.get(index);
            if (tree instanceof FunctionDeclarationTree function) {
                if (function.kind == FunctionDeclarationTree.Kind.DECLARATION && function.name != null) {
                    addFunction(function.name.toString(), function);
                }
                continue;
            }
            if (tree instanceof VariableDeclarationTree declaration
                    && declaration.initializer instanceof FunctionDeclarationTree) {
                addFunction(source.getText(declaration.lvalue.location), declaration.initializer);
            } else if (tree instanceof CallExpressionTree call) {
                callees.add(call.operand);
                call.arguments.arguments.stream()
                        .filter(argument -> !(argument instanceof IdentifierExpressionTree))
                        .forEach(callees::add);
            }
            trees.addAll(ParsedSource.listChildren(tree));
        }
        callees.forEach(callee -> addCallee(callee, depth));
    }

    private void addFunction(String name, ParseTree function) {
        functionsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(function);
    }

    private void addCallee(ParseTree callee, int depth) {
        switch (callee) {
            case ParenExpressionTree parentheses -> addCallee(parentheses.expression, depth);
            case IdentifierExpressionTree identifier ->
                List.copyOf(functionsByName.getOrDefault(identifier.identifierToken.toString(), List.of()))
                        .forEach(function -> addCallee(function, depth));
            case FunctionDeclarationTree function -> {
                if (loadFunctions.add(function) && depth < MAX_CALL_DEPTH) {
                    collectFunctions(function.functionBody, depth + 1);
                }
            }
            default -> {}
        }
    }

    private String formatReport(Scope scope) {
        return formatReport(scope, "!!__isLoaded");
    }

    /** Returns an empty string if {@code scope} has no captured variable. */
    private String formatReport(Scope scope, String isForeignExpression) {
        List<String> names = scope.variables.values().stream()
                .filter(variable ->
                        variable.isCaptured && !List.of("this", "arguments").contains(variable.name))
                .map(variable -> variable.name)
                .toList();
        return names.isEmpty()
                ? ""
                : "__isLoaded&&!__postriderLoad.isLoading||__postriderTrack(" + path + ","
                        + getScopeId(scope) + ","
                        + StateTracker.formatObject(names, name -> "()=>" + name) + "," + isForeignExpression + ")";
    }

    private void instrumentFunction(Scope scope, String report) {
        if (report.isEmpty()) {
            return;
        }
        ParseTree body = ((FunctionDeclarationTree) scope.tree).functionBody;
        if (body instanceof BlockTree block) {
            // A directive must stay first.
            block.statements.stream()
                    .filter(statement -> !(statement instanceof ExpressionStatementTree directive
                            && directive.expression instanceof LiteralExpressionTree))
                    .limit(1)
                    .forEach(first -> editor.insertText(ParsedSource.getStartOffset(first), ";" + report + ";"));
        } else {
            editor.wrapRange(ParsedSource.getStartOffset(body), body.location.end.offset, "(" + report + ",", ")");
        }
    }
}
