package io.postrider.cli.module;

import com.google.javascript.jscomp.parsing.parser.trees.ArgumentListTree;
import com.google.javascript.jscomp.parsing.parser.trees.BinaryOperatorTree;
import com.google.javascript.jscomp.parsing.parser.trees.CallExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.MemberExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.MemberLookupExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.Reference;
import io.postrider.script.definition.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the variables that an inner function assigns, or whose object it changes. */
final class WriteAnalysis {
    private static final Set<String> MUTATOR_NAMES =
            Set.of("add", "clear", "delete", "push", "set", "splice", "unshift");
    private static final Pattern ASSIGNMENT_OPERATOR = Pattern.compile("(?![=!<>]==?$).*=");

    private final ParsedSource source;
    private final Map<ParseTree, ParseTree> parents = new HashMap<>();

    private WriteAnalysis(ParsedSource source) {
        this.source = source;
        List<ParseTree> trees = new ArrayList<>(List.of(source.tree()));
        for (int index = 0; index < trees.size(); index++) {
            for (ParseTree child : ParsedSource.listChildren(trees.get(index))) {
                parents.put(child, trees.get(index));
                trees.add(child);
            }
        }
    }

    static Set<Scope.Variable> findWrittenVariables(ParsedSource source) {
        WriteAnalysis analysis = new WriteAnalysis(source);
        Set<Scope.Variable> variables = new HashSet<>();
        for (Reference reference : source.scopes().references) {
            Scope.Variable variable = reference.findVariable();
            if (variable != null
                    && variable.scope.function != reference.scope().function
                    && analysis.isWrite(reference)) {
                variables.add(variable);
            }
        }
        return variables;
    }

    /** Includes the changes of the variable's object and its members, unless they use an alias. */
    private boolean isWrite(Reference reference) {
        if (reference.isAssignment()) {
            return true;
        }
        int start = reference.range().start.offset;
        ParseTree tree = reference.parent();
        String memberName = null;
        while ((tree instanceof MemberExpressionTree || tree instanceof MemberLookupExpressionTree)
                && tree.location.start.offset == start) {
            memberName = tree instanceof MemberExpressionTree access ? access.memberName.toString() : "";
            tree = Objects.requireNonNull(parents.get(tree));
        }
        boolean isFirstOperand = memberName != null && tree.location.start.offset == start;
        return switch (tree) {
            case BinaryOperatorTree operation ->
                isFirstOperand
                        && ASSIGNMENT_OPERATOR
                                .matcher(operation.operator.toString())
                                .matches();
            case CallExpressionTree _ -> isFirstOperand && MUTATOR_NAMES.contains(memberName);
            case ArgumentListTree list ->
                list.arguments.getFirst().location.start.offset == start
                        && parents.get(list) instanceof CallExpressionTree call
                        && source.getText(call.operand.location).equals("Object.assign");
            default -> false;
        };
    }
}
