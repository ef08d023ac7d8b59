package io.postrider.cli.module;

import com.google.javascript.jscomp.parsing.parser.TokenType;
import com.google.javascript.jscomp.parsing.parser.trees.BinaryOperatorTree;
import com.google.javascript.jscomp.parsing.parser.trees.CallExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ExpressionStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.IdentifierExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.MemberExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/**
 * A statement such as {@code setLimit(50);} or {@code Settings.zone = 'utc';}, which runs code only for its effect.
 *
 * @param root the value of the first name
 * @param text the callee or the target of the assignment
 */
public record DiscardedCall(Value root, boolean isImport, List<String> memberNames, boolean isAssignment, String text) {
    /** {@code findVariable} reads a top-level variable. */
    static List<DiscardedCall> listCalls(ParsedSource source, Function<String, @Nullable Value> findVariable) {
        List<DiscardedCall> calls = new ArrayList<>();
        ArrayDeque<ParseTree> pending = new ArrayDeque<>(List.of(source.tree()));
        for (ParseTree tree = pending.poll(); tree != null; tree = pending.poll()) {
            pending.addAll(ParsedSource.listChildren(tree));
            DiscardedCall call = tree instanceof ExpressionStatementTree statement
                    ? parseCall(source, statement.expression, findVariable)
                    : null;
            if (call != null) {
                calls.add(call);
            }
        }
        return calls;
    }

    /** In a chain such as {@code a.b(1).c(2)}, returns the first call. */
    private static @Nullable DiscardedCall parseCall(
            ParsedSource source, ParseTree expression, Function<String, @Nullable Value> findVariable) {
        ParseTree tree = expression;
        boolean isAssignment = false;
        if (tree instanceof BinaryOperatorTree operation && operation.operator.type == TokenType.EQUAL) {
            tree = operation.left;
            isAssignment = true;
        } else if (!(tree instanceof CallExpressionTree)) {
            return null;
        }
        List<String> memberNames = new ArrayList<>();
        while (!(tree instanceof IdentifierExpressionTree identifier)) {
            if (tree instanceof MemberExpressionTree access) {
                memberNames.addFirst(access.memberName.toString());
                tree = access.operand;
            } else if (tree instanceof CallExpressionTree call && !isAssignment) {
                memberNames.clear();
                tree = call.operand;
            } else {
                return null;
            }
        }
        String name = identifier.identifierToken.toString();
        Value root = isAssignment && memberNames.isEmpty() ? null : findVariable.apply(name);
        Scope.Variable variable = source.scopes().getTopLevel().variables.get(name);
        boolean isImport = variable != null && variable.kind == Scope.Kind.IMPORT;
        if (root == null) {
            return null;
        }
        String text = memberNames.isEmpty() ? name : name + "." + String.join(".", memberNames);
        return new DiscardedCall(root, isImport, memberNames, isAssignment, text);
    }
}
