package io.postrider.server.local;

import java.nio.file.Path;
import java.util.List;

/** Waits for a local cluster to serve. */
final class ReadinessCheck {
    private ReadinessCheck() {}

    static void waitUntilServing(Path operatorFile, List<NodeController> expected) {
        expected.forEach(NodeController::requireRunning);
        throw new IllegalStateException("the nodes of " + operatorFile + " have no runtime yet");
    }
}
