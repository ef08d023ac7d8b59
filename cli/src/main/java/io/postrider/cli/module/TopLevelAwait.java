package io.postrider.cli.module;

import com.google.javascript.jscomp.parsing.parser.TokenType;
import com.google.javascript.jscomp.parsing.parser.trees.AwaitExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ClassDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.FunctionDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.ObjectLiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import com.google.javascript.jscomp.parsing.parser.trees.VariableDeclarationListTree;
import com.google.javascript.jscomp.parsing.parser.trees.VariableDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.VariableStatementTree;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.SourceMap;

/** Moves statements that use {@code await} into an async function, and keeps their declarations global. */
public final class TopLevelAwait {
    private TopLevelAwait() {}

    /** Returns false for an invalid {@code input}. A plain script would read {@code await (x)} as a call of a function. */
    public static boolean hasAwaitOperator(String input) {
        try {
            return hasAwaitOperator(parseInput(input).tree());
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static boolean hasAwaitOperator(ParseTree tree) {
        return tree instanceof AwaitExpressionTree
                || (!(tree instanceof FunctionDeclarationTree)
                        && ParsedSource.listChildren(tree).stream().anyMatch(TopLevelAwait::hasAwaitOperator));
    }

    private static ParsedSource parseInput(String input) {
        return ParsedSource.parse(input, new SourceMap("console", ""));
    }

    /** Returns a script whose value is a promise. Throws {@link IllegalArgumentException} for a syntax error in {@code input}. */
    public static String wrapStatements(String input) {
        ParsedSource source = parseInput(input);
        StringBuilder declarations = new StringBuilder();
        source.scopes().getTopLevel().variables.keySet().forEach(name -> declarations.append("var " + name + ";"));
        SourceEditor editor = new SourceEditor(input);
        for (ParseTree statement : source.tree().sourceElements) {
            switch (statement) {
                case FunctionDeclarationTree _ -> {
                    declarations.append(source.getText(statement.location));
                    editor.replaceRange(statement.location, ";");
                }
                case ClassDeclarationTree type ->
                    editor.wrapRange(type.location.start.offset, type.location.end.offset, type.name + " = ", ";");
                case VariableStatementTree variables -> convertToAssignments(editor, variables.declarations);
                default -> convertNestedVariables(editor, statement);
            }
        }
        return "(async () => {" + editor.getText() + "\n})();" + declarations;
    }

    /** A {@code var} in a block or a loop is global too. */
    private static void convertNestedVariables(SourceEditor editor, ParseTree tree) {
        switch (tree) {
            case FunctionDeclarationTree _, ClassDeclarationTree _, ObjectLiteralExpressionTree _ -> {}
            case VariableStatementTree statement
            when statement.declarations.declarationType == TokenType.VAR ->
                convertToAssignments(editor, statement.declarations);
            case VariableDeclarationListTree list
            when list.declarationType == TokenType.VAR -> replaceKeyword(editor, list, "");
            default -> ParsedSource.listChildren(tree).forEach(child -> convertNestedVariables(editor, child));
        }
    }

    private static void convertToAssignments(SourceEditor editor, VariableDeclarationListTree list) {
        replaceKeyword(editor, list, "void ");
        editor.wrapRange(list.declarations.getFirst().location.start.offset, list.location.end.offset, "(", ")");
        for (VariableDeclarationTree declaration : list.declarations) {
            if (declaration.initializer == null && list.declarationType == TokenType.LET) {
                editor.wrapRange(declaration.location.start.offset, declaration.location.end.offset, "", " = void 0");
            }
        }
    }

    private static void replaceKeyword(SourceEditor editor, VariableDeclarationListTree list, String replacement) {
        editor.replaceRange(
                list.location.start.offset, list.declarations.getFirst().location.start.offset, replacement);
    }
}
