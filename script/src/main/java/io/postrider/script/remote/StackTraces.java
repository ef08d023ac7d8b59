package io.postrider.script.remote;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.model.Handler;
import io.postrider.script.definition.SourceMap;
import io.postrider.script.worker.FailureText;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Maps the stack of a JavaScript failure to the user's files. */
final class StackTraces {
    private static final Pattern FRAME =
            Pattern.compile("^    at (.*) \\(definition:(\\d{1,9})\\)$", Pattern.MULTILINE);
    private static final Pattern MEMBER_NAME = Pattern.compile("[a-z]\\w+");

    private static final Pattern THROWN_VALUE = Pattern.compile("\\bthrow\\b(?!\\s*(new )?\\w*Error\\b)");

    private StackTraces() {}

    /**
     * Without frames, the result is the first line of {@code handler}, or of the member whose name is {@code stack}. The name
     * {@code throw} stands for a thrown value that is not an error.
     */
    static String formatStack(String stack, GroupDefinition definition, Handler handler) {
        SourceMap sourceMap = RemoteControllers.createSourceMap(definition);
        String frames = FRAME.matcher(stack)
                .results()
                .filter(frame -> !sourceMap
                        .formatLocation(Integer.parseInt(frame.group(2)))
                        .startsWith(SourceMap.RUNTIME_FILE))
                .map(frame -> formatFrame(frame.group(1), sourceMap.formatLocation(Integer.parseInt(frame.group(2)))))
                .collect(Collectors.joining("\n"));
        if (!frames.isEmpty()) {
            return FailureText.truncate(frames);
        }
        String source = new String(definition.code().content(), StandardCharsets.UTF_8);
        boolean isThrownValue = stack.equals("throw");
        List<MatchResult> statements =
                isThrownValue ? THROWN_VALUE.matcher(source).results().limit(2).toList() : List.of();
        if (statements.size() == 1) {
            return formatFrame(
                    handler.getFunctionName(),
                    sourceMap.formatLocation(
                            countLines(source, statements.getFirst().end())));
        }
        String names = MEMBER_NAME.matcher(stack).matches() && !isThrownValue
                ? stack
                : handler.getFunctionName() + (handler == Handler.ATTACH ? "|createBriefcase" : "");
        Matcher member =
                Pattern.compile("(?<![.\\w])(" + names + ")['\"]?\\s*[:(]").matcher(source);
        return member.find()
                ? formatFrame(member.group(1), sourceMap.formatLocation(countLines(source, member.end(1))))
                : "";
    }

    /** Returns {@code message} after the location of the first frame of a formatted stack, if it has one. */
    static String prependLocation(String stack, String message) {
        return stack.lines()
                .findFirst()
                .map(frame -> frame.replaceFirst("^    at (?:[^(]* \\((.*)\\)$)?", "$1") + ": " + message)
                .orElse(message);
    }

    private static int countLines(String source, int endOffset) {
        return (int) source.substring(0, endOffset).lines().count();
    }

    private static String formatFrame(String functionName, String location) {
        return "    at " + (functionName.isEmpty() ? location : functionName + " (" + location + ")");
    }
}
