package io.postrider.cli.module;

import com.google.javascript.jscomp.parsing.parser.trees.ArrayLiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.CallExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ClassDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.DynamicImportTree;
import com.google.javascript.jscomp.parsing.parser.trees.EmptyStatementTree;
import com.google.javascript.jscomp.parsing.parser.trees.ExportDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.ExportSpecifierTree;
import com.google.javascript.jscomp.parsing.parser.trees.FieldDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.FunctionDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.GetAccessorTree;
import com.google.javascript.jscomp.parsing.parser.trees.IdentifierExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ImportDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.ImportSpecifierTree;
import com.google.javascript.jscomp.parsing.parser.trees.LiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ObjectLiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParenExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import com.google.javascript.jscomp.parsing.parser.trees.PropertyNameAssignmentTree;
import com.google.javascript.jscomp.parsing.parser.trees.SetAccessorTree;
import com.google.javascript.jscomp.parsing.parser.trees.UnaryExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.VariableDeclarationListTree;
import com.google.javascript.jscomp.parsing.parser.trees.VariableDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.VariableStatementTree;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.Reference;
import io.postrider.script.definition.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An ES module in a bundle. It becomes a function, without the declarations that nothing uses. */
final class EsModule {
    static final String NAMESPACE = "*";

    private static final String DEFAULT_VARIABLE = "__default";
    private static final Pattern NAMESPACE_EXPORT = Pattern.compile("export\\s*\\*\\s*as\\s+([\\w$]+)");

    private final Bundle bundle;
    private final ModuleFile file;
    private final ParsedSource source;
    private final Map<String, Scope.Variable> variables;
    private final NavigableMap<Integer, ParseTree> statements = new TreeMap<>();
    private final NavigableMap<Integer, Reference> topLevelReferences = new TreeMap<>();
    private final Map<String, Binding> imports = new HashMap<>();
    private final Map<String, Binding> exports = new TreeMap<>();
    private final Set<ModuleFile> importedFiles = new LinkedHashSet<>();
    private final List<ModuleFile> reexportedFiles = new ArrayList<>();
    private final Set<String> usedExports = new TreeSet<>();
    private final Set<String> usedVariables = new TreeSet<>();
    private final Set<Integer> usedStatementOffsets = new TreeSet<>();
    private int defaultOffset;

    /** An export of {@code file}, or a variable of this module if that is null. */
    private record Binding(@Nullable ModuleFile file, String name) {}

    EsModule(Bundle bundle, ModuleFile file) {
        this.bundle = bundle;
        this.file = file;
        source = file.getSource();
        variables = source.scopes().getTopLevel().variables;
        Map<ParseTree, ModuleFile> targets = new HashMap<>();
        for (ModuleFile.Dependency dependency : file.dependencies) {
            if (!(dependency.tree() instanceof DynamicImportTree)) {
                ModuleFile target = bundle.loader.getFile(Objects.requireNonNull(dependency.target()));
                targets.put(dependency.tree(), target);
                importedFiles.add(target);
            }
        }
        for (ParseTree statement : source.tree().sourceElements) {
            statements.put(statement.location.start.offset, statement);
            if (statement instanceof ImportDeclarationTree declaration) {
                declareImports(declaration, targets.get(statement));
            } else if (statement instanceof ExportDeclarationTree declaration) {
                declareExports(declaration, targets.get(statement));
            }
        }
        for (Reference reference : source.scopes().references) {
            Scope.Variable variable = reference.findVariable();
            if (variable != null && variable.scope.isTopLevel()) {
                topLevelReferences.put(reference.range().start.offset, reference);
            }
        }
    }

    /** Adds the exports of {@code export *}, once the bundle knows this module, which they may import. */
    void resolveReexports() {
        for (ModuleFile target : reexportedFiles) {
            bundle.listExportNames(target).stream()
                    .filter(name -> !name.equals("default"))
                    .forEach(name -> exports.putIfAbsent(name, new Binding(target, name)));
        }
    }

