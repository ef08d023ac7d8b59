package io.postrider.script.definition;

import com.google.javascript.jscomp.parsing.parser.Token;
import com.google.javascript.jscomp.parsing.parser.TokenType;
import com.google.javascript.jscomp.parsing.parser.trees.ArrayPatternTree;
import com.google.javascript.jscomp.parsing.parser.trees.AwaitExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.BinaryOperatorTree;
import com.google.javascript.jscomp.parsing.parser.trees.BlockTree;
import com.google.javascript.jscomp.parsing.parser.trees.CallExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.CaseClauseTree;
import com.google.javascript.jscomp.parsing.parser.trees.CatchTree;
import com.google.javascript.jscomp.parsing.parser.trees.ClassDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.ComputedPropertyDefinitionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ComputedPropertyFieldTree;
import com.google.javascript.jscomp.parsing.parser.trees.ComputedPropertyGetterTree;
import com.google.javascript.jscomp.parsing.parser.trees.ComputedPropertySetterTree;
import com.google.javascript.jscomp.parsing.parser.trees.DefaultClauseTree;
import com.google.javascript.jscomp.parsing.parser.trees.DefaultParameterTree;
import com.google.javascript.jscomp.parsing.parser.trees.DynamicImportTree;
import com.google.javascript.jscomp.parsing.parser.trees.ExportDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.FieldDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.ForAwaitOfStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.ForInStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.ForOfStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.ForStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.FormalParameterListTree;
import com.google.javascript.jscomp.parsing.parser.trees.FunctionDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.GetAccessorTree;
import com.google.javascript.jscomp.parsing.parser.trees.IdentifierExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ImportDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.ImportMetaExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ImportSpecifierTree;
import com.google.javascript.jscomp.parsing.parser.trees.IterRestTree;
import com.google.javascript.jscomp.parsing.parser.trees.NewExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ObjectPatternTree;
import com.google.javascript.jscomp.parsing.parser.trees.ObjectRestTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParenExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import com.google.javascript.jscomp.parsing.parser.trees.ProgramTree;
import com.google.javascript.jscomp.parsing.parser.trees.PropertyNameAssignmentTree;
import com.google.javascript.jscomp.parsing.parser.trees.SetAccessorTree;
import com.google.javascript.jscomp.parsing.parser.trees.SwitchStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.ThisExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ThrowStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.UpdateExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.VariableDeclarationListTree;
import com.google.javascript.jscomp.parsing.parser.trees.VariableDeclarationTree;
import io.postrider.script.definition.Scope.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The scopes and variable references of a strict-mode program, each in source order. */
public final class ScopeAnalysis {
    public final List<Scope> scopes = new ArrayList<>();
    public final List<Reference> references = new ArrayList<>();
    public final List<DynamicImportTree> dynamicImports = new ArrayList<>();
    public final List<ParseTree> calls = new ArrayList<>();
    public final List<ThrowStatementTree> throwStatements = new ArrayList<>();
    public boolean hasTopLevelAwait;

    ScopeAnalysis(ProgramTree program) {
        visitChildren(program, openScope(program, null, true));
        references.sort(Comparator.comparingInt(reference -> reference.range().start.offset));
        for (Reference reference : references) {
            Scope.Variable variable = reference.findVariable();
            if (variable != null && variable.scope.function != reference.scope().function) {
                variable.isCaptured = true;
                variable.isState |= reference.isAssignment();
            }
        }
    }

    public Scope getTopLevel() {
        return scopes.getFirst();
    }

    public List<Reference> listFreeReferences() {
        return references.stream()
                .filter(reference -> reference.findVariable() == null)
                .toList();
    }

    private Scope openScope(ParseTree tree, @Nullable Scope parent, boolean isFunction) {
        scopes.add(new Scope(tree, parent, isFunction));
        return scopes.getLast();
    }

    private Scope openMethodScope(ParseTree tree, Scope parent) {
        Scope scope = openScope(tree, parent, true);
        scope.declareVariable("this", Kind.CONSTANT, tree.location.start.offset);
        scope.declareVariable("arguments", Kind.CONSTANT, tree.location.start.offset);
        return scope;
    }

