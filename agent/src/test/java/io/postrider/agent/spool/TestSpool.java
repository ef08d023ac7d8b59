package io.postrider.agent.spool;

import io.postrider.agent.support.AgentLog;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** A spool whose loop is the test's thread. */
public final class TestSpool implements AutoCloseable {
    public final StringWriter output = new StringWriter();
    public final AgentLog log = new AgentLog(new PrintWriter(output));
    public final Spool spool;
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    public TestSpool(Path directory) throws IOException {
        spool = new Spool(directory, 8 << 20, (_, task) -> tasks.add(task), log);
    }

    public void syncChanges() throws InterruptedException {
        AtomicBoolean isSynced = new AtomicBoolean();
        spool.runAfterSync(() -> isSynced.set(true));
        while (!isSynced.get()) {
            tasks.take().run();
        }
    }

    @Override
    public void close() throws IOException {
        spool.close();
    }
}
