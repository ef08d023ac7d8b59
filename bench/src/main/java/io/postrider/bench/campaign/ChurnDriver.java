package io.postrider.bench.campaign;

import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Futures;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.mailbox.Groups;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.protocol.client.DetachedGroup;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Produces state that the cluster must reclaim. Each round creates mailboxes, attaches new handler code to them and to
 * a few permanent mailboxes, sends from new senders, moves them, checks the result, and deletes the new mailboxes.
 */
public final class ChurnDriver {
    private static final String GROUP = "trace";
    private static final int PERMANENT_MAILBOX_COUNT = 10;
    private static final int NEW_MAILBOX_COUNT = 100;
    private static final int SENDER_COUNT = 10;
    private static final int MESSAGE_COUNT = 3;

    private final LoadContext context;
    private final Layout layout;
    private int roundCount;

    public ChurnDriver(LoadContext context, Layout layout) {
        this.context = context;
        this.layout = layout;
    }

    /** Runs a round each second until {@code task} is stopped. */
    public void runRounds(BackgroundTask task) {
        do {
            runRound();
            roundCount++;
        } while (task.sleepFor(RunClock.SECOND));
    }

    public void addFigures(Report report) {
        report.addFigure("churnedMailboxCount", (long) roundCount * NEW_MAILBOX_COUNT)
                .addFigure("churnedSenderCount", (long) roundCount * SENDER_COUNT)
                .addFigure("churnedCodeCount", roundCount);
    }

    private void runRound() {
        PostriderClient client = context.client();
        List<String> newNames = listNames("round-" + roundCount, NEW_MAILBOX_COUNT);
        List<String> names = new ArrayList<>(listNames("permanent", PERMANENT_MAILBOX_COUNT));
        names.addAll(newNames);
        Selector selector = Selector.of(names);
        client.createMailboxes(names.stream()
                        .map(name -> new MailboxSpec(name, Target.ANY, List.of(), null))
                        .toList())
                .join();
        client.attachGroup(selector, Groups.defineRevision(GROUP, -1L - roundCount))
                .join();
        Futures.joinAll(IntStream.range(0, SENDER_COUNT).mapToObj(device -> sendMessages(device, names)));
        // A move to a machine that has just crashed may be refused; the check below holds either way.
        client.moveMailbox(selector, layout.getLocation(roundCount, 0))
                .exceptionally(_ -> Map.of())
                .join();
        Map<String, DetachedGroup> results =
                client.detachGroup(selector, GROUP, false).join();
        List<TraceRange> expected = Collections.nCopies(SENDER_COUNT, new TraceRange(1, MESSAGE_COUNT, 0));
        for (String name : names) {
            List<TraceRange> actual =
                    List.copyOf(TraceRange.readRanges(results.get(name)).values());
            if (!actual.equals(expected)) {
                context.gate().addViolation(name + " saw " + actual + "; expected " + expected);
            }
        }
        client.deleteMailbox(Selector.of(newNames), false).join();
    }

    private CompletableFuture<?> sendMessages(int device, List<String> names) {
        Sender sender = context.client().openSender().join();
        for (int sequence = 1; sequence <= MESSAGE_COUNT; sequence++) {
            for (String name : names) {
                sender.send(name, Map.of("device", device, "sequence", sequence));
            }
        }
        return sender.close();
    }

    private List<String> listNames(String label, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> layout.prefix() + "churn/" + label + "/" + index)
                .toList();
    }
}
