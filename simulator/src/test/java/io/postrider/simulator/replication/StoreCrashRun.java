package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.replication.disk.DiskFullException;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.SegmentStore;
import io.postrider.replication.store.ShardLog;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.environment.SimulatedExecutor;
import io.postrider.simulator.environment.SimulatedLoop;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.environment.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Random changes to one segment store, with crashes between any two disk operations. No peer can repair a loss. */
final class StoreCrashRun {
    private static final int CRASH_COUNT = 20;
    private static final int MAX_ACTION_COUNT = 200;
    private static final NodeInfo NODE = new NodeInfo(1, "host", 1, 1, "region", "site", "machine");

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Host host;
    private final List<LogModel> models = new ArrayList<>();
    private final List<Action> actions = new ArrayList<>();
    private SimulatedDisk disk;

    /** The number of disk operations before the next crash. */
    private long remainingOperationCount;

    private enum Action {
        APPEND,
        COMMIT,
        OVERWRITE,
        RESTORE,
        RELOCATE,
        TAKE_SNAPSHOT,
        INSTALL_SNAPSHOT,
        DISCARD,
        READ,
        TICK,
        CHANGE_FREE_SPACE
    }

    private record OpenStore(SimulatedProcess process, SegmentStore store, List<ModelledShard> shards) {}

    StoreCrashRun(long seed) {
        scheduler = new Scheduler(seed);
        random = scheduler.getRandom();
        host = new SimulatedNetwork(scheduler).addHost("host");
        disk = new SimulatedDisk(scheduler);
        for (long count = scheduler.drawLogUniform(1, 8); count > 0; count--) {
            models.add(new LogModel(models.size()));
        }
        // Each seed has its own mix, so that some have long uncommitted tails and others none.
        for (Action action : Action.values()) {
            int minWeight = action == Action.APPEND || action == Action.TICK ? 4 : 0;
            int maxWeight = action == Action.DISCARD || action == Action.CHANGE_FREE_SPACE ? 1 : 5;
            for (int count = minWeight + (random.nextBoolean() ? random.nextInt(maxWeight + 1) : 0);
                    count > 0;
                    count--) {
                actions.add(action);
            }
        }
    }

    void runCrashes() throws IOException {
        for (int count = 0; count < CRASH_COUNT; count++) {
            runUntilCrash();
            checkDisk();
        }
    }

    private void runUntilCrash() throws IOException {
        SimulatedProcess process = new SimulatedProcess(scheduler, host, "store");
        SimulatedDisk current = disk;
        remainingOperationCount = scheduler.drawLogUniform(1, 2000);
        current.setObserver(new SimulatedDisk.Observer() {
            @Override
            public void onCrashPoint() {
                if (--remainingOperationCount == 0) {
                    crashProcess(process);
                }
            }
        });
        OpenStore open = openStore(process, current, models);
        if (process.isAlive()) {
            open.shards().forEach(ModelledShard::selectVersion);
        }
        long maxGapMicros = scheduler.drawLogUniform(100, 20_000);
        for (int count = 0; count < MAX_ACTION_COUNT && process.isAlive(); count++) {
            runAction(scheduler.drawElement(actions), open, current);
            scheduler.runForMicros(random.nextLong(maxGapMicros));
        }
        crashProcess(process);
    }

    private void crashProcess(SimulatedProcess process) {
        if (process.isAlive()) {
            process.kill();
            disk = random.nextInt(5) == 0 ? disk.copyAfterProcessCrash() : disk.copyAfterPowerLoss();
            disk.removeFaults();
        }
    }

    private void runAction(Action action, OpenStore open, SimulatedDisk current) throws IOException {
        int shardId = (int) scheduler.drawLogUniform(1, models.size()) - 1;
        ModelledShard shard = open.shards().get(shardId);
        scheduler.trace(() ->
                action + " on shard " + shardId + " at " + models.get(shardId).getLatest());
        switch (action) {
            case APPEND -> shard.appendEntries();
            case COMMIT -> shard.commitEntries();
            case OVERWRITE -> shard.overwriteTail();
            case RESTORE -> shard.restoreTail();
            case RELOCATE -> shard.relocateEntries();
            case TAKE_SNAPSHOT -> shard.takeSnapshot();
            case INSTALL_SNAPSHOT -> {
                try {
                    shard.installSnapshot();
                } catch (DiskFullException _) {
                    current.removeFaults();
                }
            }
            case DISCARD -> shard.discardContent();
            case READ -> {
                if (!shard.isReading()) {
                    shard.checkEntries();
                    shard.checkSnapshot();
                }
            }
            case TICK -> {
                open.shards().forEach(ModelledShard::onTick);
                open.store().onTick();
            }
            case CHANGE_FREE_SPACE -> {
                current.limitFreeBytes(scheduler.drawLogUniform(1, 1 << 19) - 1);
                scheduler.scheduleMs(random.nextInt(50), current::removeFaults);
            }
        }
    }

    /** Works on a copy, so that the next crash can interrupt the first start after this one. */
    private void checkDisk() throws IOException {
        OpenStore open = openStore(
                new SimulatedProcess(scheduler, host, "check"),
                disk.copyAfterProcessCrash(),
                models.stream().map(LogModel::copy).toList());
        for (ModelledShard shard : open.shards()) {
            shard.selectVersion();
            shard.checkEntries();
            shard.checkSnapshot();
        }
        assertThat(scheduler.runUntil(() -> open.shards().stream().noneMatch(ModelledShard::isReading), 600_000))
                .isTrue();
        open.process().kill();
    }

    private OpenStore openStore(SimulatedProcess process, SimulatedDisk storeDisk, List<LogModel> storeModels)
            throws IOException {
        long logDelayNanos = scheduler.drawLogUniform(100_000, 10_000_000);
        long bulkDelayNanos = scheduler.drawLogUniform(100_000, 100_000_000);
        HostEnvironment environment = new HostEnvironment(
                NODE,
                FailureDomain.MACHINE,
                new SimulatedLoop(process),
                null,
                storeDisk,
                new SimulatedExecutor(process, () -> logDelayNanos),
                new SimulatedExecutor(process, () -> bulkDelayNanos),
                ReplicationSettings.TINY,
                () -> 0);
        SegmentStore store = new SegmentStore(environment, cause -> {
            throw new UncheckedIOException(cause);
        });
        List<ModelledShard> shards = new ArrayList<>();
        for (LogModel model : storeModels) {
            ShardLog log = store.findLog(model.shardId);
            if (log == null) {
                log = store.createLog(new Membership(model.shardId, 1, List.of(NODE), List.of()));
            }
            shards.add(new ModelledShard(new ReplicaContext(environment, store, null, log), model));
        }
        return new OpenStore(process, store, shards);
    }
}
