package io.postrider.server.node.policy;

import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.policy.PolicyService;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.ControllerSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the cluster's, the site's and the mailbox's controller for each check of one shard. */
public record ControllerPolicy(
        ControllerCache cache, ControllerQuorum quorum, EventLoop loop, ControllerEvaluator evaluator)
        implements PolicyService {
    /** A catalog that needs longer for a lease may be in another region, and the shard's own voters then answer first. */
    private static final int QUORUM_DELAY_MS = 20;

    @Override
    public void check(List<Check> checks, Consumer<List<@Nullable Failure>> callback) {
        if (checks.isEmpty()) {
            callback.accept(List.of());
            return;
        }
        boolean[] hasStarted = {false};
        Runnable onCurrent = () -> {
            if (!hasStarted[0]) {
                hasStarted[0] = true;
                evaluateChecks(checks, callback);
            }
        };
        cache.checkLease(loop, isCurrent -> {
            if (isCurrent) {
                onCurrent.run();
            }
        });
        if (!hasStarted[0]) {
            loop.schedule(QUORUM_DELAY_MS, TimeUnit.MILLISECONDS, () -> {
                if (!hasStarted[0]) {
                    quorum.readControllers(onCurrent);
                }
            });
        }
    }

    private void evaluateChecks(List<Check> checks, Consumer<List<@Nullable Failure>> callback) {
        Map<String, String> sourcesBySite = cache.getSourcesBySite();
        List<ControllerEvaluator.Call> calls = new ArrayList<>();
        IntArrayList checkIndexes = new IntArrayList();
        String clusterSource = sourcesBySite.get(ControllerSet.CLUSTER_SCOPE);
        for (int index = 0; index < checks.size(); index++) {
            Check check = checks.get(index);
            for (String source :
                    Arrays.asList(clusterSource, sourcesBySite.get(check.site()), check.mailboxController())) {
                if (source != null) {
                    calls.add(new ControllerEvaluator.Call(
                            source, check.hook(), check.request().get()));
                    checkIndexes.add(index);
                }
            }
        }
        List<@Nullable Failure> reasons = Arrays.asList(new Failure[checks.size()]);
        if (calls.isEmpty()) {
            callback.accept(reasons);
            return;
        }
        evaluator.evaluate(calls, results -> {
            for (int callIndex = 0; callIndex < results.size(); callIndex++) {
                int index = checkIndexes.getInt(callIndex);
                if (reasons.get(index) == null) {
                    reasons.set(index, results.get(callIndex));
                }
            }
            callback.accept(reasons);
        });
    }
}
