package io.postrider.script.v8;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caoccao.javet.exceptions.JavetException;
import com.caoccao.javet.exceptions.JavetExecutionException;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.ValueWriter;
import io.postrider.protocol.value.Values;
import io.postrider.script.resource.ClassArchive;
import io.postrider.script.v8.WorkerProtocol.BriefcaseForm;
import io.postrider.script.v8.WorkerProtocol.Command;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Runs the binding in this process, without the node that writes its requests. */
class IsolateTest {
    private static WorkerOptions options;

    @BeforeAll
    static void loadEngine() throws URISyntaxException {
        options = new WorkerOptions(
                null,
                ClassArchive.locateClasses(WorkerMain.class).resolveSibling("native"),
                256,
                768,
                Limits.DEFAULT,
                1 << 20,
                1,
                true);
        Isolate.configureEngine(options);
    }

    /** An isolate that releases its lock between batches may never install its optimized code. */
    @Test
    void lockIsHeldBetweenBatches() throws JavetException {
        try (Isolate isolate = new Isolate(options, () -> {}, _ -> "")) {
            runRequest(isolate, createRequest());
            assertThatThrownBy(() -> isolate.runtime.getV8Locker().close()).hasMessageContaining("lock");
        }
    }

    /** The property {@code mutationCount} extends the search. */
    @Test
    void corruptRequestEndsAndSparesLaterOnes() throws JavetException {
        Random random = new Random(1);
        byte[] valid = createRequest();
        try (Isolate isolate = new Isolate(options, () -> {}, _ -> "")) {
            byte[] expected = runRequest(isolate, valid);
            assertThat(expected).containsSequence(Values.encode("rig tick 7 8"));
            int refusalCount = 0;
            for (int index = 0; index < Integer.getInteger("mutationCount", 2000); index++) {
                byte[] request =
                        Arrays.copyOf(valid, random.nextInt(8) == 0 ? 1 + random.nextInt(valid.length) : valid.length);
                for (int count = 1 + random.nextInt(3); count > 0; count--) {
                    request[random.nextInt(request.length)] = (byte) random.nextInt(random.nextBoolean() ? 8 : 256);
                }
                try {
                    runRequest(isolate, request);
                } catch (JavetExecutionException _) {
                    refusalCount++;
                }
                assertThat(runRequest(isolate, valid))
                        .as("after mutation %d", index)
                        .isEqualTo(expected);
            }
            assertThat(refusalCount).isPositive();
        }
    }

    /** Each briefcase has under 4 KiB, so it is not paged. Kept decoded, they exceed the limit below. */
    @Test
    void manyBriefcasesDoNotStayDecoded() throws JavetException {
        String source = "{onTimer(n,c){c.briefcase=Array.from({length:1500},()=>new Set())}}";
        try (Isolate isolate = new Isolate(options, () -> {}, _ -> "")) {
            for (int slot = 0; slot < 1600; slot++) {
                assertThat(runRequest(isolate, createRequest(slot, source))).hasSizeBetween(3000, 4096);
            }
            isolate.runtime.lowMemoryNotification();
            assertThat(isolate.runtime.getV8HeapStatistics().join().getUsedHeapSize())
                    .isLessThan(150L << 20);
        }
    }

    private static byte[] runRequest(Isolate isolate, byte[] request) throws JavetException {
        isolate.prepareInput(request.length).put(request);
        byte[] results = new byte[isolate.runBatch(request.length)];
        isolate.getOutput(0, results.length).get(results);
        return results;
    }

    private static byte[] createRequest() {
        return createRequest(0, "{onTimer(n,c){c.briefcase=`${c.mailbox} ${n} ${c.params.n} ${c.briefcase}`}}");
    }

    /** Returns a request that loads a group into {@code slot}, and commits the run of one timer. */
    private static byte[] createRequest(int slot, String source) {
        ByteWriter expirations = new ByteWriter();
        new ValueWriter(expirations).writeString("");
        expirations.writeVarInt(0);
        expirations.writeDouble(0);
        expirations.writeDouble(0);
        new ValueWriter(expirations).writeString("tick");
        expirations.writeDouble(0);
        expirations.writeVarInt(0);
        int namesPosition = WorkerProtocol.REQUEST_HEADER_BYTES + WorkerProtocol.TASK_BYTES;
        int commandsPosition = namesPosition + expirations.getSize();
        ByteWriter request = new ByteWriter();
        int[] header = {1, 0, 2, 0, commandsPosition, commandsPosition};
        int[] task = {slot, Handler.TIMER.ordinal() | (1 << Byte.SIZE), 1, namesPosition};
        Arrays.stream(header).forEach(request::writeInt);
        Arrays.stream(task).forEach(request::writeInt);
        request.writeDouble(0);
        request.writeRaw(expirations.getArray(), 0, expirations.getSize());
        request.writeByte(Command.FORGET_CODE.ordinal());
        request.writeByte(Command.FORGET_DEFINITIONS.ordinal());

        request.writeByte(Command.CODE.ordinal());
        new ValueWriter(request).writeString(source);
        request.writeBoolean(false);
        request.writeBoolean(false);

        request.writeByte(Command.DEFINITION.ordinal());
        request.writeVarInt(0);
        request.writeBytes(Values.encode(Map.of("n", 7)));
        request.writeVarInt(1000);
        request.writeDouble(0);

        request.writeByte(Command.LOAD.ordinal());
        request.writeVarInt(slot);
        request.writeVarInt(0);
        new ValueWriter(request).writeString("rig");
        request.writeBoolean(false);
        request.writeByte(BriefcaseForm.WHOLE.ordinal());
        request.writeBytes(Values.encode(8));
        return request.toByteArray();
    }
}
