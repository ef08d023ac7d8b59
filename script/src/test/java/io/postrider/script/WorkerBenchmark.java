package io.postrider.script;

import com.sun.management.OperatingSystemMXBean;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ObjectView;
import io.postrider.protocol.value.ValueWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Drives one worker with the campaign's traffic: two groups per mailbox, Zipf access, 100-byte bodies, 1% sends and about
 * 0.1 commits per run. Arguments: {@code js} or {@code java}, the mailbox count and the duration in seconds. With
 * {@code -DattachAtSecond=N}, new code replaces the second group at that time;
 * {@code -DidleSeconds=N} delays the load. journal/design/handler-speed.md has the command.
 */
public final class WorkerBenchmark {
    private static final int BATCH_MESSAGE_COUNT = 1000;
    private static final String JAVASCRIPT_DIGEST = """
            { createBriefcase: () => ({ count: 0, digest: 0, sum: 0.5, maximum: 0.5, lastKind: '' }),
              onMessage({ body, sender, sequence }, ctx) {
                const briefcase = ctx.briefcase;
                briefcase.count++;
                briefcase.digest = (Math.imul(briefcase.digest, 31) + body.testId + body.payload[3] + sender.length + sequence) | 0;
                briefcase.sum += body.celsius;
                briefcase.maximum = Math.max(briefcase.maximum, body.celsius);
                if (body.kind === 'alarm') briefcase.lastKind = body.kind;
              } }""";
    private static final String JAVASCRIPT_LIMITS = """
            { createBriefcase: () => ({ count: 0, violationCount: 0 }),
              onMessage(message, ctx) {
                ctx.briefcase.count++;
                if (message.body.celsius > ctx.params.maxCelsius) {
                  ctx.briefcase.violationCount++;
                  ctx.send('alerts', { rig: ctx.mailbox, celsius: message.body.celsius, sentAtUs: message.body.sentAtUs });
                }
              } }""";
    private static final String JAVA_TEMPLATE = """
            import io.postrider.protocol.handler.*;
            import io.postrider.protocol.value.*;
            public class Group implements HandlerGroup<int[]> {
                static final ObjectShape BRIEFCASE = ObjectShape.of("count", "digest");
                static final ObjectShape ALERT = ObjectShape.of("rig", "celsius");
                public int[] createBriefcase(Object params) { return new int[2]; }
                public void writeBriefcase(int[] state, ValueWriter writer) { writer.beginObject(BRIEFCASE).writeInt(state[0]).writeInt(state[1]); }
                public int[] readBriefcase(ValueReader reader) { reader.beginObject(); return new int[] {reader.readInt(), reader.readInt()}; }
                public void onMessage(HandlerMessage message, HandlerContext<int[]> context) {
                    int[] state = context.getBriefcase();
                    ObjectView body = message.getFields();
                    state[0]++;
                    STATEMENTS
                }
            }""";

    private final HandlerWorker worker = Fixtures.ENGINE.openWorker(false);
    private final WorkBatch batch = new WorkBatch();
    private final ObjectView briefcaseView = new ObjectView();
    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[][] records = new byte[4096][];
    private final int mailboxCount;
    private final int[] expectedCounts;
    private long runCount;
    private long commitCount;
    private long workerNs;

    private WorkerBenchmark(int mailboxCount) {
        this.mailboxCount = mailboxCount;
        expectedCounts = new int[2 * mailboxCount];
        ObjectShape shape = ObjectShape.of("kind", "testId", "celsius", "sentAtUs", "payload");
        for (int index = 0; index < records.length; index++) {
            byte[] payload = new byte[24];
            random.nextBytes(payload);
            ValueWriter body = new ValueWriter()
                    .beginObject(shape)
                    .writeString(index % 50 == 0 ? "alarm" : "reading")
                    .writeInt(random.nextInt(1 << 20))
                    .writeDouble(random.nextDouble(100))
                    .writeLong(Fixtures.ACCEPTED_AT_MS * 1000 + index)
                    .writeBytes(payload);
            ByteWriter record = new ByteWriter();
            Fixtures.appendRecord(record, "site-" + random.nextInt(400) + "/probe", index + 1, body.toByteArray());
            records[index] = record.toByteArray();
        }
    }

    public static void main(String[] arguments) throws InterruptedException {
        boolean isJava = arguments[0].equals("java");
        String limits = isJava
                ? "if (body.getDouble(\"celsius\") > context.getParams().getDouble(\"maxCelsius\")) context.sendEncoded(\"alerts\", "
                        + "new ValueWriter().beginObject(ALERT).writeString(context.getMailbox()).writeDouble(1.5).toByteArray());"
                : JAVASCRIPT_LIMITS;
        String digest = isJava
                ? "state[1] = state[1] * 31 + body.getInt(\"testId\") + message.getSender().length();"
                : JAVASCRIPT_DIGEST;
        long startNs = System.nanoTime();
        WorkerBenchmark benchmark = new WorkerBenchmark(Integer.parseInt(arguments[1]));
        List<GroupDefinition> groups = List.of(defineGroup(isJava, digest), defineGroup(isJava, limits));
        System.out.printf("start and prepare: %d ms%n", (System.nanoTime() - startNs) / 1_000_000);
        TimeUnit.SECONDS.sleep(Integer.getInteger("idleSeconds", 0));
        long emptyHeapBytes = measureHeapBytes();
        benchmark.attachGroup(0, groups.get(0));
        benchmark.attachGroup(1, groups.get(1));
        System.out.printf(
                "attach: %d ms, %d bytes per idle slot%n",
                benchmark.workerNs / 1_000_000,
                (measureHeapBytes() - emptyHeapBytes) / benchmark.expectedCounts.length);
        for (int second = 0; second < Integer.parseInt(arguments[2]); second++) {
            if (second == Integer.getInteger("attachAtSecond", -1)) {
                benchmark.attachGroup(1, defineGroup(isJava, limits.replace("violationCount", "excessCount")));
            }
            benchmark.runOneSecond(second);
        }
    }

