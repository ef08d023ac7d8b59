package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.HandlerRuntime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The refusal of {@code setParams} describes the state of a pending replacement with a replay. */
class FailedReplacementMessageTest {
    private static final String NAME = "rig";
    private static final Selector RIG = Selector.of(NAME);
    private static final String CHECK = "check";

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));

    @Test
    void setParamsReportsARunningReplacementAsReplaying() {
        startReplacement(false);

        assertThat(callSetParams()).contains("still replaying");
    }

    @Test
    @ExpectedToFail(value = "N324", withExceptions = AssertionError.class)
    void setParamsDoesNotReportAFailedReplacementAsReplaying() {
        startReplacement(true);

        assertThat(callSetParams()).doesNotContain("still replaying");
    }

    /** The replay takes 10 s, unless its first run fails. */
    private void startReplacement(boolean isFaulty) {
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        scenario.cluster.await(scenario.operator.createMailbox(
                new MailboxSpec(NAME, target, List.of(defineCheck("version 1")), null, Retention.ofBytes(1L << 40))));
        scenario.sendMessages(scenario.openStream(NAME), 100);
        scenario.waitUntilHandled(NAME);
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.setDurationMs(100);
                if (isFaulty) {
                    run.throwError("bad reading");
                }
            }
        });
        scenario.cluster.await(scenario.operator.replaceGroup(RIG, defineCheck("version 2"), ReplayOptions.FROM_START));
        if (isFaulty) {
            scenario.assertFailure(scenario.operator.waitUntilHandled(RIG), ErrorCode.GROUP_SUSPENDED, "bad reading");
        }
    }

    /** Returns the error message, which is empty if the call succeeds. */
    private String callSetParams() {
        return scenario.cluster.await(scenario.operator
                .setParams(RIG, CHECK, _ -> Values.encode(Map.of("limit", 1)), false)
                .handle((_, exception) -> exception == null ? "" : exception.getMessage()));
    }

    private static GroupSpec defineCheck(String source) {
        return HandlerRuntime.defineGroup(CHECK, source, Handler.MESSAGE.getMask(), null);
    }
}
