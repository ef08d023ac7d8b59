package io.postrider.replication.store;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.replication.disk.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** A segment store on real files, whose loop and executors are one task queue on the test's thread. */
final class StoreFixture implements EventLoop, Closeable {
    static final NodeInfo NODE = new NodeInfo(1, "localhost", 1, 1, "region", "site", "machine");
    static final Membership MEMBERSHIP = new Membership(7, 1, List.of(NODE), List.of());

    final FileDisk disk;
    final SegmentStore store;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final RandomGenerator random = new SplittableRandom();

    StoreFixture(Path directory, ReplicationSettings settings) throws IOException {
        disk = new FileDisk(directory);
        try {
            store = new SegmentStore(
                    new HostEnvironment(
                            NODE,
                            FailureDomain.MACHINE,
                            this,
                            null,
                            disk,
                            this::execute,
                            this::execute,
                            settings,
                            () -> 0),
                    cause -> {
                        throw new UncheckedIOException(cause);
                    });
        } catch (IOException exception) {
            disk.close();
            throw exception;
        }
    }

    static void appendEntry(ShardLog log, long index, long term, byte[] payload) {
        log.appendEntry(new LogRecord(RecordType.DATA, log.getShardId(), index, term, Slice.of(payload)));
    }

    void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.removeFirst().run();
        }
    }

    /** Reads all payloads of a log that was just opened. */
    List<byte[]> loadPayloads(ShardLog log) {
        List<byte[]> payloads = new ArrayList<>();
        for (long index = log.getIndex().getBaseIndex() + 1;
                index <= log.getIndex().getLastIndex();
                index++) {
            log.getCache()
                    .loadEntries(
                            index,
                            index,
                            1,
                            entries -> payloads.add(entries.getFirst().payload().copyBytes()),
                            (_, _) -> payloads.add(null));
        }
        runTasks();
        return payloads;
    }

    @Override
    public void close() throws IOException {
        runTasks();
        store.close();
        runTasks();
        disk.close();
    }

    @Override
    public long getNanoTime() {
        return 0;
    }

    @Override
    public long getWallClockMs() {
        return 0;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Cancellable schedule(long delay, TimeUnit unit, Runnable task) {
        tasks.add(task);
        return () -> tasks.remove(task);
    }
}
