package io.postrider.cli.command;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Rules for the commands that follow a glob by scanning its matches repeatedly. */
final class GlobScans {
    private static final long MIN_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** A scan that waited for a failover must not cause a much longer pause. */
    private static final long MAX_PAUSE_NS = TimeUnit.SECONDS.toNanos(10);

    private static final int PAUSE_TO_SCAN_RATIO = 4;

    private GlobScans() {}

    /** Throws unless the client may list names and {@code glob} matches a mailbox. */
    static void requireMatch(ClusterClient client, String glob) {
        boolean isEmpty = client.listNames(glob, 1)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        error instanceof PostriderException failure && failure.getCode() == ErrorCode.UNAUTHORIZED
                                ? new PostriderException(
                                        ErrorCode.UNAUTHORIZED,
                                        "glob '" + glob + "' requires operator.json; a device must pass a mailbox name")
                                : error))
                .join()
                .isEmpty();
        if (isEmpty) {
            throw new PostriderException(ErrorCode.NO_MATCH, "glob '" + glob + "' matches no mailbox");
        }
    }

    /** Returns the pause after the scan that began at {@code startedAtNs}, which limits scans to a fifth of the time. */
    static long computePauseNs(long startedAtNs) {
        return Math.clamp(PAUSE_TO_SCAN_RATIO * (System.nanoTime() - startedAtNs), MIN_PAUSE_NS, MAX_PAUSE_NS);
    }
}
