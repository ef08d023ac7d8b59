package io.postrider.protocol.calls;

import java.util.function.IntConsumer;

/** Turns reports of remaining work into the progress of a call. */
final class CountdownProgress implements IntConsumer {
    private final Call<?> call;
    private int totalCount;
    private int lastRemainingCount = -1;

    CountdownProgress(Call<?> call) {
        this.call = call;
    }

    @Override
    public void accept(int remainingCount) {
        if (remainingCount != lastRemainingCount) {
            lastRemainingCount = remainingCount;
            totalCount = Math.max(totalCount, remainingCount);
            call.recordProgress();
            call.reportProgress(totalCount - remainingCount, totalCount);
        }
    }
}
