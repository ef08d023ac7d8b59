package io.postrider.bench.mailbox;

import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Futures;
import io.postrider.bench.load.LoadGenerator;
import io.postrider.bench.load.RunClock;
import io.postrider.client.Channel;
import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.client.SenderOptions;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueWriter;
import io.postrider.protocol.value.Values;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Connects a load generator to existing mailboxes: the clients, senders and subscribers of a range of sites. */
public final class MailboxLoad<C extends MailboxChannel> implements AutoCloseable {
    private static final int POLL_TIMEOUT_MS = 500;
    private static final long ACKNOWLEDGE_PERIOD_MICROS = RunClock.SECOND;
    private static final int READ_BATCH_SIZE = 100_000;

    private final LoadContext context;
    private final Layout layout;
    private final int[] mailboxIndexes;
    private final Int2ObjectOpenHashMap<C> channelsByDevice = new Int2ObjectOpenHashMap<>();
    private final List<PostriderClient> senderClients = new ArrayList<>();
    private final List<Sender> senders = new ArrayList<>();
    private final List<BackgroundTask> subscribers = new ArrayList<>();
    private final LoadGenerator generator;

    public MailboxLoad(LoadContext context, Layout layout, SiteRange sites, Workload<C> workload) {
        this.context = context;
        this.layout = layout;
        mailboxIndexes = IntStream.range(0, layout.mailboxCount())
                .filter(index -> sites.containsSite(layout.getSiteIndex(index)))
                .toArray();
        List<CompletableFuture<Void>> openings = new ArrayList<>();
        List<List<C>> channelsByThread = IntStream.range(0, context.threadCount())
                .mapToObj(threadIndex -> openChannels(threadIndex, workload, openings))
                .toList();
        generator = new LoadGenerator(
                channelsByThread,
                workload.createTraffic(),
                layout.devicesPerMailbox(),
                context.seed() + sites.first(),
                context.gate());
        for (int index = sites.first(); index <= Math.min(sites.last(), layout.outputCount() - 1); index++) {
            ValueReader reader = new ValueReader();
            subscribers.add(startSubscriber(
                    context,
                    layout.getOutputPrefix() + index,
                    message -> workload.readOutput(reader.reset(message.body().bytes()), generator)));
        }
        Futures.joinAll(openings.stream());
        waitUntilHandled();
    }

