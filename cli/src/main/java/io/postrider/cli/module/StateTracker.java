package io.postrider.cli.module;

import com.google.javascript.jscomp.parsing.parser.trees.ArgumentListTree;
import com.google.javascript.jscomp.parsing.parser.trees.BlockTree;
import com.google.javascript.jscomp.parsing.parser.trees.CallExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.CaseClauseTree;
import com.google.javascript.jscomp.parsing.parser.trees.ClassDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.DynamicImportTree;
import com.google.javascript.jscomp.parsing.parser.trees.FieldDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.ForAwaitOfStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.ForInStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.ForOfStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.ForStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.FunctionDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.MemberExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.NewExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import com.google.javascript.jscomp.parsing.parser.trees.SwitchStatementTree;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.Scope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Makes code report, while it loads, the state that no property leads to: captured variables, private fields, and the
 * arguments of {@code bind} and {@code Proxy}. {@code state-guard.js} protects that state.
 */
public final class StateTracker {
    private final ParsedSource source;
    private final SourceEditor editor;

    private StateTracker(ParsedSource source, SourceEditor editor) {
        this.source = source;
        this.editor = editor;
    }

    /** Edits all of {@code source} except its top-level scope. */
    public static void instrumentSource(ParsedSource source, SourceEditor editor) {
        StateTracker tracker = new StateTracker(source, editor);
        source.scopes().calls.forEach(tracker::instrumentCall);
        source.scopes().scopes.stream().skip(1).forEach(tracker::instrumentScope);
        for (DynamicImportTree call : source.scopes().dynamicImports) {
            int start = call.location.start.offset;
            editor.replaceRange(start, start + "import".length(), "__pr.refuseAsync");
        }
    }

    /** Gives classes the method with which {@code inspection.js} compares the script's private fields with the shipped ones. */
    static void exposePrivateFields(ParsedSource source, SourceEditor editor) {
        for (Scope scope : source.scopes().scopes) {
            if (!(scope.tree instanceof ClassDeclarationTree declaration)) {
                continue;
            }
            for (boolean isStatic : List.of(false, true)) {
                List<String> fields = listPrivateFields(declaration, isStatic);
                if (!fields.isEmpty()) {
                    // A subclass inherits the private fields of instances, but no static one.
                    String prefix = isStatic
                            ? ";static __readPrivate(){return{"
                            : ";__readPrivate(){return{base:super.__readPrivate?.(),";
                    editor.insertText(
                            declaration.location.end.offset - 1,
                            prefix + "..." + formatObject(fields, name -> name) + "}}");
                }
            }
        }
    }

    /** Returns an expression that reports the captured ones of {@code variables}, or an empty string. */
    static String formatTracking(Collection<Scope.Variable> variables) {
        return formatTracking(
                variables.stream()
                        .filter(variable -> variable.isCaptured)
                        .map(variable -> variable.name)
                        .toList(),
                variables.stream()
                        .filter(variable -> variable.isState)
                        .map(variable -> variable.name)
                        .toList());
    }

    /** Returns an object literal that has a property for each of {@code names}. */
    static String formatObject(Collection<String> names, UnaryOperator<String> formatValue) {
        return names.stream()
                .map(name -> SourceEditor.quoteString(name) + ":" + formatValue.apply(name))
                .collect(Collectors.joining(",", "{", "}"));
    }

    private static String formatTracking(List<String> names, List<String> assignedNames) {
        String setters =
                assignedNames.isEmpty() ? "" : "," + formatObject(assignedNames, name -> "__v=>" + name + "=__v");
        return names.isEmpty()
                ? ""
                : "__pr.isLoading&&__pr.track(" + formatObject(names, name -> "()=>" + name) + setters + ")";
    }

    private void instrumentScope(Scope scope) {
        if (scope.tree instanceof ClassDeclarationTree declaration) {
            instrumentClass(declaration);
            return;
        }
        String expression = scope.tree instanceof FunctionDeclarationTree function && function.isAsync
                ? "__pr.refuseAsync()"
                : formatTracking(scope.variables.values());
        insertExpression(source, editor, scope, expression);
    }

    /** Makes {@code scope}, which is no class, evaluate {@code expression} when it is entered, unless that is empty. */
    static void insertExpression(ParsedSource source, SourceEditor editor, Scope scope, String expression) {
        if (expression.isEmpty()) {
            return;
        }
        ParseTree body = scope.tree instanceof BlockTree
                ? scope.tree
                : ParsedSource.listChildren(scope.tree).getLast();
        int start = ParsedSource.getStartOffset(body);
        switch (scope.tree) {
            case SwitchStatementTree statement -> {
                for (ParseTree clause : statement.caseClauses) {
                    ParsedSource.listChildren(clause).stream()
                            .skip(clause instanceof CaseClauseTree ? 1 : 0)
                            .limit(1)
                            .forEach(first -> editor.insertText(ParsedSource.getStartOffset(first), expression + ";"));
                }
            }
            case ForStatementTree _, ForInStatementTree _, ForOfStatementTree _, ForAwaitOfStatementTree _ ->
                editor.wrapRange(start, body.location.end.offset, "{" + expression + ";", "}");
            default -> {
                if (body instanceof BlockTree) {
                    editor.insertText(source.text().indexOf('{', start) + 1, expression + ";");
                } else {
                    editor.wrapRange(start, body.location.end.offset, "(" + expression + ",", ")");
                }
            }
        }
    }

    private static List<String> listPrivateFields(ClassDeclarationTree declaration, boolean isStatic) {
        List<String> fields = new ArrayList<>();
        for (ParseTree element : declaration.elements) {
            if (element instanceof FieldDeclarationTree field
                    && field.isStatic == isStatic
                    && field.name.toString().startsWith("#")) {
                fields.add("this." + field.name);
            }
        }
        return fields;
    }

    private void instrumentClass(ClassDeclarationTree declaration) {
        for (boolean isStatic : List.of(false, true)) {
            List<String> fields = listPrivateFields(declaration, isStatic);
            if (!fields.isEmpty()) {
                String tracking = formatTracking(fields, fields);
                editor.insertText(
                        declaration.location.end.offset - 1,
                        isStatic ? ";static{" + tracking + "}" : ";#__pr=" + tracking);
            }
        }
        // A briefcase refuses such an instance, because only the constructor can give it private members.
        if (declaration.elements.stream()
                .anyMatch(element -> source.getText(element.location).matches("(?s)(get|set|async|\\*|\\s)*#.*"))) {
            editor.insertText(declaration.location.end.offset - 1, ";[__pr.privateKey](){}");
        }
    }

    private boolean retainsArguments(MemberExpressionTree method) {
        return switch (method.memberName.toString()) {
            case "bind" -> true;
            case "revocable" -> source.getText(method.operand.location).equals("Proxy");
            case "call", "apply" -> method.operand instanceof MemberExpressionTree target && retainsArguments(target);
            default -> false;
        };
    }

    private void instrumentCall(ParseTree tree) {
        ArgumentListTree arguments = switch (tree) {
            case CallExpressionTree call
            when call.operand instanceof MemberExpressionTree method && retainsArguments(method) -> call.arguments;
            case NewExpressionTree call
            when source.getText(call.operand.location).equals("Proxy") -> call.arguments;
            default -> null;
        };
        if (arguments != null) {
            editor.wrapRange(
                    arguments.location.start.offset + 1, arguments.location.end.offset - 1, "...__pr.retain([", "])");
        }
    }
}
