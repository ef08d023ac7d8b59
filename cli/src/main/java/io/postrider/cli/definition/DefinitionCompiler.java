package io.postrider.cli.definition;

import io.postrider.cli.io.TextFiles;
import io.postrider.cli.module.Bundle;
import io.postrider.cli.module.LoadedModule;
import io.postrider.cli.module.MappedText;
import io.postrider.cli.module.ModuleLoader;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.script.definition.ContextCalls;
import io.postrider.script.definition.DefinitionChecker;
import io.postrider.script.definition.ParsedSource;
import io.postrider.script.definition.SourceMap;
import io.postrider.script.worker.LimitExceededException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.PolyglotException;
import org.graalvm.polyglot.Source;
import org.graalvm.polyglot.SourceSection;
import org.graalvm.polyglot.Value;
import org.graalvm.polyglot.proxy.ProxyExecutable;

/**
 * Checks a script's groups and controllers, which are objects or source text, and returns the code that nodes run.
 * Invalid input causes an {@link IllegalArgumentException}.
 */
public final class DefinitionCompiler {
    private static final String FILE_NAME = "definition";

    private final Context context;
    private final ModuleLoader loader;
    private final Limits limits;
    private final Inspector inspector;
    private final FunctionReader functions;

    private record Definition(String text, String origin, List<String> entryPoints) {}

    public DefinitionCompiler(Context context, ModuleLoader loader, Limits limits) {
        this.context = context;
        this.loader = loader;
        this.limits = limits;
        inspector = new Inspector(evaluateResource("inspection.js"));
        functions = new FunctionReader(context, inspector, loader);
    }

    public GroupCode compileGroup(String name, Value definition) {
        Definition group = compileDefinition(
                DefinitionKind.GROUP, SourceMap.ofGroup(name, "").subject(), definition);
        int handlerMask = group.entryPoints.contains("createBriefcase") ? Handler.ATTACH.getMask() : 0;
        for (Handler handler : Handler.values()) {
            handlerMask |= group.entryPoints.contains(handler.getFunctionName()) ? handler.getMask() : 0;
        }
        return new GroupCode(
                GroupCode.Language.JAVASCRIPT,
                group.text.getBytes(StandardCharsets.UTF_8),
                "",
                handlerMask,
                group.origin);
    }

    public String compileController(Value definition) {
        return compileDefinition(DefinitionKind.CONTROLLER, "controller", definition).text;
    }

    private Definition compileDefinition(DefinitionKind kind, String subject, Value definition) {
        if (definition.isString()) {
            String text = DefinitionChecker.normalizeText(definition.asString());
            SourceMap sourceMap = new SourceMap(subject, "");
            DefinitionChecker.checkSource(text, sourceMap);
            if (!text.startsWith(DefinitionChecker.BUNDLE_PREFIX)) {
                ContextCalls.checkArguments(ParsedSource.parse("(" + text + "\n)", sourceMap), sourceMap, "");
            }
            return new Definition(text, "", checkMembers(kind, sourceMap, evaluateText(text, sourceMap)));
        }
        if (!List.of("Object", "instance", "namespace").contains(inspector.getType(definition))) {
            throw new IllegalArgumentException(subject + ": definition is "
                    + inspector.getText("describeValue", definition) + "; expected an object or source text");
        }
        MappedText literal;
        try {
            literal = new DefinitionPrinter(inspector, functions, limits, subject).printDefinition(definition);
        } catch (LimitExceededException exception) {
            throw exception;
        } catch (IllegalArgumentException _) {
            return compileBundle(kind, subject, definition);
        }
        SourceMap sourceMap = new SourceMap(subject, literal.getOrigin());
        Value evaluated = evaluateText(literal.getText(), sourceMap);
        if (!createComparison(sourceMap, true)
                .execute(definition, evaluated, false)
                .isNull()) {
            return compileBundle(kind, subject, definition);
        }
        return new Definition(
                literal.getText(), literal.getOrigin(), checkMembers(kind, new SourceMap(subject, ""), definition));
    }

    private Definition compileBundle(DefinitionKind kind, String subject, Value definition) {
        BundlePrinter printer = new BundlePrinter(inspector, functions, limits, subject, loader, null);
        try {
            return printBundle(printer, kind, definition);
        } catch (IllegalArgumentException exception) {
            // A class may have created an object that was copied. This comes second, because it may also only refer to
            // it.
            try {
                return printBundle(
                        new BundlePrinter(inspector, functions, limits, subject, loader, printer.listScriptClasses()),
                        kind,
                        definition);
            } catch (IllegalArgumentException _) {
                throw exception;
            }
        }
    }

