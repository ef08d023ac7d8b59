package io.postrider.script.definition;

import com.google.javascript.jscomp.parsing.parser.Parser;
import com.google.javascript.jscomp.parsing.parser.SourceFile;
import com.google.javascript.jscomp.parsing.parser.trees.Comment;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import com.google.javascript.jscomp.parsing.parser.trees.ProgramTree;
import com.google.javascript.jscomp.parsing.parser.trees.TemplateLiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.util.ErrorReporter;
import com.google.javascript.jscomp.parsing.parser.util.SourcePosition;
import com.google.javascript.jscomp.parsing.parser.util.SourceRange;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** JavaScript source text with its syntax tree and its resolved variables. */
public record ParsedSource(String text, ProgramTree tree, List<Comment> comments, ScopeAnalysis scopes) {
    /** Import attributes and the name in {@code export * as name}, which the parser lacks. */
    private static final Pattern UNSUPPORTED_CLAUSE = Pattern.compile(
            "['\"]\\s*+(with\\s*\\{\\s*type\\s*:\\s*(['\"])\\w+\\2[\\s,]*})|export\\s*\\*\\s*(as\\s+[\\w$]+)");

    private static final ClassValue<Field[]> FIELDS = new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
            return Arrays.stream(type.getFields())
                    .filter(field -> ParseTree.class.isAssignableFrom(field.getType())
                            || List.class.isAssignableFrom(field.getType()))
                    .toArray(Field[]::new);
        }
    };

    /** Throws {@link IllegalArgumentException} for a syntax error. */
    public static ParsedSource parse(String text, SourceMap sourceMap) {
        ErrorReporter reporter = new ErrorReporter() {
            @Override
            protected void reportError(SourcePosition position, String message) {
                throw sourceMap.createError(position.line + 1, "SyntaxError: " + message);
            }

            @Override
            protected void reportWarning(SourcePosition position, String message) {}
        };
        Parser parser = new Parser(
                new Parser.Config(Parser.Config.Mode.ES8_OR_GREATER, true),
                reporter,
                new SourceFile(sourceMap.subject(), maskUnsupportedClauses(text)));
        try {
            ProgramTree tree = parser.parseProgram();
            return new ParsedSource(text, tree, parser.getComments(), new ScopeAnalysis(tree));
        } catch (StackOverflowError _) {
            throw sourceMap.createError(1, "SyntaxError: the source text is nested too deeply");
        }
    }

    /** Returns the children of {@code tree} in source order. */
    public static List<ParseTree> listChildren(ParseTree tree) {
        List<ParseTree> children = new ArrayList<>();
        try {
            for (Field field : FIELDS.get(tree.getClass())) {
                Object value = field.get(tree);
                for (Object element : value instanceof List<?> list ? list : Collections.singleton(value)) {
                    if (element instanceof ParseTree child) {
                        children.add(child);
                    }
                }
            }
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException("cannot read a public field of " + tree.getClass(), exception);
        }
        children.sort(Comparator.comparingInt(child -> child.location.start.offset));
        return children;
    }

    /** The parser starts a template literal, and each tree that begins with one, after its backtick. */
    public static int getStartOffset(ParseTree tree) {
        int start = tree.location.start.offset;
        if (tree instanceof TemplateLiteralExpressionTree template && template.operand == null) {
            return start - 1;
        }
        List<ParseTree> children = listChildren(tree);
        return !children.isEmpty() && children.getFirst().location.start.offset == start
                ? getStartOffset(children.getFirst())
                : start;
    }

    public String getText(SourceRange range) {
        return text.substring(range.start.offset, range.end.offset);
    }

    /** Keeps all offsets. A match inside a literal is harmless, because callers take text from the original. */
    private static String maskUnsupportedClauses(String text) {
        StringBuilder masked = new StringBuilder(text);
        for (Matcher match = UNSUPPORTED_CLAUSE.matcher(text); match.find(); ) {
            int group = match.group(1) != null ? 1 : 3;
            masked.replace(
                    match.start(group), match.end(group), match.group(group).replaceAll("\\S", " "));
        }
        return masked.toString();
    }
}
