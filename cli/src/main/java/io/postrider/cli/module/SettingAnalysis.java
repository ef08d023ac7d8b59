package io.postrider.cli.module;

import com.google.javascript.jscomp.parsing.parser.trees.ArgumentListTree;
import com.google.javascript.jscomp.parsing.parser.trees.ArrayLiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.BinaryOperatorTree;
import com.google.javascript.jscomp.parsing.parser.trees.CallExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.FunctionDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.IdentifierExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.IfStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.MemberExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.MemberLookupExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ObjectLiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import com.google.javascript.jscomp.parsing.parser.trees.PropertyNameAssignmentTree;
import com.google.javascript.jscomp.parsing.parser.trees.VariableDeclarationTree;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.Reference;
import io.postrider.script.definition.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the settings of a package's file: variables that one function writes, and that an entry point reads without reaching a
 * writer. Each use of a cache, counter or scratch variable reaches one. See journal/bugs/k16-hidden-settings.md.
 */
final class SettingAnalysis {
    private static final Set<String> MUTATOR_NAMES =
            Set.of("add", "clear", "delete", "push", "set", "splice", "unshift");
    private static final Pattern ASSIGNMENT_OPERATOR = Pattern.compile("(?![=!<>]==?$).*=");

    private final ParsedSource source;
    private final Map<ParseTree, ParseTree> parents = new HashMap<>();
    /** The functions directly inside each function or program. A nested function counts as a part of these. */
    private final Map<Scope, List<Scope>> functionsByOwner = new HashMap<>();

    private final Map<Scope, Map<Scope, Set<Scope>>> callersByOwner = new HashMap<>();
    private final Set<Scope.Variable> settings = new HashSet<>();

    private SettingAnalysis(ParsedSource source) {
        this.source = source;
    }

    static Set<Scope.Variable> findSettings(ParsedSource source) {
        SettingAnalysis analysis = new SettingAnalysis(source);
        analysis.collectSettings();
        return analysis.settings;
    }

    private void collectSettings() {
        for (ParseTree tree : listDescendants(source.tree())) {
            ParsedSource.listChildren(tree).forEach(child -> parents.put(child, tree));
        }
        for (Scope scope : source.scopes().scopes) {
            if (scope.function == scope && scope.parent != null) {
                functionsByOwner
                        .computeIfAbsent(scope.parent.function, _ -> new ArrayList<>())
                        .add(scope);
            }
        }
        Map<Scope.Variable, Set<Scope>> users = new HashMap<>();
        Map<Scope.Variable, Set<Scope>> writers = new HashMap<>();
        Map<Scope.Variable, List<Reference>> writes = new HashMap<>();
        for (Reference reference : source.scopes().references) {
            Scope.Variable variable = reference.findVariable();
            if (variable != null && variable.scope.function != reference.scope().function) {
                Scope function = reference.scope().function;
                while (Objects.requireNonNull(function.parent).function != variable.scope.function) {
                    function = function.parent.function;
                }
                (isWrite(reference) ? writers : users)
                        .computeIfAbsent(variable, _ -> new HashSet<>())
                        .add(function);
                if (isWrite(reference)) {
                    writes.computeIfAbsent(variable, _ -> new ArrayList<>()).add(reference);
                }
            }
        }
        writers.forEach((variable, functions) -> {
            Map<Scope, Set<Scope>> callers = callersByOwner.computeIfAbsent(variable.scope.function, this::findCallers);
            Set<Scope> readers = addCallers(users.getOrDefault(variable, Set.of()), callers);
            readers.removeAll(addCallers(functions, callers));
            List<Reference> references = Objects.requireNonNull(writes.get(variable));
            boolean hasSetter = functions.stream().anyMatch(SettingAnalysis::hasParameter)
                    || references.stream()
                            .allMatch(write -> getAssignedText(write).matches("true|false"));
            if ((hasSetter && readers.stream().anyMatch(reader -> !callers.containsKey(reader)))
                    || references.stream().allMatch(this::isInAccessor)) {
                settings.add(variable);
            }
        });
    }

    /** Returns the right side of {@code name = ...}, or an empty string for another write. */
    private String getAssignedText(Reference write) {
        return write.isAssignment()
                        && write.parent() instanceof BinaryOperatorTree operation
                        && operation.operator.toString().equals("=")
                ? source.getText(operation.right.location).replaceAll("\\s", "")
                : "";
    }

    /** Returns whether {@code write} stores an optional argument, in a function that the file also calls without one to read it. */
    private boolean isInAccessor(Reference write) {
        if (!(write.scope().function.tree instanceof FunctionDeclarationTree function)
                || function.formalParameterList.parameters.size() != 1
                || !(function.formalParameterList.parameters.getFirst()
                        instanceof IdentifierExpressionTree parameter)) {
            return false;
        }
        String value = getAssignedText(write);
        boolean isConditional = false;
        for (ParseTree tree = write.parent(); tree != null && tree != function; tree = parents.get(tree)) {
            isConditional |= tree instanceof IfStatementTree;
        }
        if (!value.equals(getName(parameter) + "??" + write.name())
                && !(isConditional && value.equals(getName(parameter)))) {
            return false;
        }
        Set<String> names = listNames(function);
        return source.scopes().calls.stream()
                .anyMatch(tree -> tree instanceof CallExpressionTree call
                        && call.arguments.arguments.isEmpty()
                        && call.operand instanceof IdentifierExpressionTree
                        && names.contains(getName(call.operand)));
    }

