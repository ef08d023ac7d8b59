package io.postrider.script.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessPoolTest {
    private static final String CLASS_PATH_PROPERTY = "java.class.path";

    @Test
    void failedStartsAreReportedUntilAProbeSucceeds() throws InterruptedException {
        ProcessPool pool = new ProcessPool(WorkerKind.JAVASCRIPT, Limits.DEFAULT);
        String classPath = System.setProperty(CLASS_PATH_PROPERTY, "missing.jar");
        try {
            var _ = pool.getOrStartShared();
            assertThat(pollWorkerStart(pool, true)).isEqualTo("it exited with status 1");
            System.setProperty(CLASS_PATH_PROPERTY, classPath);
            assertThat(pollWorkerStart(pool, false)).isNull();
        } finally {
            System.setProperty(CLASS_PATH_PROPERTY, classPath);
            pool.close();
        }
    }

    @Test
    void dedicatedWorkerHasThePriorityOfItsNode() throws IOException {
        List<ProcessHandle> earlierChildren = ProcessHandle.current().children().toList();
        ProcessPool pool = new ProcessPool(WorkerKind.JAVASCRIPT, Limits.DEFAULT);
        try {
            pool.acquireDedicated().socketPath.join();
            ProcessHandle worker = ProcessHandle.current()
                    .children()
                    .filter(child -> !earlierChildren.contains(child))
                    .findFirst()
                    .orElseThrow();
            assertThat(readNiceValue(worker)).isEqualTo(readNiceValue(ProcessHandle.current()));
        } finally {
            pool.close();
        }
    }

    @Test
    void workerStartDeletesOrphanedRequestMemory() throws IOException {
        Path orphan = Files.createTempFile(Path.of("/dev/shm"), "postrider.requests.", "");
        Files.setLastModifiedTime(orphan, FileTime.fromMillis(1000));
        ProcessPool pool = new ProcessPool(WorkerKind.JAVASCRIPT, Limits.DEFAULT);
        try {
            pool.getOrStartShared().socketPath.join();
            assertThat(orphan).doesNotExist();
        } finally {
            pool.close();
            Files.deleteIfExists(orphan);
        }
    }

    private static String readNiceValue(ProcessHandle process) throws IOException {
        String status = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
        return status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16];
    }

    private static String pollWorkerStart(ProcessPool pool, boolean expectsFailure) throws InterruptedException {
        for (int count = 0; count < 1200 && (pool.checkWorkerStart() != null) != expectsFailure; count++) {
            Thread.sleep(100);
        }
        return pool.checkWorkerStart();
    }
}
