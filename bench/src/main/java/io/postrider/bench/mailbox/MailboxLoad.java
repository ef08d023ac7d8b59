package io.postrider.bench.mailbox;

import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Futures;
import io.postrider.bench.load.LoadGenerator;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.value.ValueReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Connects a load generator to existing mailboxes: the clients, senders and subscribers of a range of sites. */
public final class MailboxLoad<C extends MailboxChannel> implements AutoCloseable {
    private static final int POLL_TIMEOUT_MS = 500;
    /** Each acknowledgement costs a log entry, so a subscriber sends one only after this many body bytes. */
    private static final int ACKNOWLEDGE_BYTES = 256 << 10;

    private final LoadContext context;
    private final Layout layout;
    private final int[] mailboxIndexes;
    private final Int2ObjectOpenHashMap<List<C>> channelsByMailbox = new Int2ObjectOpenHashMap<>();
    private final List<SenderPool> pools = new ArrayList<>();
    private final List<BackgroundTask> subscribers = new ArrayList<>();
    private final LoadGenerator generator;

    public MailboxLoad(LoadContext context, Layout layout, SiteRange sites, Workload<C> workload) {
        this.context = context;
        this.layout = layout;
        mailboxIndexes = IntStream.range(0, layout.mailboxCount())
                .filter(index -> sites.containsSite(layout.getSiteIndex(index)))
                .toArray();
        List<List<C>> channelsByThread = createChannels(sites, workload);
        generator = new LoadGenerator(
                channelsByThread,
                workload.createTraffic(),
                workload.getHeartbeatMicros(),
                context.seed() + sites.first(),
                context.gate());
        for (int index = sites.first(); index <= Math.min(sites.last(), layout.outputCount() - 1); index++) {
            ValueReader reader = new ValueReader();
            subscribers.add(startSubscriber(
                    context,
                    layout.getOutputPrefix() + index,
                    message -> workload.readOutput(reader.reset(message.body().bytes()), generator)));
        }
        Futures.joinAll(pools.stream().flatMap(SenderPool::openInitialChannels));
        waitUntilHandled();
    }

    /** Passes each message of {@code mailbox} to {@code consumer} until the task is stopped. */
    public static BackgroundTask startSubscriber(LoadContext context, String mailbox, Consumer<Message> consumer) {
        Subscription subscription =
                context.client().openSubscription(mailbox, "bench").join();
        return BackgroundTask.start("subscriber of " + mailbox, context.gate(), task -> {
            CompletableFuture<?> acknowledgement = CompletableFuture.completedFuture(null);
            long unacknowledgedBytes = 0;
            while (!task.isStopRequested()) {
                List<Message> messages = subscription.poll(POLL_TIMEOUT_MS).join();
                for (Message message : messages) {
                    consumer.accept(message);
                    unacknowledgedBytes += message.body().bytes().length();
                }

                if (!messages.isEmpty() && acknowledgement.isDone() && unacknowledgedBytes >= ACKNOWLEDGE_BYTES) {
                    acknowledgement.join();
                    acknowledgement =
                            subscription.acknowledge(messages.getLast().offset());
                    unacknowledgedBytes = 0;
                }
            }
            // The client may outlive this run, and an open subscription keeps polling.
            var _ = subscription.close();
        });
    }

    public LoadGenerator getGenerator() {
        return generator;
    }

    public LoadContext getContext() {
        return context;
    }

    public Layout getLayout() {
        return layout;
    }

    /** Returns the indexes of the mailboxes whose home is one of this process's sites. */
    public int[] copyMailboxIndexes() {
        return mailboxIndexes.clone();
    }

    /** Returns the indexes of all mailboxes to which this process sends. */
    public int[] listAddressedIndexes() {
        return channelsByMailbox.keySet().intStream().sorted().toArray();
    }

    /** Returns this process's channels of a mailbox in the order of their slots. */
    public List<C> listChannels(int mailboxIndex) {
        return Objects.requireNonNull(channelsByMailbox.get(mailboxIndex));
    }

    /** Returns the index of the sender thread, and so of the client, that serves {@code device} at its home site. */
    public int getThreadIndex(int device) {
        return getThreadIndex(layout.getSiteIndex(device % layout.mailboxCount()), device / layout.mailboxCount());
    }

    /** Waits until every message sent so far is handled by every group, and checks the outputs. */
    public void waitUntilHandled() {
        Futures.joinAll(pools.stream().flatMap(SenderPool::flushSenders));
        for (int stage = 0; stage <= layout.chainLength(); stage++) {
            context.client()
                    .waitUntilHandled(selectMailboxes(stage, listAddressedIndexes()))
                    .join();
        }
        generator.checkOutputs();
    }

    /** Compares each mailbox's briefcase of {@code group} with the value computed from the mailbox's channels. */
    public void checkBriefcases(String group, Function<List<C>, Map<String, ?>> computeExpected) {
        new BriefcaseReader(context.client(), layout::getMailbox, context.gate())
                .compareBriefcases(mailboxIndexes, group, index -> computeExpected.apply(listChannels(index)));
    }

    @Override
    public void close() {
        subscribers.forEach(BackgroundTask::requestStop);
        subscribers.forEach(BackgroundTask::close);
        pools.forEach(SenderPool::close);
    }

    private Selector selectMailboxes(int stage, int[] indexes) {
        String stagePrefix = layout.getStagePrefix(stage);
        return Selector.of(
                Arrays.stream(indexes).mapToObj(index -> stagePrefix + index).toList());
    }

    /** With a sender file for each site, a thread has the links of one site. */
    private int getThreadIndex(int siteIndex, int slot) {
        return (siteIndex + (context.senderFiles().size() > 1 ? 0 : slot)) % context.threadCount();
    }

    private List<List<C>> createChannels(SiteRange sites, Workload<C> workload) {
        List<List<C>> channelsByThread = new ArrayList<>();
        for (int threadIndex = 0; threadIndex < context.threadCount(); threadIndex++) {
            Path clusterFile = context.senderFiles()
                    .get(threadIndex % context.senderFiles().size());
            pools.add(new SenderPool(clusterFile, layout, context.seed() - threadIndex - 1));
            channelsByThread.add(new ArrayList<>());
        }
        for (int mailboxIndex = 0; mailboxIndex < layout.mailboxCount(); mailboxIndex++) {
            List<C> channels = new ArrayList<>();
            for (DeviceSpec device : workload.listDevices(layout, mailboxIndex)) {
                if (sites.containsSite(device.siteIndex())) {
                    int threadIndex = getThreadIndex(device.siteIndex(), device.slot());
                    channels.add(pools.get(threadIndex).createChannel(mailboxIndex, device, workload));
                    channelsByThread.get(threadIndex).add(channels.getLast());
                }
            }
            if (!channels.isEmpty()) {
                channelsByMailbox.put(mailboxIndex, List.copyOf(channels));
            }
        }
        return channelsByThread;
    }
}
