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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the cluster's, the site's and the mailbox's controller for each check of one shard. */
public record ControllerPolicy(
        ControllerCache cache, ControllerQuorum quorum, EventLoop loop, ControllerEvaluator evaluator)
        implements PolicyService {
    @Override
    public void check(List<Check> checks, Consumer<List<@Nullable Failure>> callback) {
        if (checks.isEmpty()) {
            callback.accept(List.of());
            return;
        }
        cache.checkLease(loop, isCurrent -> {
            if (isCurrent) {
                evaluateChecks(checks, callback);
            } else {
                quorum.readControllers(() -> evaluateChecks(checks, callback));
            }
        });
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
