package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.Values;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The groups of a mailbox share the decoding of bodies. Each must see what it would see alone. */
class SharedBodyTest {
    /** More than the uses after which the binding compiles the reader of an object's shape. */
    private static final int MESSAGE_COUNT = 200;

    private static final String CYCLE = "const cycle = {}; cycle.self = cycle;";
    private static final String RECORDER = "ctx.briefcase.push(structuredClone(message.body));";
    private static final String MUTATOR = RECORDER + """
            for (const object of [...Object.values(message.body), message.body]) {
              if (typeof object !== 'object' || object === null) continue;
              for (const key in object) object[key] = 7;
              if (!ArrayBuffer.isView(object)) object.added = true;
            }""";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{ text: 'a' + index, number: index / 3, none: null, missing: undefined }",
                "{ text: 'x'.repeat(index), wide: '€' + index, large: BigInt(index) }",
                "{ nested: { index }, list: [index], bytes: new Uint8Array(index) }",
                "{ value: index % 2 ? [index] : index }",
                "{ ['__proto__']: index, 1: 'b', 0: 'a' }",
                "index % 3 ? { first: index } : index % 2 ? { second: index } : index % 4 ? index : [index]",
                "index % 2 ? { firstLongName: index } : { firstLongNamf: index }",
                "index % 2 ? { first: cycle, second: 2 } : { first: 1, second: 2 }",
                "index % 2 ? [[index], , 'a'] : [index, 0.5, 'a']",
                "index % 2 ? {} : []"
            })
    void noGroupSeesTheChangesOfAnother(String expression) {
        List<byte[]> bodies = createBodies(expression);
        List<TaskResult> results = runGroups(bodies, MUTATOR, MUTATOR, RECORDER, RECORDER);
        String expected = CYCLE + "for (let index = ctx.briefcase.length; index < message.sequence; index++)"
                + " ctx.briefcase.push(structuredClone(" + expression + "));";
        byte[] expectedBriefcase = encodeBriefcase(runGroups(bodies, expected).getFirst());
        assertThat(results)
                .hasSize(4)
                .allSatisfy(result -> assertThat(encodeBriefcase(result)).isEqualTo(expectedBriefcase));
    }

    @Test
    void groupGetsTheValuesThatThePreviousGroupDidNotRead() {
        List<TaskResult> results = runGroups(
                createBodies("{ first: 'a', second: 'b' }"),
                "ctx.briefcase = message.body.first;",
                "ctx.briefcase = message.body.second;",
                "ctx.briefcase = message.body.first + message.body.second;",
                "ctx.briefcase = message.body.second;",
                "ctx.briefcase = Object.values(message.body).join();");
        assertThat(results)
                .map(result -> Values.decode(encodeBriefcase(result)))
                .containsExactly("a", "b", "ab", "b", "a,b");
    }

    @Test
    void groupGetsAllBodiesAfterThePreviousGroupHasFailed() {
        List<byte[]> bodies = createBodies("{ index }");
        List<TaskResult> results =
                runGroups(bodies, MUTATOR + "if (message.sequence === 150) throw new Error('failure');", RECORDER);
        assertThat(results.getFirst()).isInstanceOf(TaskResult.Failed.class);
        assertThat(encodeBriefcase(results.getLast()))
                .isEqualTo(encodeBriefcase(runGroups(bodies, RECORDER).getFirst()));
    }

    private static List<byte[]> createBodies(String expression) {
        TaskResult result = TestGroup.runStatements(CYCLE + "for (let index = 0; index < " + MESSAGE_COUNT
                + "; index++) ctx.send('rig/2', " + expression + ");");
        return ((TaskResult.Committed) result)
                .effects().stream().map(effect -> ((Effect.Send) effect).body()).toList();
    }

    private static byte[] encodeBriefcase(TaskResult result) {
        assertThat(result).isInstanceOf(TaskResult.Committed.class);
        assertThat(result.completedCount()).isEqualTo(MESSAGE_COUNT);
        BriefcaseChange change = ((TaskResult.Committed) result).briefcase();
        return Values.encodeBriefcase(change);
    }

    /** Runs one group for each element of {@code statements} on the same records. */
    private static List<TaskResult> runGroups(List<byte[]> bodies, String... statements) {
        HandlerWorker worker = Fixtures.ENGINE.openWorker(false);
        WorkBatch batch = new WorkBatch();
        batch.minTimeSliceMs = 600_000;
        for (int slot = 0; slot < statements.length; slot++) {
            String source = "{ createBriefcase: () => [], onMessage(message, ctx) { " + statements[slot] + " } }";
            batch.loads.add(new WorkBatch.Load(slot, "rig/1", Fixtures.defineGroup(source), null));
            Fixtures.addTask(batch, slot, Handler.ATTACH, 1);
        }
        Fixtures.runBatch(worker, batch);
        batch.clear();
        IntStream.range(0, statements.length)
                .forEach(slot -> Fixtures.addTask(batch, slot, Handler.MESSAGE, bodies.size()).mustCommit = true);
        for (int index = 0; index < bodies.size(); index++) {
            Fixtures.appendRecord(batch.records, "probe", index + 1, bodies.get(index));
        }
        Fixtures.runBatch(worker, batch);
        Fixtures.LOOP.execute(worker::close);
        return batch.results;
    }
}