    private static GroupDefinition defineGroup(boolean isJava, String text) {
        byte[] source = (isJava ? JAVA_TEMPLATE.replace("STATEMENTS", text) : text).getBytes(StandardCharsets.UTF_8);
        GroupCode code = new GroupCode(
                isJava ? GroupCode.Language.JAVA_SOURCE : GroupCode.Language.JAVASCRIPT, source, "Group", -1);
        GroupDefinition definition = Fixtures.defineGroup(code, Map.of("maxCelsius", 99), 1000);
        String refusal = Fixtures.prepare(definition);
        if (refusal != null) {
            throw new IllegalStateException(refusal);
        }
        return definition;
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private void attachGroup(int groupIndex, GroupDefinition definition) {
        for (int first = 0; first < mailboxCount; first += BATCH_MESSAGE_COUNT) {
            batch.clear();
            for (int mailbox = first; mailbox < Math.min(mailboxCount, first + BATCH_MESSAGE_COUNT); mailbox++) {
                int slot = 2 * mailbox + groupIndex;
                expectedCounts[slot] = 0;
                batch.loads.add(new WorkBatch.Load(slot, "rig/123456", definition, null));
                Fixtures.addTask(batch, slot, Handler.ATTACH, 1);
            }
            runToCompletion();
        }
    }

    private void runOneSecond(int second) {
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long startCpuNs =
                system.getProcessCpuTime() - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        runCount = 0;
        commitCount = 0;
        workerNs = 0;
        for (long endNs = System.nanoTime() + 1_000_000_000; System.nanoTime() < endNs; ) {
            fillBatch();
            runToCompletion();
        }
        long cpuNs =
                system.getProcessCpuTime() - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNs;
        System.out.printf(
                "second %d: %d ns per run, %d ns of CPU with compilers and GC, %.3f commits per run%n",
                second, workerNs / runCount, cpuNs / runCount, (double) commitCount / runCount);
    }

    private void fillBatch() {
        batch.clear();
        Int2IntOpenHashMap counts = new Int2IntOpenHashMap(BATCH_MESSAGE_COUNT);
        for (int index = 0; index < BATCH_MESSAGE_COUNT; index++) {
            long rank = (long) Math.pow(mailboxCount, random.nextDouble());
            counts.addTo((int) (rank * 7919 % mailboxCount), 1);
        }
        counts.forEach((mailbox, count) -> {
            for (int slot = 2 * mailbox; slot < 2 * mailbox + 2; slot++) {
                Fixtures.addTask(batch, slot, Handler.MESSAGE, count).mustCommit = random.nextInt(100) < 15;
            }
            for (int index = 0; index < count; index++) {
                byte[] record = records[random.nextInt(records.length)];
                batch.records.writeRaw(record, 0, record.length);
            }
        });
        runCount += 2 * BATCH_MESSAGE_COUNT;
    }

    /** Submits the batch until no time slice has cut a task short, and checks the committed counts. */
    private void runToCompletion() {
        for (boolean isFinished = false; !isFinished; ) {
            long startNs = System.nanoTime();
            Fixtures.runBatch(worker, batch);
            workerNs += System.nanoTime() - startNs;
            TaskResult[] results = new TaskResult[batch.getTaskCount()];
            batch.results.forEach(result -> results[result.taskIndex()] = result);
            isFinished = true;
            for (int index = 0; index < results.length; index++) {
                isFinished &= advanceTask(batch.getTask(index), results[index]);
            }
            batch.results.clear();
            batch.loads.clear();
        }
    }

    private boolean advanceTask(WorkBatch.Task task, TaskResult result) {
        if (result instanceof TaskResult.Deferred) {
            return false;
        }
        int completedCount = result == null ? task.runCount : result.completedCount();
        task.runCount -= completedCount;
        task.mustCommit = false;
        for (int index = 0; task.handler == Handler.MESSAGE && index < completedCount; index++) {
            expectedCounts[task.slot]++;
            task.recordPosition += LittleEndian.getInt(batch.records.getArray(), task.recordPosition);
        }
        if (result instanceof TaskResult.Committed commit
                && commit.briefcase() instanceof BriefcaseChange.Whole whole) {
            commitCount++;
            if (briefcaseView.reset(whole.value()).getInt("count") == expectedCounts[task.slot]) {
                return task.runCount == 0;
            }
        }
        if (result != null) {
            throw new IllegalStateException("unexpected result for slot " + task.slot + ": " + result);
        }
        return true;
    }
}
