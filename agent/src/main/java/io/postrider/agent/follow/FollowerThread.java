package io.postrider.agent.follow;

import io.postrider.agent.spool.Spool;
import io.postrider.agent.support.AgentLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Polls all followed files on one thread, so that neither a slow disk nor a large directory delays the loop. */
public final class FollowerThread implements PositionStore.Loop {
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final AgentLoop loop;
    private final Spool spool;
    private volatile CompletableFuture<Void> awaited = CompletableFuture.completedFuture(null);
    private volatile boolean isStopping;

    public FollowerThread(AgentLoop loop, Spool spool) {
        this.loop = loop;
        this.spool = spool;
        var _ = loop.getTermination().whenComplete((_, _) -> stopPolling());
    }

    /** Returns once the present files are recorded durably. The thread closes {@code followers} when it ends. */
    public void startPolling(List<FileFollower> followers) {
        if (!followers.isEmpty()) {
            followers.forEach(FileFollower::recordFiles);
            awaitLoop(spool::runAfterSync);
            AgentLoop.createThreadFactory("agent-files")
                    .newThread(() -> pollFiles(followers))
                    .start();
        }
    }

    /** No line is appended by a task that the loop starts after this call. */
    public void stopPolling() {
        isStopping = true;
        awaited.cancel(false);
    }

    @Override
    public void runTask(Runnable task) {
        awaitLoop(onDone -> {
            task.run();
            onDone.run();
        });
    }

    private void awaitLoop(Consumer<Runnable> task) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        awaited = done;
        if (isStopping) {
            throw new CancellationException("the agent is stopping");
        }
        loop.execute(() -> {
            if (!isStopping) {
                task.accept(() -> done.complete(null));
            }
        });
        done.join();
    }

    private void pollFiles(List<FileFollower> followers) {
        try {
            while (!isStopping) {
                boolean hasProgressed = false;
                for (FileFollower follower : followers) {
                    hasProgressed |= follower.pollFile();
                }
                if (hasProgressed) {
                    // A backlog of lines must not enlarge the frames that receipts wait for.
                    awaitLoop(spool::runAfterSync);
                } else {
                    TimeUnit.NANOSECONDS.sleep(POLL_INTERVAL_NS);
                }
            }
        } catch (CancellationException | InterruptedException _) {
            // The agent has stopped.
        } catch (RuntimeException | Error exception) {
            loop.getTermination().completeExceptionally(exception);
        } finally {
            for (FileFollower follower : followers) {
                try {
                    follower.close();
                } catch (IOException _) {
                    // The files were only read.
                }
            }
        }
    }
}