    /** A function without one can only fill a table, reset a variable or set a flag. */
    private static boolean hasParameter(Scope function) {
        return !(function.tree instanceof FunctionDeclarationTree declaration)
                || !declaration.formalParameterList.parameters.isEmpty();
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

    /** A function counts as a caller of all those whose name it contains, as a variable or as a member. */
    private Map<Scope, Set<Scope>> findCallers(Scope owner) {
        List<Scope> functions = functionsByOwner.getOrDefault(owner, List.of());
        Map<String, List<Scope>> functionsByName = new HashMap<>();
        for (Scope function : functions) {
            for (String name : listNames(function.tree)) {
                functionsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(function);
            }
        }
        Map<String, List<Scope>> functionsByTable = indexTables(owner, functionsByName);
        Map<Scope, Set<Scope>> callers = new HashMap<>();
        for (Scope caller : functions) {
            for (ParseTree tree : listDescendants(caller.tree)) {
                List<Scope> callees = new ArrayList<>(functionsByName.getOrDefault(getName(tree), List.of()));
                if (tree instanceof MemberLookupExpressionTree lookup && !isCopiedMember(lookup)) {
                    callees.addAll(functionsByTable.getOrDefault(getName(lookup.operand), List.of()));
                }
                for (Scope callee : callees) {
                    if (callee != caller) {
                        callers.computeIfAbsent(callee, _ -> new HashSet<>()).add(caller);
                    }
                }
            }
        }
        return callers;
    }

    /** Returns whether {@code lookup} is the right side of {@code exports[key] = table[key]}, which calls nothing. */
    private boolean isCopiedMember(MemberLookupExpressionTree lookup) {
        return parents.get(lookup) instanceof BinaryOperatorTree assignment
                && assignment.operator.toString().equals("=")
                && assignment.right == lookup
                && assignment.left instanceof MemberLookupExpressionTree target
                && getName(target.operand).equals("exports")
                && getName(target).equals(getName(lookup));
    }

    /** Returns the functions that the literal of each variable of {@code owner} names, which a computed key may select. */
    private Map<String, List<Scope>> indexTables(Scope owner, Map<String, List<Scope>> functionsByName) {
        Map<String, List<Scope>> functionsByTable = new HashMap<>();
        for (Reference reference : source.scopes().references) {
            ParseTree literal = reference.parent() instanceof PropertyNameAssignmentTree
                    ? parents.get(reference.parent())
                    : reference.parent();
            if (reference.scope().function == owner
                    && (literal instanceof ObjectLiteralExpressionTree || literal instanceof ArrayLiteralExpressionTree)
                    && parents.get(literal) instanceof VariableDeclarationTree table) {
                functionsByTable
                        .computeIfAbsent(getName(table.lvalue), _ -> new ArrayList<>())
                        .addAll(functionsByName.getOrDefault(reference.name(), List.of()));
            }
        }
        functionsByTable.remove("");
        return functionsByTable;
    }

    /** Returns the name of {@code function} and those of the variables, members and objects that it is stored in. */
    private Set<String> listNames(ParseTree function) {
        Set<String> names = new HashSet<>();
        if (function instanceof FunctionDeclarationTree declaration && declaration.name != null) {
            names.add(declaration.name.toString());
        }
        for (ParseTree tree = parents.get(function);
                tree != null && !(tree instanceof FunctionDeclarationTree);
                tree = parents.get(tree)) {
            names.add(
                    switch (tree) {
                        case VariableDeclarationTree declaration -> getName(declaration.lvalue);
                        case BinaryOperatorTree operation -> getName(operation.left);
                        default -> getName(tree);
                    });
        }
        names.remove("");
        return names;
    }

    private String getName(ParseTree tree) {
        return switch (tree) {
            case IdentifierExpressionTree identifier -> identifier.identifierToken.toString();
            case MemberExpressionTree access -> access.memberName.toString();
            case MemberLookupExpressionTree lookup ->
                source.getText(lookup.memberExpression.location).replaceAll("['\"]", "");
            case PropertyNameAssignmentTree property -> property.name.toString().replaceAll("['\"]", "");
            default -> "";
        };
    }

    private static Set<Scope> addCallers(Collection<Scope> functions, Map<Scope, Set<Scope>> callers) {
        Set<Scope> result = new HashSet<>(functions);
        ArrayDeque<Scope> pending = new ArrayDeque<>(functions);
        for (Scope function = pending.poll(); function != null; function = pending.poll()) {
            callers.getOrDefault(function, Collections.emptySet()).stream()
                    .filter(result::add)
                    .forEach(pending::add);
        }
        return result;
    }

    private static List<ParseTree> listDescendants(ParseTree root) {
        List<ParseTree> trees = new ArrayList<>(List.of(root));
        for (int index = 0; index < trees.size(); index++) {
            trees.addAll(ParsedSource.listChildren(trees.get(index)));
        }
        return trees;
    }
}
