package io.postrider.cli.module;

import com.google.javascript.jscomp.parsing.parser.Token;
import com.google.javascript.jscomp.parsing.parser.TokenType;
import com.google.javascript.jscomp.parsing.parser.trees.CallExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.DynamicImportTree;
import com.google.javascript.jscomp.parsing.parser.trees.ExportDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.ImportDeclarationTree;
import com.google.javascript.jscomp.parsing.parser.trees.LiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import com.google.javascript.jscomp.parsing.parser.util.SourceRange;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.Reference;
import io.postrider.script.definition.Scope;
import io.postrider.script.definition.SourceMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text of a module as it was when the script loaded it, with its dependencies. */
final class ModuleFile {
    final Path path;
    final String text;
    final Format format;
    final List<Dependency> dependencies = new ArrayList<>();

    private @Nullable ParsedSource source;
    private @Nullable Set<Scope.Variable> writtenVariables;

    enum Format {
        ES,
        COMMON_JS,
        JSON
    }

    /**
     * An import or export declaration, or a call of {@code import} or {@code require} with a string literal.
     *
     * @param target null if there is no such module
     */
    record Dependency(
            ParseTree tree,
            SourceRange literal,
            String specifier,
            @Nullable Path target) {}

    ModuleFile(Path path, String fileText) {
        this.path = path;
        String code = fileText.startsWith("#!") ? "//" + fileText.substring(2) : fileText;
        text = isPackage() ? code.replaceAll("(?<![\\w.'\"])process\\.env\\.NODE_ENV\\b", "'production'") : code;
        if (path.toString().endsWith(".json")) {
            format = Format.JSON;
            return;
        }
        try {
            getSource();
        } catch (IllegalArgumentException _) {
            // The engine reports a syntax error, or accepts syntax that the parser lacks.
            format = Format.ES;
            return;
        }
        format = detectFormat();
        collectDependencies();
    }

    boolean isParsed() {
        return source != null;
    }

    ParsedSource getSource() {
        if (source == null) {
            source = ParsedSource.parse(text, new SourceMap(getDisplayName(), ""));
        }
        return source;
    }

    Set<Scope.Variable> getWrittenVariables() {
        if (writtenVariables == null) {
            writtenVariables = WriteAnalysis.findWrittenVariables(getSource());
        }
        return writtenVariables;
    }

    boolean isPackage() {
        return findPackageRoot() != null;
    }

    /** Returns whether its package declares that the module can be omitted if its exports are unused. */
    boolean isFreeOfSideEffects() {
        Path root = findPackageRoot();
        return format == Format.JSON
                || (root != null
                        && !ModuleResolver.readManifest(root)
                                .path("sideEffects")
                                .asBoolean(true));
    }

    String getDisplayName() {
        Path workingDirectory = Path.of("").toAbsolutePath();
        return (path.startsWith(workingDirectory) ? workingDirectory.relativize(path) : path).toString();
    }

    Path getDirectory() {
        return Objects.requireNonNull(path.getParent());
    }

    private @Nullable Path findPackageRoot() {
        Matcher root = Pattern.compile(".*/node_modules/(@[^/]+/)?[^/]+").matcher(path.toString());
        return root.lookingAt() ? Path.of(root.group()) : null;
    }

    private Format detectFormat() {
        boolean hasModuleSyntax = path.toString().endsWith(".mjs")
                || getSource().tree().sourceElements.stream()
                        .anyMatch(
                                tree -> tree instanceof ImportDeclarationTree || tree instanceof ExportDeclarationTree);
        boolean usesCommonJs = getSource().scopes().listFreeReferences().stream()
                .anyMatch(reference -> List.of("module", "exports", "require").contains(reference.name()));
        return !hasModuleSyntax && usesCommonJs ? Format.COMMON_JS : Format.ES;
    }

    private void collectDependencies() {
        for (ParseTree statement : getSource().tree().sourceElements) {
            if (statement instanceof ImportDeclarationTree declaration) {
                addDependency(statement, declaration.moduleSpecifier, "import");
            } else if (statement instanceof ExportDeclarationTree declaration && declaration.from != null) {
                addDependency(statement, declaration.from, "import");
            }
        }
        for (DynamicImportTree call : getSource().scopes().dynamicImports) {
            if (call.argument instanceof LiteralExpressionTree argument) {
                addDependency(call, argument.literalToken, "import");
            }
        }
        for (Reference reference : getSource().scopes().listFreeReferences()) {
            if (format == Format.COMMON_JS
                    && reference.name().equals("require")
                    && reference.parent() instanceof CallExpressionTree call
                    && call.arguments.arguments.size() == 1
                    && call.arguments.arguments.getFirst() instanceof LiteralExpressionTree argument) {
                addDependency(call, argument.literalToken, "require");
            }
        }
    }

    private void addDependency(ParseTree tree, Token literal, String condition) {
        if (literal.type == TokenType.STRING) {
            String specifier = text.substring(literal.location.start.offset + 1, literal.location.end.offset - 1);
            dependencies.add(new Dependency(
                    tree,
                    literal.location,
                    specifier,
                    ModuleResolver.findModule(specifier, getDirectory(), condition)));
        }
    }
}
