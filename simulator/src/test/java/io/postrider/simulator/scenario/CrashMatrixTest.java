package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Stops each participant of a move, a create and a delete at each of its log entries. The operation and all sends must
 * finish while that machine is still away.
 */
class CrashMatrixTest {
    private static final String MAILBOX = "rig";
    private static final int MACHINE_COUNT = 4;

    private Scenario scenario;

    enum Call {
        MOVE(Scenario.MOVE_STEPS.toArray(String[]::new)),
        CREATE("ReserveNames", "InstallMailboxes", "ConfirmInstall"),
        DELETE("Delete", "ChangeLocations", "ForgetDeletion");

        @SuppressWarnings("ImmutableEnumChecker")
        private final List<String> steps;

        Call(String... steps) {
            this.steps = List.of(steps);
        }
    }

    /** The source hosts the mailbox first. For a create and a delete, the destination is one more bystander. */
    enum FaultTarget {
        SOURCE,
        DESTINATION,
        DIRECTORY,
        CATALOG
    }

    enum Fault {
        KILL,
        FREEZE,
        CUT_OFF
    }

    /** {@code afterApply} lets the leader apply the entry and send what follows from it before the fault. */
    record Cell(int seed, Call call, String step, boolean afterApply, FaultTarget faultTarget, Fault fault) {}

    static List<Cell> listCells() {
        List<Cell> cells = new ArrayList<>();
        for (Call call : Call.values()) {
            for (String step : call.steps) {
                for (FaultTarget faultTarget : FaultTarget.values()) {
                    for (Fault fault : Fault.values()) {
                        cells.add(new Cell(cells.size(), call, step, false, faultTarget, fault));
                        cells.add(new Cell(cells.size(), call, step, true, faultTarget, fault));
                    }
                }
            }
        }
        return cells;
    }

    @ParameterizedTest
    @MethodSource("listCells")
    void operationFinishesWithoutTheFailedMachine(Cell cell) {
        scenario = new Scenario(cell.seed(), Scenario.createSpec(MACHINE_COUNT));
        scenario.cluster.getHandlers().setBehavior(run -> run.writeField(run.getParent() == null ? 1500 : 0));
        Map<FaultTarget, SimulatedMachine> machines = assignMachines();
        SendStream stream = null;
        if (cell.call() != Call.CREATE) {
            scenario.createMailbox(MAILBOX, machines.get(FaultTarget.SOURCE), "counter");
            stream = scenario.openStream(MAILBOX);
            scenario.startTraffic(stream, 20_000);
        }
        CompletableFuture<Void> injected = scheduleFault(cell, machines.get(cell.faultTarget()));

        scenario.cluster.await(
                switch (cell.call()) {
                    case MOVE ->
                        scenario.startMove(MAILBOX, machines.get(FaultTarget.DESTINATION))
                                .handle((results, error) ->
                                        checkMoveResult(cell, machines.get(FaultTarget.DESTINATION), results, error));
                    case CREATE -> scenario.startCreation(MAILBOX, machines.get(FaultTarget.SOURCE), "counter");
                    case DELETE -> scenario.operator.deleteMailbox(Selector.of(MAILBOX), false);
                });
        scenario.cluster.await(injected);
        scenario.stopTraffic();
        stream = stream == null ? scenario.openStream(MAILBOX) : stream;
        scenario.waitUntilAnswered(stream);

        assertThat(scenario.history.mailboxes).hasSize(1);
        MailboxHistory mailbox = scenario.history.mailboxes.values().iterator().next();
        assertThat(mailbox.locations).hasSize(cell.call() == Call.MOVE ? 2 : 1);
        assertThat(mailbox.phase)
                .isEqualTo(cell.call() == Call.DELETE ? MailboxHistory.Phase.DELETED : MailboxHistory.Phase.SERVED);
        scenario.finishAndCheck();
        assertThat(mailbox.groups.get(1).countRuns(Handler.MESSAGE))
                .isPositive()
                .isEqualTo(stream.acceptedCount);
    }

    /**
     * Each cell has one correct result. If the target machine stops before the arrival is committed, the mailbox arrives
     * on another replica of its shard. It has then never served on the target, so the call must not succeed.
     */
    private static Void checkMoveResult(
            Cell cell, SimulatedMachine target, Map<String, OperationResult.Located> results, Throwable error) {
        if (cell.faultTarget() == FaultTarget.DESTINATION
                && Scenario.MOVE_STEPS.indexOf(cell.step()) < Scenario.MOVE_STEPS.indexOf("ApplyLastChunk")) {
            assertThat(error).isInstanceOfSatisfying(PostriderException.class, exception -> {
                assertThat(exception.getCode()).isEqualTo(ErrorCode.NO_LIVE_NODE);
                assertThat(exception.getOutcome()).isEqualTo(PostriderException.Outcome.UNKNOWN);
            });
        } else {
            assertThat(error).isNull();
            assertThat(results.get(MAILBOX).node().machine()).isEqualTo(target.getName());
            assertThat(results.get(MAILBOX).location().epoch()).isEqualTo(2);
        }
        return null;
    }

    private Map<FaultTarget, SimulatedMachine> assignMachines() {
        SimulatedMachine directory = scenario.getLeaderMachine(ShardIds.getDirectoryShard(MAILBOX));
        SimulatedMachine catalog = scenario.getLeaderMachine(ShardIds.CATALOG);
        List<SimulatedMachine> others = new ArrayList<>(scenario.cluster.getMachines());
        others.removeAll(List.of(directory, catalog));
        return Map.of(
                FaultTarget.SOURCE,
                others.get(0),
                FaultTarget.DESTINATION,
                others.get(1),
                FaultTarget.DIRECTORY,
                directory,
                FaultTarget.CATALOG,
                catalog);
    }

    private CompletableFuture<Void> scheduleFault(Cell cell, SimulatedMachine machine) {
        CompletableFuture<Void> injected = new CompletableFuture<>();
        Runnable fault = () -> {
            switch (cell.fault()) {
                case KILL -> machine.kill();
                case FREEZE -> machine.pause();
                case CUT_OFF -> scenario.cluster.getNetwork().isolateHost(machine.getHost());
            }
            injected.complete(null);
        };
        return scenario.runAtStep(
                        cell.step(), cell.afterApply() ? () -> scenario.scheduler.scheduleMicros(150, fault) : fault)
                .thenCompose(_ -> injected);
    }
}
