package io.postrider.script.definition;

import com.google.javascript.jscomp.parsing.parser.trees.CallExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.FunctionDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.IterSpreadTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import com.google.javascript.jscomp.parsing.parser.trees.PropertyNameAssignmentTree;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses surplus arguments in the calls of {@code ctx} methods. It runs when code is defined, because a check in each run would
 * suspend the stored groups that pass them.
 */
public final class ContextCalls {
    private static final Map<String, Integer> PARAMETER_COUNTS = Map.of(
            "send",
            2,
            "setTimer",
            3,
            "cancelTimer",
            1,
            "moveMailbox",
            2,
            "createMailbox",
            2,
            "deleteMailbox",
            2,
            "attachGroup",
            3,
            "detachGroup",
            3);

    /** The index of the context among the parameters of each handler. */
    private static final Map<String, Integer> CONTEXT_INDEXES =
            Map.of("onMessage", 1, "onTimer", 1, "onAttach", 0, "onArrival", 0, "onFailover", 0, "onDetach", 0);

    private ContextCalls() {}

    /**
     * Checks the calls on a handler's context, and on any parameter that is named {@code ctx}.
     *
     * @param outerName the name of the outermost function of {@code source}, if its text does not have it
     */
    public static void checkArguments(ParsedSource source, SourceMap sourceMap, String outerName) {
        Set<Integer> contextOffsets = new HashSet<>();
        collectContextOffsets(source, source.tree(), outerName, contextOffsets);
        Map<ParseTree, List<ParseTree>> argumentsByCallee = new HashMap<>();
        for (ParseTree tree : source.scopes().calls) {
            if (tree instanceof CallExpressionTree call) {
                argumentsByCallee.put(call.operand, call.arguments.arguments);
            }
        }
        for (Reference reference : source.scopes().references) {
            Scope.Variable variable = reference.findVariable();
            String method = reference.findMemberName();
            if (variable == null || method == null || variable.offsets.stream().noneMatch(contextOffsets::contains)) {
                continue;
            }
            List<ParseTree> arguments = argumentsByCallee.getOrDefault(reference.parent(), List.of());
            long argumentCount = arguments.stream()
                    .filter(tree -> !(tree instanceof IterSpreadTree))
                    .count();
            int parameterCount = PARAMETER_COUNTS.getOrDefault(method, Integer.MAX_VALUE);
            if (argumentCount > parameterCount) {
                throw sourceMap.createError(
                        reference.getLine(),
                        "ctx." + method + " expects at most " + parameterCount + " arguments, got " + argumentCount);
            }
        }
    }

    /** {@code inferredName} is the name of the property whose value contains {@code tree}. */
    private static void collectContextOffsets(
            ParsedSource source, ParseTree tree, String inferredName, Set<Integer> offsets) {
        String childName =
                tree instanceof PropertyNameAssignmentTree property ? property.name.toString() : inferredName;
        if (tree instanceof FunctionDeclarationTree function) {
            int contextIndex =
                    CONTEXT_INDEXES.getOrDefault(function.name == null ? inferredName : function.name.toString(), -1);
            List<ParseTree> parameters = function.formalParameterList.parameters;
            for (int index = 0; index < parameters.size(); index++) {
                if (index == contextIndex
                        || source.getText(parameters.get(index).location).equals("ctx")) {
                    offsets.add(parameters.get(index).location.start.offset);
                }
            }
            childName = "";
        }
        for (ParseTree child : ParsedSource.listChildren(tree)) {
            collectContextOffsets(source, child, childName, offsets);
        }
    }
}