    private void visitChildren(ParseTree tree, Scope scope) {
        for (ParseTree child : ParsedSource.listChildren(tree)) {
            visitTree(child, tree, scope);
        }
    }

    private void visitTree(@Nullable ParseTree tree, ParseTree parent, Scope scope) {
        switch (tree) {
            case null -> {}
            case IdentifierExpressionTree identifier -> addReference(identifier.identifierToken, parent, scope, false);
            case ImportMetaExpressionTree _ ->
                references.add(new Reference("import.meta", tree.location, parent, scope, false));
            case ThisExpressionTree _ -> references.add(new Reference("this", tree.location, parent, scope, false));
            case PropertyNameAssignmentTree property
            when property.value == null -> addReference(property.name, property, scope, false);
            case FunctionDeclarationTree function -> visitFunction(function, parent, scope);
            case ClassDeclarationTree declaration -> visitClass(declaration, parent, scope);
            case GetAccessorTree _,
                    SetAccessorTree _,
                    ComputedPropertyGetterTree _,
                    ComputedPropertySetterTree _,
                    ComputedPropertyFieldTree _ -> visitChildren(tree, openMethodScope(tree, scope));
            case FormalParameterListTree list ->
                list.parameters.forEach(parameter -> declarePattern(parameter, scope, scope, Kind.MUTABLE));
            case VariableDeclarationListTree list -> {
                for (VariableDeclarationTree declaration : list.declarations) {
                    declarePattern(
                            declaration.lvalue,
                            scope,
                            list.declarationType == TokenType.VAR ? scope.function : scope,
                            list.declarationType == TokenType.CONST ? Kind.CONSTANT : Kind.MUTABLE);
                    visitTree(declaration.initializer, declaration, scope);
                }
            }
            case ImportDeclarationTree declaration -> {
                declareName(declaration.defaultBindingIdentifier, scope, Kind.IMPORT);
                declareName(declaration.nameSpaceImportIdentifier, scope, Kind.IMPORT);
                visitChildren(declaration, scope);
            }
            case ImportSpecifierTree specifier ->
                declareName(
                        Objects.requireNonNullElse(specifier.destinationName, specifier.importedName),
                        scope,
                        Kind.IMPORT);
            case BlockTree _, ForStatementTree _ -> visitChildren(tree, openScope(tree, scope, false));
            case ForInStatementTree _, ForOfStatementTree _, ForAwaitOfStatementTree _ -> visitLoop(tree, scope);
            case SwitchStatementTree statement -> {
                visitTree(statement.expression, statement, scope);
                Scope inner = openScope(statement, scope, false);
                statement.caseClauses.forEach(clause -> visitChildren(clause, inner));
            }
            case CatchTree clause -> {
                Scope inner = openScope(clause, scope, false);
                declarePattern(clause.exception, inner, inner, Kind.MUTABLE);
                visitChildren(clause.catchBody, inner);
            }
            case BinaryOperatorTree operation
            when isAssignment(operation.operator) -> {
                assignPattern(operation.left, operation, scope);
                visitTree(operation.right, operation, scope);
            }
            case UpdateExpressionTree update -> assignPattern(update.operand, update, scope);
            default -> {
                if (tree instanceof DynamicImportTree dynamicImport) {
                    dynamicImports.add(dynamicImport);
                } else if (tree instanceof ThrowStatementTree statement) {
                    throwStatements.add(statement);
                } else if (tree instanceof CallExpressionTree || tree instanceof NewExpressionTree) {
                    calls.add(tree);
                }
                hasTopLevelAwait |= tree instanceof AwaitExpressionTree && scope.function.isTopLevel();
                visitChildren(tree, scope);
            }
        }
    }

    private void visitLoop(ParseTree loop, Scope outer) {
        Scope scope = openScope(loop, outer, false);
        List<ParseTree> children = ParsedSource.listChildren(loop);
        assignPattern(children.getFirst(), loop, scope);
        children.subList(1, children.size()).forEach(child -> visitTree(child, loop, scope));
    }

