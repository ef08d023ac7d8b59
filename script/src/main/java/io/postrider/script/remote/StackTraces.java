package io.postrider.script.remote;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.model.Handler;
import io.postrider.script.definition.SourceMap;
import io.postrider.script.worker.FailureText;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Maps the stack of a JavaScript failure to the user's files. */
final class StackTraces {
    private static final Pattern FRAME =
            Pattern.compile("^    at (.*) \\(definition:(\\d{1,9})\\)$", Pattern.MULTILINE);
    private static final Pattern MEMBER_NAME = Pattern.compile("[a-z]\\w+");

    private StackTraces() {}

    /**
     * V8 has no frames for a stopped run or a thrown primitive. The result is then the first line of {@code handler}, or of the
     * member whose name is {@code stack}.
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
        String names = MEMBER_NAME.matcher(stack).matches()
                ? stack
                : handler.getFunctionName() + (handler == Handler.ATTACH ? "|createBriefcase" : "");
        String source = new String(definition.code().content(), StandardCharsets.UTF_8);
        Matcher member =
                Pattern.compile("(?<![.\\w])(" + names + ")['\"]?\\s*[:(]").matcher(source);
        return member.find()
                ? formatFrame(member.group(1), sourceMap.formatLocation((int)
                        source.substring(0, member.end(1)).lines().count()))
                : "";
    }

    private static String formatFrame(String functionName, String location) {
        return "    at " + (functionName.isEmpty() ? location : functionName + " (" + location + ")");
    }
}