    List<String> listExportNames() {
        return List.copyOf(exports.keySet());
    }

    void useSideEffects() {
        importedFiles.stream().filter(target -> !target.isFreeOfSideEffects()).forEach(bundle::includeModule);
        statements.values().stream().filter(this::hasSideEffects).forEach(this::useStatement);
    }

    void useExport(String name) {
        Binding binding = exports.get(name);
        if (name.equals(NAMESPACE)) {
            exports.keySet().forEach(this::useExport);
        } else if (binding != null && usedExports.add(name)) {
            useBinding(binding);
        }
    }

    void useVariable(String name) {
        if (!usedVariables.add(name)) {
            return;
        }
        Binding imported = imports.get(name);
        Scope.Variable variable = variables.get(name);
        if (imported != null) {
            useBinding(imported);
        } else {
            for (int offset : variable == null ? List.of(defaultOffset) : variable.offsets) {
                useStatement(statements.floorEntry(offset).getValue());
            }
        }
    }

    void printBody(SourceEditor editor, MappedText output) {
        for (Reference reference : topLevelReferences.values()) {
            if (imports.containsKey(reference.name()) && isUsed(reference)) {
                editor.replaceRange(reference.range(), reference.formatReplacement(formatVariable(reference.name())));
            }
        }
        List<Integer> indexes = importedFiles.stream()
                .filter(bundle::hasModule)
                .map(bundle::includeModule)
                .toList();
        indexes.forEach(index -> output.append("const __m" + index + "=__pr.link(" + index + ");"));
        output.append("__pr.export(")
                .append(StateTracker.formatObject(
                        usedExports, name -> "()=>" + formatBinding(Objects.requireNonNull(exports.get(name)))))
                .append(",")
                .append(StateTracker.formatObject(
                        file.isPackage() ? List.of() : usedVariables, name -> "()=>" + formatVariable(name)))
                .append(");");
        indexes.forEach(index -> output.append("__pr.evaluate(" + index + ");"));
        output.append(StateTracker.formatTracking(variables.values().stream()
                .filter(variable -> usedVariables.contains(variable.name) && variable.kind != Scope.Kind.IMPORT)
                .toList()));
        for (int offset : usedStatementOffsets) {
            ParseTree tree = unwrapExport(Objects.requireNonNull(statements.get(offset)));
            output.append(";").startSection(file.getDisplayName(), tree.location.start.line + 1);
            if (offset == defaultOffset && new Binding(null, DEFAULT_VARIABLE).equals(exports.get("default"))) {
                output.append("const " + DEFAULT_VARIABLE + "=");
            }
            output.append(editor.getText(ParsedSource.getStartOffset(tree), tree.location.end.offset));
        }
    }

    private void declareImports(ImportDeclarationTree declaration, @Nullable ModuleFile target) {
        if (declaration.defaultBindingIdentifier != null) {
            imports.put(declaration.defaultBindingIdentifier.toString(), new Binding(target, "default"));
        }
        if (declaration.nameSpaceImportIdentifier != null) {
            imports.put(declaration.nameSpaceImportIdentifier.toString(), new Binding(target, NAMESPACE));
        }
        for (ParseTree child : ParsedSource.listChildren(declaration)) {
            ImportSpecifierTree specifier = (ImportSpecifierTree) child;
            imports.put(
                    Objects.requireNonNullElse(specifier.destinationName, specifier.importedName)
                            .toString(),
                    new Binding(target, specifier.importedName.toString()));
        }
    }