    private void visitFunction(FunctionDeclarationTree function, ParseTree parent, Scope outer) {
        Scope scope = function.kind == FunctionDeclarationTree.Kind.ARROW
                ? openScope(function, outer, true)
                : openMethodScope(function, outer);
        visitTree(function.formalParameterList, function, scope);
        if (function.functionBody instanceof BlockTree body) {
            visitChildren(body, scope);
        } else {
            visitTree(function.functionBody, function, scope);
        }
        if (function.kind == FunctionDeclarationTree.Kind.DECLARATION || parent instanceof ExportDeclarationTree) {
            declareName(function.name, outer, Kind.CONSTANT);
        } else if (function.kind == FunctionDeclarationTree.Kind.EXPRESSION) {
            declareName(function.name, scope, Kind.CONSTANT);
        }
    }

    private void visitClass(ClassDeclarationTree declaration, ParseTree parent, Scope outer) {
        Scope scope = openScope(declaration, outer, false);
        boolean isStatement = switch (parent) {
            case ProgramTree _, BlockTree _, CaseClauseTree _, DefaultClauseTree _, ExportDeclarationTree _ -> true;
            default -> false;
        };
        declareName(declaration.name, isStatement ? outer : scope, Kind.CONSTANT);
        visitTree(declaration.superClass, declaration, scope);
        for (ParseTree element : declaration.elements) {
            if (element instanceof BlockTree || element instanceof FieldDeclarationTree) {
                visitChildren(element, openMethodScope(element, scope));
            } else {
                visitTree(element, declaration, scope);
            }
        }
    }

    private void declarePattern(ParseTree pattern, Scope scope, Scope target, Kind kind) {
        visitPattern(pattern, pattern, scope, (name, _) -> declareName(name, target, kind));
    }

    private void assignPattern(ParseTree pattern, ParseTree parent, Scope scope) {
        visitPattern(pattern, parent, scope, (name, container) -> addReference(name, container, scope, true));
    }

    /** Passes each name that {@code pattern} binds to {@code bindName}, with the tree that contains it. */
    private void visitPattern(ParseTree pattern, ParseTree parent, Scope scope, BiConsumer<Token, ParseTree> bindName) {
        switch (pattern) {
            case IdentifierExpressionTree identifier -> bindName.accept(identifier.identifierToken, parent);
            case PropertyNameAssignmentTree property
            when property.value == null -> bindName.accept(property.name, property);
            case DefaultParameterTree parameter -> {
                visitPattern(parameter.lhs, parent, scope, bindName);
                visitTree(parameter.defaultValue, parameter, scope);
            }
            case ComputedPropertyDefinitionTree property -> {
                visitTree(property.property, property, scope);
                visitPattern(property.value, property, scope, bindName);
            }
            case ArrayPatternTree _,
                    ObjectPatternTree _,
                    IterRestTree _,
                    ObjectRestTree _,
                    ParenExpressionTree _,
                    PropertyNameAssignmentTree _ ->
                ParsedSource.listChildren(pattern).forEach(child -> visitPattern(child, pattern, scope, bindName));
            default -> visitTree(pattern, parent, scope);
        }
    }

    private void addReference(Token name, ParseTree parent, Scope scope, boolean isAssignment) {
        if (!name.toString().startsWith("#")) {
            references.add(new Reference(name.toString(), name.location, parent, scope, isAssignment));
        }
    }

    private static void declareName(@Nullable Token name, Scope scope, Kind kind) {
        if (name != null) {
            scope.declareVariable(name.toString(), kind, name.location.start.offset);
        }
    }

    private static boolean isAssignment(Token operator) {
        return switch (operator.type) {
            case EQUAL_EQUAL, EQUAL_EQUAL_EQUAL, NOT_EQUAL, NOT_EQUAL_EQUAL, LESS_EQUAL, GREATER_EQUAL -> false;
            default -> operator.toString().endsWith("=");
        };
    }
}
