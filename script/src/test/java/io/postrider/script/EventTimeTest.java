package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.value.Values;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The rules of {@code TaskTimers}, in both languages. A message's sequence selects what its run does. */
class EventTimeTest {
    private static final long EVENT_TIME_MS = 5000;
    private static final int RESET = 1;
    private static final int RESET_AND_SEND = 2;
    private static final int FROM_RUN = 3;
    private static final int FROM_EVENT_AND_SEND = 4;

    static List<GroupDefinition> listDefinitions() {
        return List.of(Fixtures.defineGroup("""
                        { onMessage({ sequence }, ctx) {
                            ctx.briefcase = String(ctx.nowMs);
                            if (sequence <= 2) ctx.setTimer('silence', 100);
                            else ctx.setTimer('silence', 100, { from: sequence === 3 ? 'run' : 'event' });
                            if (sequence % 2 === 0) ctx.send('output', null);
                          },
                          onTimer(name, ctx) {
                            ctx.briefcase = String(ctx.nowMs);
                            if (name !== 'period') ctx.setTimer(name === 'reset' ? 'period' : 'next', 100);
                          } }"""), JavaHandlerTest.defineSource("""
                        import io.postrider.protocol.handler.*; import io.postrider.protocol.model.*;
                        public class Check implements HandlerGroup<String> {
                            public String createBriefcase(Object params) { return ""; }
                            public void onMessage(HandlerMessage message, HandlerContext<String> context) {
                                context.setBriefcase("" + context.getNowMs());
                                long sequence = message.getSequence();
                                if (sequence <= 2) context.setTimer("silence", 100, false);
                                else context.setTimer("silence", 100, false, sequence == 3 ? TimerOrigin.RUN : TimerOrigin.EVENT);
                                if (sequence % 2 == 0) context.send("output", null);
                            }
                            public void onTimer(String name, HandlerContext<String> context) {
                                context.setBriefcase("" + context.getNowMs());
                                if (!name.equals("period")) context.setTimer(name.equals("reset") ? "period" : "next", 100, false);
                            }
                        }""", 60_000));
    }

    @ParameterizedTest
    @MethodSource("listDefinitions")
    void resetsMergeIntoOneEffectOfTheLastRun(GroupDefinition definition) {
        assertThat(runMessages(definition, 50, RESET, RESET, RESET))
                .isEqualTo(new TaskResult.Uncommitted(0, 3, List.of(createTimer(TimerOrigin.EVENT, 0))));
    }

    @ParameterizedTest
    @MethodSource("listDefinitions")
    void postponementCountsAsARunWithoutAHandler(GroupDefinition definition) {
        WorkBatch batch = new WorkBatch();
        Fixtures.addTask(batch, 0, Handler.MESSAGE, 3);
        writeMessages(batch, 0, FROM_RUN);
        byte[] postponement = new byte[EventRecord.HEADER_BYTES + Integer.BYTES + Long.BYTES];
        postponement[EventRecord.LENGTH] = (byte) postponement.length;
        postponement[EventRecord.KIND] = (byte) Handler.TIMER.ordinal();
        batch.records.writeRaw(postponement, 0, postponement.length);
        writeMessages(batch, 0, RESET);

        TaskResult.Committed result = (TaskResult.Committed) runTask(definition, batch);

        assertThat(result.completedCount()).isEqualTo(3);
        assertThat(result.effects())
                .containsExactly(createTimer(TimerOrigin.RUN, 2), createTimer(TimerOrigin.EVENT, 0));
    }

    @ParameterizedTest
    @MethodSource("listDefinitions")
    void taskEndsBeforeAMessageThatFollowsADueTime(GroupDefinition definition) {
        TaskResult.Committed result = (TaskResult.Committed) runMessages(definition, 101, RESET, RESET, RESET);
        assertThat(result.completedCount()).isOne();
        assertThat(result.effects()).containsExactly(createTimer(TimerOrigin.EVENT, 2));
        assertThat(readNowMs(result)).isEqualTo(Fixtures.ACCEPTED_AT_MS - 7);
    }

    @ParameterizedTest
    @MethodSource("listDefinitions")
    void sendChangesOnlyTheDefaultOriginOfANewTimer(GroupDefinition definition) {
        assertThat(listTimers(runMessages(definition, 1, RESET_AND_SEND, RESET)))
                .containsExactly(createTimer(TimerOrigin.RUN_UNLESS_PENDING, 1), createTimer(TimerOrigin.EVENT, 0));
        assertThat(listTimers(runMessages(definition, 1, RESET, RESET_AND_SEND)))
                .containsExactly(createTimer(TimerOrigin.EVENT, 0));
        assertThat(listTimers(runMessages(definition, 1, FROM_EVENT_AND_SEND)))
                .containsExactly(createTimer(TimerOrigin.EVENT, 0));
        assertThat(listTimers(runMessages(definition, 1, FROM_RUN))).containsExactly(createTimer(TimerOrigin.RUN, 0));
    }