    /** Passes each message of {@code mailbox} to {@code consumer} until the task is stopped. */
    public static BackgroundTask startSubscriber(LoadContext context, String mailbox, Consumer<Message> consumer) {
        Subscription subscription =
                context.client().openSubscription(mailbox, "bench").join();
        return BackgroundTask.start("subscriber of " + mailbox, context.gate(), task -> {
            CompletableFuture<?> acknowledgement = CompletableFuture.completedFuture(null);
            long nextAcknowledgeMicros = 0;
            while (!task.isStopRequested()) {
                List<Message> messages = subscription.poll(POLL_TIMEOUT_MS).join();
                messages.forEach(consumer);

                if (!messages.isEmpty() && acknowledgement.isDone() && RunClock.getMicros() >= nextAcknowledgeMicros) {
                    acknowledgement.join();
                    acknowledgement =
                            subscription.acknowledge(messages.getLast().offset());
                    nextAcknowledgeMicros = RunClock.getMicros() + ACKNOWLEDGE_PERIOD_MICROS;
                }
            }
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

    /** Returns the indexes of the mailboxes of this process's sites. */
    public int[] copyMailboxIndexes() {
        return mailboxIndexes.clone();
    }

    /** Returns the channels of a mailbox in the order of their slots. */
    public List<C> listChannels(int mailboxIndex) {
        return IntStream.range(0, layout.devicesPerMailbox())
                .mapToObj(slot -> Objects.requireNonNull(channelsByDevice.get(layout.getDevice(mailboxIndex, slot))))
                .toList();
    }

    /** Returns the index of the sender thread, and so of the client, that serves {@code device}. */
    public int getThreadIndex(int device) {
        int slot = device / layout.mailboxCount();
        return (layout.getSiteIndex(device % layout.mailboxCount()) + slot) % context.threadCount();
    }

    /** Waits until every message sent so far is handled by every group, and checks the outputs. */
    public void waitUntilHandled() {
        Futures.joinAll(senders.stream().map(Sender::flush));
        for (int stage = 0; stage <= layout.chainLength(); stage++) {
            context.client()
                    .waitUntilHandled(selectMailboxes(stage, mailboxIndexes))
                    .join();
        }
        generator.checkOutputs();
    }

    /** Compares each mailbox's briefcase of {@code group} with the value computed from the mailbox's channels. */
    public void checkBriefcases(String group, Function<List<C>, Map<String, ?>> computeExpected) {
        for (int start = 0; start < mailboxIndexes.length; start += READ_BATCH_SIZE) {
            int[] batch =
                    Arrays.copyOfRange(mailboxIndexes, start, Math.min(mailboxIndexes.length, start + READ_BATCH_SIZE));
            Map<String, EncodedValue> briefcases = context.client()
                    .getBriefcases(selectMailboxes(layout.chainLength(), batch), group)
                    .join();
            for (int mailboxIndex : batch) {
                String mailbox = layout.getMailbox(mailboxIndex);
                EncodedValue briefcase = briefcases.get(mailbox);
                Object actual = briefcase == null ? null : briefcase.decode();
                // The round trip gives each number the Java type that a decoded briefcase has.
                Object expected = Values.decode(Values.encode(computeExpected.apply(listChannels(mailboxIndex))));
                if (!Objects.equals(actual, expected)) {
                    context.gate()
                            .addViolation("briefcase of group %s on %s is %.300s; expected %.300s"
                                    .formatted(group, mailbox, actual, expected));
                }
            }
        }
    }

    @Override
    public void close() {
        subscribers.forEach(BackgroundTask::requestStop);
        subscribers.forEach(BackgroundTask::close);
        senderClients.forEach(PostriderClient::abort);
    }

    private Selector selectMailboxes(int stage, int[] indexes) {
        String stagePrefix = layout.getStagePrefix(stage);
        return Selector.of(
                Arrays.stream(indexes).mapToObj(index -> stagePrefix + index).toList());
    }

    /** Opens one sender per site and slot, so that each device of a mailbox has its own channel. */
    private List<C> openChannels(int threadIndex, Workload<C> workload, List<CompletableFuture<Void>> openings) {
        Collection<List<Integer>> mailboxesBySite = Arrays.stream(mailboxIndexes)
                .boxed()
                .collect(Collectors.groupingBy(layout::getSiteIndex))
                .values();
        PostriderClient client = PostriderClient.connect(context.clusterFile());
        senderClients.add(client);
        ValueWriter writer = new ValueWriter();
        SplittableRandom random = new SplittableRandom(context.seed() - threadIndex - 1);
        List<C> channels = new ArrayList<>();
        for (int slot = 0; slot < layout.devicesPerMailbox(); slot++) {
            for (List<Integer> siteMailboxes : mailboxesBySite) {
                if (getThreadIndex(layout.getDevice(siteMailboxes.getFirst(), slot)) != threadIndex) {
                    continue;
                }
                Sender sender = openSender(client, layout.getSiteIndex(siteMailboxes.getFirst()));
                senders.add(sender);
                List<String> names = new ArrayList<>();
                for (int mailboxIndex : siteMailboxes) {
                    Channel handle = sender.getChannel(layout.getStagePrefix(0) + mailboxIndex);
                    int device = layout.getDevice(mailboxIndex, slot);
                    C channel = workload.createChannel(
                            new MailboxChannel.Context(device, mailboxIndex, handle, writer, random));
                    handle.setListener(channel);
                    names.add(handle.getMailbox());
                    channels.add(channel);
                    channelsByDevice.put(device, channel);
                }
                openings.add(sender.openChannels(names));
            }
        }
        return channels;
    }

    private Sender openSender(PostriderClient client, int siteIndex) {
        String site =
                Objects.requireNonNullElse(layout.getLocation(siteIndex, 0).site(), "");
        return client.openSender(SenderOptions.DEFAULT.withSite(site)).join();
    }
}
