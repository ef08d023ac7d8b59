package io.postrider.agent.follow;

import io.postrider.agent.follow.FirstScan.FormerPosition;
import io.postrider.agent.spool.Spool;
import io.postrider.agent.spool.SpoolTable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One follower's records in the spool. The follower's thread uses it, and waits while the loop applies each change. */
public final class PositionStore {
    private final String key;
    private final Loop loop;
    private final LineSink sink;
    private final SpoolTable<FormerPosition> formerPositions;
    private final SpoolTable<Follower> followers;
    private final SpoolTable<TrackedFile> trackedFiles;
    private final TreeMap<Long, TrackedFile> records = new TreeMap<>();
    private @Nullable FormerPosition formerPosition;
    private long nextId;

    /** Runs a task on the loop, and returns after it. */
    public interface Loop {
        void runTask(Runnable task);
    }

    /** Takes the lines, on the loop. */
    public interface LineSink {
        /** Returns null if it has appended {@code body} to the spool, and otherwise the reason. */
        @Nullable
        String appendLine(byte[] body);
    }

    /** The first {@code lineCount} lines were taken. */
    record Outcome(int lineCount, @Nullable String refusal) {}

    private record Follower(long nextId) {}

    /** Call it on the loop. {@code key} identifies the follower. */
    public PositionStore(Spool spool, String key, Loop loop, LineSink sink) {
        this.key = key;
        this.loop = loop;
        this.sink = sink;
        formerPositions = spool.openTable(SpoolTable.Id.FILES, FormerPosition.class);
        followers = spool.openTable(SpoolTable.Id.FOLLOWERS, Follower.class);
        trackedFiles = spool.openTable(SpoolTable.Id.TRACKED_FILES, TrackedFile.class);
        formerPosition = formerPositions.get(key);
        Follower follower = followers.get(key);
        nextId = follower == null ? 0 : follower.nextId();
        trackedFiles.copyEntries(key + "\0").values().forEach(file -> records.put(file.id(), file));
    }

    /** Returns 0 before the first scan. */
    long getNextId() {
        return nextId;
    }

    @Nullable
    FormerPosition getFormerPosition() {
        return formerPosition;
    }

    /** Returns them by id. */
    List<TrackedFile> listFiles() {
        return List.copyOf(records.values());
    }

    void replaceFiles(Map<Long, TrackedFile> files, long newNextId) {
        if (files.equals(records) && newNextId == nextId) {
            return;
        }
        loop.runTask(() -> {
            List.copyOf(records.keySet()).stream()
                    .filter(id -> !files.containsKey(id))
                    .forEach(this::deleteRecord);
            files.values().forEach(this::putRecord);
            followers.put(key, new Follower(newNextId));
            formerPositions.remove(key);
        });
        nextId = newNextId;
        formerPosition = null;
    }

    void saveFiles(Collection<TrackedFile> files) {
        loop.runTask(() -> files.forEach(this::putRecord));
    }

    void removeFile(TrackedFile file) {
        loop.runTask(() -> {
            deleteRecord(file.id());
            listFiles().stream()
                    .filter(copy -> copy.sourceId() == file.id())
                    .forEach(copy -> putRecord(copy.withoutSource()));
        });
    }

    /** Appends the bodies up to the first refusal, in one frame with the record for their count. An empty body is skipped. */
    Outcome appendLines(List<byte[]> bodies, IntFunction<TrackedFile> recordByCount) {
        Outcome[] outcome = new Outcome[1];
        loop.runTask(() -> {
            int count = 0;
            String refusal = null;
            while (count < bodies.size() && refusal == null) {
                refusal = bodies.get(count).length == 0 ? null : sink.appendLine(bodies.get(count));
                count += refusal == null ? 1 : 0;
            }
            if (count > 0) {
                putRecord(recordByCount.apply(count));
            }
            outcome[0] = new Outcome(count, refusal);
        });
        return outcome[0];
    }

    private void putRecord(TrackedFile file) {
        if (!file.equals(records.put(file.id(), file))) {
            trackedFiles.put(key + "\0" + file.id(), file);
        }
    }

    private void deleteRecord(long id) {
        records.remove(id);
        trackedFiles.remove(key + "\0" + id);
    }
}
