package io.postrider.script.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Limits;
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

    private static String pollWorkerStart(ProcessPool pool, boolean expectsFailure) throws InterruptedException {
        for (int count = 0; count < 1200 && (pool.checkWorkerStart() != null) != expectsFailure; count++) {
            Thread.sleep(100);
        }
        return pool.checkWorkerStart();
    }
}