    private void declareExports(ExportDeclarationTree declaration, @Nullable ModuleFile target) {
        int start = declaration.location.start.offset;
        if (declaration.isExportAll) {
            Matcher namespace = NAMESPACE_EXPORT.matcher(source.getText(declaration.location));
            if (namespace.lookingAt()) {
                exports.put(namespace.group(1), new Binding(target, NAMESPACE));
            } else {
                reexportedFiles.add(Objects.requireNonNull(target));
            }
        } else if (declaration.declaration == null) {
            for (ParseTree child : declaration.exportSpecifierList) {
                ExportSpecifierTree specifier = (ExportSpecifierTree) child;
                exports.put(
                        Objects.requireNonNullElse(specifier.destinationName, specifier.importedName)
                                .toString(),
                        new Binding(target, specifier.importedName.toString()));
            }
        } else {
            if (declaration.isDefault) {
                defaultOffset = start;
                exports.put("default", new Binding(null, DEFAULT_VARIABLE));
            }
            for (Scope.Variable variable : variables.values()) {
                if (variable.offsets.stream()
                        .anyMatch(offset -> offset >= start && offset < declaration.location.end.offset)) {
                    exports.put(declaration.isDefault ? "default" : variable.name, new Binding(null, variable.name));
                }
            }
        }
    }

    private void useBinding(Binding binding) {
        if (binding.file == null) {
            useVariable(binding.name);
        } else {
            bundle.useExport(binding.file, binding.name);
        }
    }

    private void useStatement(ParseTree statement) {
        int start = statement.location.start.offset;
        if (usedStatementOffsets.add(start)) {
            bundle.deferAnalysis(() -> topLevelReferences
                    .subMap(start, statement.location.end.offset)
                    .values()
                    .forEach(this::useReference));
        }
    }

    private void useReference(Reference reference) {
        Binding imported = imports.get(reference.name());
        String memberName = reference.findMemberName();
        if (imported != null && imported.name.equals(NAMESPACE) && memberName != null) {
            useBinding(new Binding(imported.file, memberName));
        } else {
            useVariable(reference.name());
        }
    }

    private boolean isUsed(Reference reference) {
        return usedStatementOffsets.contains(statements.floorKey(reference.range().start.offset));
    }

    /** Returns false only for syntax that certainly runs no code. */
    private boolean hasSideEffects(ParseTree tree) {
        return switch (tree) {
            case FunctionDeclarationTree _,
                    GetAccessorTree _,
                    SetAccessorTree _,
                    LiteralExpressionTree _,
                    IdentifierExpressionTree _,
                    ImportDeclarationTree _,
                    ExportSpecifierTree _,
                    EmptyStatementTree _ -> false;
            case FieldDeclarationTree field when !field.isStatic -> false;
            case UnaryExpressionTree operation -> hasSideEffects(operation.operand);
            case ExportDeclarationTree _,
                    VariableStatementTree _,
                    VariableDeclarationListTree _,
                    VariableDeclarationTree _,
                    ClassDeclarationTree _,
                    FieldDeclarationTree _,
                    ArrayLiteralExpressionTree _,
                    ObjectLiteralExpressionTree _,
                    PropertyNameAssignmentTree _,
                    ParenExpressionTree _ ->
                ParsedSource.listChildren(tree).stream().anyMatch(this::hasSideEffects);
            case CallExpressionTree call
            when isAnnotatedAsPure(call) -> call.arguments.arguments.stream().anyMatch(this::hasSideEffects);
            default -> true;
        };
    }

    private boolean isAnnotatedAsPure(ParseTree call) {
        int start = call.location.start.offset;
        return source.text().substring(Math.max(0, start - 20), start).matches("(?s).*__PURE__ ?\\*/\\s*");
    }

    private static ParseTree unwrapExport(ParseTree statement) {
        return statement instanceof ExportDeclarationTree export ? export.declaration : statement;
    }

    private String formatVariable(String name) {
        Binding imported = imports.get(name);
        return imported == null ? name : formatBinding(imported);
    }

    private String formatBinding(Binding binding) {
        return binding.file == null
                ? formatVariable(binding.name)
                : "__m" + bundle.includeModule(binding.file) + Bundle.formatAccess(binding.name);
    }
}
