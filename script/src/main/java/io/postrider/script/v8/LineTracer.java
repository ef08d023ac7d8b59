package io.postrider.script.v8;

import com.google.javascript.jscomp.parsing.parser.trees.BlockTree;
import com.google.javascript.jscomp.parsing.parser.trees.FunctionDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import com.google.javascript.jscomp.parsing.parser.trees.PropertyNameAssignmentTree;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.SourceMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * V8 has no stack for a terminated run. So in the workers that stop runs for good, each statement first writes its number to
 * {@link ControlBlock#STATEMENT}.
 */
final class LineTracer {
    /** By statement number. */
    private final List<String> frames = new ArrayList<>(List.of(""));

    /** Each line keeps its number. {@code binding/intrinsics.js} hides the inserted calls from {@code toString}. */
    String instrumentSource(String expression) {
        String text = "(" + expression + "\n)";
        SortedMap<Integer, String> framesByOffset = new TreeMap<>();
        try {
            collectStatements(ParsedSource.parse(text, new SourceMap("", "")).tree(), "", framesByOffset);
        } catch (IllegalArgumentException | StackOverflowError _) {
            // V8 reports a syntax error, or accepts syntax that the parser lacks.
            return expression;
        }
        StringBuilder result = new StringBuilder();
        int position = 0;
        for (Map.Entry<Integer, String> statement : framesByOffset.entrySet()) {
            result.append(text, position, statement.getKey())
                    .append("__trace(")
                    .append(frames.size())
                    .append(");");
            frames.add(statement.getValue());
            position = statement.getKey();
        }
        return result.append(text, position, text.length()).toString();
    }

    /** Returns the frame of the statement that started last, or an empty string. */
    String getFrame(ControlBlock control) {
        int number = control.getWord(ControlBlock.STATEMENT);
        return number > 0 && number < frames.size() ? frames.get(number) : "";
    }

    private static void collectStatements(ParseTree tree, String functionName, Map<Integer, String> framesByOffset) {
        for (ParseTree child : ParsedSource.listChildren(tree)) {
            if (tree instanceof BlockTree) {
                framesByOffset.put(
                        ParsedSource.getStartOffset(child),
                        "    at " + functionName + " (definition:" + (child.location.start.line + 1) + ")");
            }
            collectStatements(
                    child,
                    child instanceof FunctionDeclarationTree function ? getName(function, tree) : functionName,
                    framesByOffset);
        }
    }

    private static String getName(FunctionDeclarationTree function, ParseTree parent) {
        if (function.name != null) {
            return function.name.toString();
        }
        return parent instanceof PropertyNameAssignmentTree property ? property.name.toString() : "";
    }
}
