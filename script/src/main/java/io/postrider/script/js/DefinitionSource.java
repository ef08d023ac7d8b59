package io.postrider.script.js;

import com.oracle.truffle.api.RootCallTarget;
import com.oracle.truffle.api.source.Source;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import org.jspecify.annotations.Nullable;

/** The checked source text of a definition. The engine keeps its compiled code for as long as this object lives. */
final class DefinitionSource {
    static final String FILE_NAME = "definition";

    private final DefinitionKind kind;
    private final Source source;

    /** Throws {@link IllegalArgumentException} if {@link SyntaxChecker} refuses {@code text}. */
    DefinitionSource(DefinitionKind kind, String text, SourceMap sourceMap) {
        this.kind = kind;
        source = Source.newBuilder("js", checkText(text, sourceMap), FILE_NAME).build();
    }

    /** Returns the program that evaluates {@code text}, after {@link SyntaxChecker} has accepted it. */
    static String checkText(String text, SourceMap sourceMap) {
        String program = "'use strict';(" + normalizeText(text) + "\n)";
        return CatchSafepoints.insertPolls(program, SyntaxChecker.checkProgram(program, sourceMap));
    }

    /** Removes a byte order mark, carriage returns and a final semicolon, none of which changes the meaning. */
    static String normalizeText(String text) {
        String stripped = text.replace("\r\n", "\n").stripTrailing();
        return stripped.substring(
                stripped.startsWith("\uFEFF") ? 1 : 0, stripped.length() - (stripped.endsWith(";") ? 1 : 0));
    }

    /** Evaluates the definition in {@code realm} and checks its members. */
    JSObject evaluate(JSRealm realm, SourceMap sourceMap) {
        JSObject definition = (JSObject) realm.getEnv().parsePublic(source).call();
        for (TruffleString key : JSObject.enumerableOwnNames(definition)) {
            Object member = JSObject.get(definition, key);
            String problem = kind.checkMember(key.toString(), member);
            if (problem != null) {
                SourceSection section = member instanceof JSFunctionObject function ? findSection(function) : null;
                throw section != null
                        ? sourceMap.createError(section.getStartLine(), problem)
                        : new IllegalArgumentException(sourceMap.subject() + ": " + problem);
            }
        }
        return definition;
    }

    /** Returns the source of {@code function}, or null if it is built in or bound. */
    static @Nullable SourceSection findSection(JSFunctionObject function) {
        return JSFunction.isBuiltin(function) || JSFunction.isBoundFunction(function)
                ? null
                : ((RootCallTarget) JSFunction.getCallTarget(function))
                        .getRootNode()
                        .getSourceSection();
    }
}
