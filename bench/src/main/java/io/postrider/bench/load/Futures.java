package io.postrider.bench.load;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Waits for many calls at once. */
public final class Futures {
    private Futures() {}

    /** Consumes the whole stream first, so that the calls run concurrently. */
    public static void joinAll(Stream<? extends CompletableFuture<?>> calls) {
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)).join();
    }
}
