package io.postrider.protocol.calls;

import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.placement.Placement;
import io.postrider.routing.placement.TargetResolver;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Resolves each target of a bulk call once for all its items, and once more for each round of retries. */
final class SharedResolutions implements Cancellable {
    private final TargetResolver resolver;
    private final boolean isForMoves;
    private final Map<Target, Integer> itemCounts = new HashMap<>();
    private final Map<Key, Resolution> resolutions = new LinkedHashMap<>();

    private record Key(Target target, int retryCount) {}

    SharedResolutions(TargetResolver resolver, boolean isForMoves) {
        this.resolver = resolver;
        this.isForMoves = isForMoves;
    }

    void countItem(Target target) {
        itemCounts.merge(target, 1, Integer::sum);
    }

    /** Lets the first resolution of {@code target} overlap other steps. */
    void prefetchResolution(Target target) {
        resolutions.computeIfAbsent(new Key(target, 0), _ -> new Resolution(target));
    }

    @Override
    public void cancel() {
        resolutions.values().forEach(resolution -> resolution.step.cancel());
    }

    /** Calls one of the callbacks, at once if the result is known. */
    void resolveTarget(
            BulkRun<?>.Item item,
            Target target,
            int retryCount,
            Consumer<Placement> onResolved,
            Consumer<Failure> onFailed) {
        Resolution resolution = resolutions.computeIfAbsent(new Key(target, retryCount), _ -> new Resolution(target));
        if (resolution.placement != null) {
            onResolved.accept(resolution.placement);
        } else if (resolution.failure != null) {
            onFailed.accept(resolution.failure);
        } else {
            item.setStep(Cancellable.NONE);
            resolution.waiters.add(() -> resolveTarget(item, target, retryCount, onResolved, onFailed));
        }
    }

    private final class Resolution {
        private final ArrayDeque<Runnable> waiters = new ArrayDeque<>();
        private final Cancellable step;
        private @Nullable Placement placement;
        private @Nullable Failure failure;

        Resolution(Target target) {
            int probeCount = itemCounts.getOrDefault(target, 1);
            Consumer<Placement> onResolved = result -> notifyWaiters(result, null);
            Consumer<Failure> onFailed = result -> notifyWaiters(null, result);
            Cancellable call = isForMoves
                    ? resolver.resolveMoveTarget(target, probeCount, onResolved, onFailed)
                    : resolver.resolveTarget(target, probeCount, onResolved, onFailed);
            step = () -> {
                call.cancel();
                waiters.clear();
            };
        }

        private void notifyWaiters(@Nullable Placement newPlacement, @Nullable Failure newFailure) {
            placement = newPlacement;
            failure = newFailure;
            while (!waiters.isEmpty()) {
                waiters.removeFirst().run();
            }
        }
    }
}
