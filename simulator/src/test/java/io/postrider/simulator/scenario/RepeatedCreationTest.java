package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A creation of a name that is in use succeeds only if that mailbox is the one that the caller asks for. */
class RepeatedCreationTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final GroupSpec limits = defineGroup("limits", "version 1", Map.of("maxCelsius", 100));

    @Test
    void otherSpecIsRefused() {
        GroupSpec archive = defineGroup("archive", "version 1", Map.of());
        scenario.cluster.await(createRig(null, limits, archive));
        scenario.assertFailure(
                createRig(null, defineGroup("limits", "version 1", Map.of("maxCelsius", 80)), archive),
                ErrorCode.GROUP_CONFLICT,
                "'limits' has other");
        scenario.assertFailure(
                createRig(null, limits, defineGroup("archive", "version 2", Map.of())),
                ErrorCode.GROUP_CONFLICT,
                "'archive' has other");
        scenario.assertFailure(createRig(null, limits), ErrorCode.GROUP_CONFLICT, "also has the group 'archive'");
        scenario.assertFailure(
                createRig(null, limits, archive, defineGroup("extra", "version 1", Map.of())),
                ErrorCode.GROUP_CONFLICT,
                "has no group 'extra'");
        scenario.assertFailure(createRig("none", limits, archive), ErrorCode.GROUP_CONFLICT, "controller");
    }

    @Test
    void originalCurrentAndEmptySpecsAreAcceptedAfterAReplacementAndAMove() {
        TreeMap<String, Object> params = new TreeMap<>(Map.of("low", 1, "high", 2));
        scenario.cluster.await(createRig(null, limits, defineGroup("range", "version 1", params)));
        GroupSpec replacement = defineGroup("range", "version 2", params);
        scenario.cluster.await(scenario.operator.replaceGroup(Selector.of("rig"), replacement));
        scenario.moveMailbox("rig", scenario.getMachine(1));
        scenario.cluster.await(createRig(null, defineGroup("range", "version 1", params.reversed()), limits));
        scenario.cluster.await(createRig(null, limits, replacement));
        scenario.cluster.await(createRig(null));
        assertThat(scenario.history
                        .findMailbox("rig")
                        .state
                        .findGroup("range")
                        .getLatestDefinition()
                        .codeHash())
                .isEqualTo(replacement.code().computeHash());
    }

    @Test
    void nameMayBeListedTwiceOnlyWithTheSameGroups() {
        Function<Integer, MailboxSpec> createSpec = maxCelsius -> new MailboxSpec(
                "rig", Target.ANY, List.of(defineGroup("limits", "version 1", Map.of("maxCelsius", maxCelsius))), null);
        scenario.assertFailure(
                scenario.operator.createMailboxes(List.of(createSpec.apply(100), createSpec.apply(80))),
                ErrorCode.INVALID_ARGUMENT,
                "listed twice");
        scenario.cluster.await(scenario.operator.createMailboxes(List.of(createSpec.apply(80), createSpec.apply(80))));
    }

    @Test
    void creationDuringADeletionIsRefused() {
        scenario.cluster.await(createRig(null, limits));
        scenario.cluster.getHandlers().setBehavior(run -> run.setDurationMs(800));
        CompletableFuture<Void> deletion = scenario.operator.deleteMailbox(Selector.of("rig"), false);
        scenario.cluster.waitUntil("the deletion has begun", scenario.history.findMailbox("rig")::isDeletionStarted);
        scenario.assertFailure(createRig(null, limits), ErrorCode.MAILBOX_DELETING, "'rig'");
        scenario.cluster.await(deletion);
        scenario.cluster.await(createRig(null, limits));
        assertThat(scenario.history.mailboxes).hasSize(2);
    }

    private CompletableFuture<Void> createRig(String controller, GroupSpec... groups) {
        return scenario.operator.createMailbox(
                new MailboxSpec("rig", Target.ofMachine("machine-0"), List.of(groups), controller));
    }

    private static GroupSpec defineGroup(String name, String code, Map<String, Object> params) {
        return new GroupSpec(name, HandlerRuntime.defineGroup(name, code).code(), Values.encode(params), null, 0);
    }
}
