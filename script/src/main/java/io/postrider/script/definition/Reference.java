package io.postrider.script.definition;

import com.google.javascript.jscomp.parsing.parser.trees.MemberExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ObjectPatternTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import com.google.javascript.jscomp.parsing.parser.trees.PropertyNameAssignmentTree;
import com.google.javascript.jscomp.parsing.parser.util.SourceRange;
import org.jspecify.annotations.Nullable;

/**
 * A use of a variable in JavaScript code.
 *
 * @param parent the tree that directly contains the name
 */
public record Reference(String name, SourceRange range, ParseTree parent, Scope scope, boolean isAssignment) {
    /** Returns null for a free variable. */
    public Scope.@Nullable Variable findVariable() {
        return scope.findVariable(name);
    }

    public int getLine() {
        return range.start.line + 1;
    }

    /** Returns {@code member} for {@code name.member}, and otherwise null. */
    public @Nullable String findMemberName() {
        return parent instanceof MemberExpressionTree access ? access.memberName.toString() : null;
    }

    /** Returns the text that makes this reference evaluate {@code expression}. */
    public String formatReplacement(String expression) {
        boolean isShorthand = parent instanceof ObjectPatternTree
                || (parent instanceof PropertyNameAssignmentTree property && property.value == null);
        return isShorthand ? name + ":" + expression : expression;
    }
}
