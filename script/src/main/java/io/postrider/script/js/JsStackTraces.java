package io.postrider.script.js;

import com.oracle.truffle.api.TruffleStackTrace;
import com.oracle.truffle.api.TruffleStackTraceElement;
import com.oracle.truffle.api.nodes.Node;
import com.oracle.truffle.api.nodes.RootNode;
import com.oracle.truffle.api.source.SourceSection;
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
        List<TruffleStackTraceElement> elements =
                Objects.requireNonNullElse(TruffleStackTrace.getStackTrace(origin), List.of());
        // The function that contains a compiled loop has two frames, and only the loop's has a location.
        RootNode loopOwner = null;
        for (int index = 0; index < elements.size() && frames.size() < MAX_FRAME_COUNT; index++) {
            RootNode root = elements.get(index).getTarget().getRootNode();
            Node location = Objects.requireNonNullElse(elements.get(index).getLocation(), root);
            SourceSection section = location.getEncapsulatingSourceSection();
            if (root != loopOwner
                    && section != null
                    && section.getSource().getName().equals(DefinitionSource.FILE_NAME)) {
                frames.add(formatFrame(
                        location.getRootNode().getName(), sourceMap.formatLocation(section.getStartLine())));
            }
            loopOwner = location.getRootNode() == root ? null : location.getRootNode();
        }
        return String.join("\n", frames);
    }

    static String formatFrame(@Nullable String functionName, String location) {
        boolean isAnonymous = functionName == null || functionName.isEmpty() || functionName.startsWith(":");
        return "    at " + (isAnonymous ? location : functionName + " (" + location + ")");
    }
}