    @ParameterizedTest
    @MethodSource("listDefinitions")
    void taskEndsBeforeAnExpirationThatAnEarlierRunAffects(GroupDefinition definition) {
        TaskResult.Committed result = runExpirations(definition, "period", "chain", "period", "period");
        assertThat(result.completedCount()).isEqualTo(3);
        assertThat(readNowMs(result)).isEqualTo(Fixtures.ACCEPTED_AT_MS + 120);
        assertThat(runExpirations(definition, "period", "reset", "period").completedCount())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @MethodSource("listDefinitions")
    void messagesRunBetweenExpirations(GroupDefinition definition) {
        TaskResult.Committed result = runMixedTask(definition, "period");
        assertThat(result.completedCount()).isEqualTo(5);
        assertThat(listTimers(result))
                .containsExactly(
                        createTimer(TimerOrigin.RUN, 3),
                        createTimer(TimerOrigin.RUN_UNLESS_PENDING, 2),
                        createTimer(TimerOrigin.RUN, 0));
        assertThat(readNowMs(result)).isEqualTo(Fixtures.ACCEPTED_AT_MS - 7);
    }

    @ParameterizedTest
    @MethodSource("listDefinitions")
    void taskEndsBeforeAnExpirationThatAMessageHasReset(GroupDefinition definition) {
        assertThat(runMixedTask(definition, "silence").completedCount()).isEqualTo(3);
    }

    /** Runs a period, two messages, the timer {@code name}, and a third message. */
    private static TaskResult.Committed runMixedTask(GroupDefinition definition, String name) {
        WorkBatch batch = new WorkBatch();
        WorkBatch.Task task = Fixtures.addTask(batch, 0, Handler.TIMER, 5);
        task.timerNames = List.of("period", name);
        task.firstDueMs = EVENT_TIME_MS - 5;
        task.timerOffsetsMs = new long[] {0, 20};
        task.messageCounts = new int[] {2, 1};
        writeMessages(batch, 10, FROM_RUN, RESET_AND_SEND, FROM_RUN);
        return (TaskResult.Committed) runTask(definition, batch);
    }

    private static Effect createTimer(TimerOrigin origin, int laterRunCount) {
        return new Effect.SetTimer("silence", 100, false, origin, laterRunCount);
    }

    private static List<Effect> listTimers(TaskResult result) {
        return ((TaskResult.Committed) result)
                .effects().stream().filter(Effect.SetTimer.class::isInstance).toList();
    }

    private static long readNowMs(TaskResult.Committed result) {
        return Long.parseLong((String) Values.decode(((BriefcaseChange.Whole) result.briefcase()).value()));
    }

    private static TaskResult runMessages(GroupDefinition definition, int intervalMs, int... sequences) {
        WorkBatch batch = new WorkBatch();
        Fixtures.addTask(batch, 0, Handler.MESSAGE, sequences.length);
        writeMessages(batch, intervalMs, sequences);
        return runTask(definition, batch);
    }

    private static void writeMessages(WorkBatch batch, int intervalMs, int... sequences) {
        byte[] body = Values.encode(null);
        for (int index = 0; index < sequences.length; index++) {
            batch.records.writeInt(EventRecord.HEADER_BYTES + EventRecord.STAMP_BYTES + body.length);
            batch.records.writeInt(Handler.MESSAGE.ordinal() | EventRecord.STAMP_BYTES << Byte.SIZE);
            batch.records.writeLong(Fixtures.ACCEPTED_AT_MS);
            batch.records.writeLong(sequences[index]);
            batch.records.writeLong(EVENT_TIME_MS + (long) index * intervalMs);
            batch.records.writeInt(-7);
            batch.records.writeRaw(body, 0, body.length);
        }
    }

    private static TaskResult.Committed runExpirations(GroupDefinition definition, String... names) {
        WorkBatch batch = new WorkBatch();
        WorkBatch.Task task = Fixtures.addTask(batch, 0, Handler.TIMER, names.length);
        task.timerNames = List.of(names);
        task.timerOffsetsMs =
                LongStream.range(0, names.length).map(index -> 60 * index).toArray();
        return (TaskResult.Committed) runTask(definition, batch);
    }

    private static TaskResult runTask(GroupDefinition definition, WorkBatch batch) {
        HandlerWorker worker = Fixtures.ENGINE.openWorker(false);
        batch.minTimeSliceMs = 60_000;
        batch.loads.add(new WorkBatch.Load(0, "rig", definition, new BriefcaseChange.Whole(Values.encode(""))));
        Fixtures.runBatch(worker, batch);
        Fixtures.LOOP.execute(worker::close);
        return batch.results.getFirst();
    }
}