    /** Returns {@code findDifference} of {@code comparison.js}. Its calls share one table of the objects that correspond. */
    private Value createComparison(SourceMap sourceMap, boolean isLiteral) {
        Set<LoadedModule> modules = Set.copyOf(loader.listShippableModules());
        ProxyExecutable hasOtherLocation = arguments -> {
            // A class without a constructor has no location of its own.
            if (!functions.hasSource(arguments[0])
                    || !functions.hasSource(arguments[1])
                    || functions.isClass(arguments[0])) {
                return functions.hasSource(arguments[0]) != functions.hasSource(arguments[1]);
            }
            SourceSection live = arguments[0].getSourceLocation();
            LoadedModule module = loader.findModule(live.getSource());
            return (arguments[2].asBoolean()
                            && module != null
                            && (!modules.contains(module) || isDeclaredElsewhere(arguments[1], live)))
                    || !sourceMap
                            .formatLocation(arguments[1].getSourceLocation().getStartLine())
                            .endsWith(":" + live.getStartLine());
        };
        return evaluateResource("comparison.js")
                .execute(inspector.functions(), hasOtherLocation, isLiteral, (ProxyExecutable)
                        arguments -> functions.isPackageFunction(arguments[0]));
    }

    /** Distinguishes two functions on one line: the source of {@code live} has the text of {@code shipped} outside that section. */
    private boolean isDeclaredElsewhere(Value shipped, SourceSection live) {
        String text = inspector.getText("getSourceText", shipped);
        return !live.getCharacters().toString().contains(text)
                && live.getSource().getCharacters().toString().contains(text);
    }

    private Value evaluateResource(String name) {
        return context.eval(
                Source.newBuilder("js", TextFiles.readResource("definition/" + name), SourceMap.RUNTIME_FILE)
                        .buildLiteral());
    }

    private Definition printBundle(BundlePrinter printer, DefinitionKind kind, Value definition) {
        String subject = printer.subject;
        MappedText modules = printer.printDefinition(definition);
        SourceMap sourceMap = new SourceMap(subject, modules.getOrigin());
        List<String> entryPoints = checkMembers(kind, sourceMap, definition);
        Value evaluated = evaluateText(modules.getText(), sourceMap);
        printer.checkEquivalence(
                evaluated,
                createComparison(sourceMap, false),
                new HiddenStateCheck(inspector, functions, loader, () -> createComparison(sourceMap, false)));
        TimeZoneCheck.checkBundle(subject, inspector, modules.getText(), evaluated);
        return new Definition(Bundle.addStateGuard(modules.getText(), entryPoints), sourceMap.origin(), entryPoints);
    }

    /** Returns the entry points of {@code definition}. */
    private List<String> checkMembers(DefinitionKind kind, SourceMap sourceMap, Value definition) {
        List<String> entryPoints = kind.listEntryPoints(definition);
        for (String key : Stream.concat(inspector.listKeys(definition).stream(), entryPoints.stream())
                .toList()) {
            Value member = inspector.getValue("getProperty", definition, key);
            String problem = kind.checkMember(inspector, key, member);
            if (problem == null) {
                continue;
            }
            if (!functions.hasSource(member)) {
                throw new IllegalArgumentException(sourceMap.subject() + ": " + problem);
            }
            SourceSection section = member.getSourceLocation();
            String file = section.getSource().getName();
            SourceMap memberMap = file.equals(FILE_NAME)
                    ? sourceMap
                    : new SourceMap(sourceMap.subject(), SourceMap.formatEntry(1, 1, file));
            throw memberMap.createError(section.getStartLine(), problem);
        }
        return entryPoints;
    }

    private Value evaluateText(String text, SourceMap sourceMap) {
        try {
            return context.eval(Source.newBuilder("js", "'use strict';(globalThis)=>(" + text + "\n)", FILE_NAME)
                            .buildLiteral())
                    .execute(inspector.getValue("createGlobalView"));
        } catch (PolyglotException exception) {
            if (exception.isInterrupted()) {
                throw exception;
            }
            String problem = String.valueOf(exception.getMessage())
                    .replaceFirst("(?s)" + FILE_NAME + ":\\d+:\\d+ ([^\\n]*).*", "$1");
            SourceSection section = exception.getSourceLocation();
            throw sourceMap.createError(section == null ? 1 : section.getStartLine(), problem);
        }
    }
}
