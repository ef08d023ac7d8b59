package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.value.JsonValues;
import io.postrider.protocol.value.Values;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** One attached group on its own worker, with the committed state that a shard would keep. */
public final class TestGroup implements AutoCloseable {
    private static final Pattern TYPED_ARRAY = Pattern.compile("\\dArray\\(");

    int maxEffectBytes = WorkBatch.MAX_TASK_EFFECT_BYTES;
    private final HandlerWorker worker;
    private GroupDefinition definition;
    private GroupDefinition previousDefinition;
    private BriefcaseChange committed;
    private boolean loaded;
    /** A worker asks once for runs to be repeated, when their code first adds a property to a long typed array. */
    private int evictionCount;

    public TestGroup(String source) {
        this(Fixtures.defineGroup(source));
    }

    public TestGroup(GroupDefinition definition) {
        this(Fixtures.ENGINE, definition);
    }

    public TestGroup(HandlerEngine engine, GroupDefinition definition) {
        worker = engine.openWorker(false);
        this.definition = definition;
        assertThat(runEvent(Handler.ATTACH)).isInstanceOf(TaskResult.Committed.class);
        assertThat(committed).isNotNull();
    }

    /** Returns the result of one message to a group whose {@code onMessage(message, ctx)} has {@code statements} on line 2. */
    public static TaskResult runStatements(String statements) {
        try (TestGroup group = new TestGroup("{ onMessage(message, ctx) {\n" + statements + "\n} }")) {
            return group.handle(0);
        }
    }

    public TaskResult handle(Object... bodies) {
        return handleEncoded(Arrays.stream(bodies).map(Values::encode).toList());
    }

    public TaskResult handleEncoded(List<byte[]> bodies) {
        WorkBatch batch = new WorkBatch();
        Fixtures.addTask(batch, 0, Handler.MESSAGE, bodies.size()).mustCommit = true;
        for (int index = 0; index < bodies.size(); index++) {
            Fixtures.appendRecord(batch.records, "sonde-é", index + 1, bodies.get(index));
        }
        return runBatch(batch);
    }

    /** Returns null if the run completed and was not committed. */
    public TaskResult handleOne(Object body, boolean mustCommit) {
        WorkBatch batch = new WorkBatch();
        Fixtures.addTask(batch, 0, Handler.MESSAGE, 1).mustCommit = mustCommit;
        Fixtures.appendRecord(batch.records, "sonde-é", 1, Values.encode(body));
        return runBatch(batch);
    }

    /** Handles the messages and returns their briefcase change. */
    public BriefcaseChange commit(Object... bodies) {
        TaskResult result = handle(bodies);
        // The search for a ring's index in an earlier commit may have discarded the group's classes, once.
        if (result instanceof TaskResult.Evicted
                && definition.code().language() != GroupCode.Language.JAVASCRIPT
                && evictionCount++ == 0) {
            result = handle(bodies);
        }
        assertThat(result).isInstanceOf(TaskResult.Committed.class);
        int count = result.completedCount();
        return count < bodies.length
                ? commit(Arrays.copyOfRange(bodies, count, bodies.length))
                : ((TaskResult.Committed) result).briefcase();
    }

    public TaskResult runEvent(Handler handler) {
        WorkBatch batch = new WorkBatch();
        Fixtures.addTask(batch, 0, handler, 1);
        return runBatch(batch);
    }

    public TaskResult expireTimer(Uncertainty uncertainty) {
        WorkBatch batch = new WorkBatch();
        WorkBatch.Task task = Fixtures.addTask(batch, 0, Handler.TIMER, 1);
        task.uncertainty = uncertainty;
        return runBatch(batch);
    }

    public TaskResult replace(GroupDefinition replacement) {
        previousDefinition = definition;
        definition = replacement;
        simulateMove();
        TaskResult result = runEvent(Handler.REPLACE);
        previousDefinition = null;
        return result;
    }

    /** Makes the next task start from the committed bytes. */
    public void simulateMove() {
        loaded = false;
    }

    public void replaceBriefcase(BriefcaseChange briefcase) {
        committed = briefcase;
        simulateMove();
    }

    private boolean mayRepeatRuns() {
        return TYPED_ARRAY
                .matcher(new String(definition.code().content(), StandardCharsets.UTF_8))
                .find();
    }

    public BriefcaseChange getCommittedBriefcase() {
        return committed;
    }

    public long getStoredByteCount() {
        return Briefcase.measureChange(committed);
    }

    public byte[] encodeBriefcase() {
        return Values.encodeBriefcase(committed);
    }

    public Object getBriefcase() {
        return Values.decode(Values.encodeBriefcase(committed));
    }

    public String getBriefcaseJson() {
        return JsonValues.toJson(Slice.of(Values.encodeBriefcase(committed)))
                .toString()
                .replace('"', '\'');
    }

    @Override
    public void close() {
        Fixtures.LOOP.execute(worker::close);
    }

    private TaskResult runBatch(WorkBatch batch) {
        if (!loaded) {
            batch.loads.add(new WorkBatch.Load(0, "rig/1", definition, committed, previousDefinition));
        }
        batch.getTask(0).maxEffectBytes = maxEffectBytes;
        Fixtures.runBatch(worker, batch);
        if (batch.results.isEmpty() && !batch.getTask(0).mustCommit) {
            loaded = true;
            return null;
        }
        assertThat(batch.results).hasSize(1);
        TaskResult result = batch.results.getFirst();
        if (result instanceof TaskResult.Evicted && mayRepeatRuns() && evictionCount++ == 0) {
            batch.results.clear();
            batch.loads.clear();
            loaded = false;
            return runBatch(batch);
        }
        loaded = result instanceof TaskResult.Committed;
        if (result instanceof TaskResult.Committed commit && commit.briefcase() != null) {
            applyChange(commit.briefcase());
        }
        return result;
    }

    private void applyChange(BriefcaseChange change) {
        if (change instanceof BriefcaseChange.Patch patch && !patch.reset()) {
            List<BriefcaseChange.KeyChange> keys = new ArrayList<>(((BriefcaseChange.Patch) committed).keys());
            keys.addAll(patch.keys());
            committed = new BriefcaseChange.Patch(
                    true,
                    Values.collectFields(new BriefcaseChange.Patch(true, keys)).entrySet().stream()
                            .map(field -> new BriefcaseChange.KeyChange(field.getKey(), field.getValue()))
                            .toList());
        } else {
            committed = change;
        }
    }
}
