package io.postrider.script.js;

import com.oracle.truffle.api.TruffleStackTrace;
import com.oracle.truffle.api.TruffleStackTraceElement;
import com.oracle.truffle.api.nodes.RootNode;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.js.runtime.GraalJSException;
import io.postrider.script.worker.RunStoppedError;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Formats the frames of a failure that belong to a user's definition. */
final class JsStackTraces {
    static final int MAX_FRAME_COUNT = 10;

    private JsStackTraces() {}

    static String formatStack(Throwable failure, SourceMap sourceMap) {
        List<String> frames = new ArrayList<>();
        Throwable origin =
                failure instanceof RunStoppedError ? Objects.requireNonNullElse(failure.getCause(), failure) : failure;
        if (origin instanceof GraalJSException exception) {
            for (GraalJSException.JSStackTraceElement frame : exception.getJSStackTrace()) {
                if (DefinitionSource.FILE_NAME.equals(String.valueOf(frame.getFileName()))) {
                    frames.add(formatFrame(
                            frame.getFunctionName().toString(), sourceMap.formatLocation(frame.getLineNumber())));
                }
            }
        }
        if (frames.isEmpty()) {
            addTruffleFrames(origin, sourceMap, frames);
        }
        return String.join("\n", frames);
    }

    /** Errors from outside JavaScript, such as OutOfMemoryError, carry only Truffle's frames. */
    private static void addTruffleFrames(Throwable failure, SourceMap sourceMap, List<String> frames) {
        List<TruffleStackTraceElement> elements = TruffleStackTrace.getStackTrace(failure);
        for (int index = 0; elements != null && index < elements.size() && frames.size() < MAX_FRAME_COUNT; index++) {
            RootNode root = elements.get(index).getTarget().getRootNode();
            SourceSection section = Objects.requireNonNullElse(
                            elements.get(index).getLocation(), root)
                    .getEncapsulatingSourceSection();
            if (section != null && section.getSource().getName().equals(DefinitionSource.FILE_NAME)) {
                frames.add(formatFrame(root.getName(), sourceMap.formatLocation(section.getStartLine())));
            }
        }
    }

    private static String formatFrame(@Nullable String functionName, String location) {
        boolean isAnonymous = functionName == null || functionName.isEmpty() || functionName.startsWith(":");
        return "    at " + (isAnonymous ? location : functionName + " (" + location + ")");
    }
}
