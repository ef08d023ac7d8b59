package io.postrider.script.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.Values;
import io.postrider.script.Fixtures;
import io.postrider.transport.LocalSocket;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
class ThreadPriorityTest {
    /** Among the fields of a thread's stat file that follow the command name. */
    private static final int NICE_INDEX = 16;

    private final ProcessPool pool = new ProcessPool(WorkerKind.JAVASCRIPT, Limits.DEFAULT);

    @AfterEach
    void closePool() {
        pool.close();
    }

    @Test
    void backgroundBatchLowersItsOwnProcessWhichIsNotReused() throws InterruptedException {
        WorkerProcess process = pool.acquireDedicated();
        pool.releaseDedicated(process);
        RemoteWorker worker = new RemoteWorker(pool, Fixtures.LOOP, Fixtures.NODE, WorkerMode.DEDICATED, _ -> true);
        Fixtures.runBatch(worker, createBatch(""));
        assertThat(process.hasLowPriority()).isFalse();

        WorkBatch batch = createBatch("");
        batch.isBackground = true;
        Fixtures.runBatch(worker, batch);

        waitForNiceValues(process, values -> values.stream().allMatch(ThreadPriorityTest::isLow));
        CompletableFuture.runAsync(worker::close, Fixtures.LOOP::execute).join();
        assertThat(pool.acquireDedicated()).isNotSameAs(process);
    }

    @Test
    void sharedProcessLowersOnlyTheThreadOfAnAbandonedRun() throws InterruptedException {
        // A pool would replace the process.
        WorkerProcess process = new WorkerProcess(pool.kind, Limits.DEFAULT, false, 0, new WorkerProcess.Listener() {
            @Override
            public void onWarning(WorkerProcess source, int isolateCount) {}

            @Override
            public void onStuck(WorkerProcess source) {}
        });
        try {
            Path socketPath = process.socketPath.join();
            Fixtures.LOOP.execute(
                    () -> new BatchSender(socketPath, createBatch("Array.from({ length: 0xffffffff });")));

            waitForNiceValues(
                    process,
                    values -> values.stream().filter(ThreadPriorityTest::isLow).count() == 1);
        } finally {
            process.kill();
        }
    }

    private static final class BatchSender implements LocalSocket.Listener {
        private final WorkBatch batch;
        private final LocalSocket socket;

        BatchSender(Path socketPath, WorkBatch batch) {
            this.batch = batch;
            socket = new LocalSocket(Fixtures.LOOP, socketPath, this);
        }

        @Override
        public void onConnect() {
            new JavaScriptCodec(new SlotTable(), Fixtures.NODE, false).sendBatch(socket, batch, _ -> true, true, false);
        }

        @Override
        public void onFrame(byte[] bytes) {}

        @Override
        public void onClose() {}
    }

    private static WorkBatch createBatch(String statement) {
        WorkBatch batch = new WorkBatch();
        batch.loads.add(new WorkBatch.Load(
                0,
                "rig/1",
                Fixtures.defineGroup("{ onMessage() { " + statement + " } }"),
                new BriefcaseChange.Whole(Values.encode(0))));
        Fixtures.addTask(batch, 0, Handler.MESSAGE, 1);
        Fixtures.appendRecord(batch.records, "probe", 1, Values.encode(0));
        return batch;
    }

    private static boolean isLow(int niceValue) {
        return niceValue >= ThreadPriority.LOW_NICE_VALUE;
    }

    private static void waitForNiceValues(WorkerProcess process, Predicate<List<Integer>> condition)
            throws InterruptedException {
        while (!condition.test(readNiceValues(process))) {
            Thread.sleep(1);
        }
    }

    private static List<Integer> readNiceValues(WorkerProcess process) {
        File[] threads = new File("/proc/" + process.getProcessId() + "/task").listFiles();
        List<Integer> values = new ArrayList<>();
        for (File thread : Objects.requireNonNull(threads, "the process has ended")) {
            try {
                String line = Files.readString(Path.of(thread.getPath(), "stat"));
                values.add(Integer.parseInt(
                        line.substring(line.lastIndexOf(')') + 2).split(" ", -1)[NICE_INDEX]));
            } catch (IOException _) {
                // The thread has ended.
            }
        }
        assertThat(values).isNotEmpty();
        return values;
    }
}
