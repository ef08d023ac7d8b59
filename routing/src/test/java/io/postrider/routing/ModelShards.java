package io.postrider.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DataResponse.Reason;
import io.postrider.protocol.rpc.DataResponse.RunRefusal;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** A model of the directory and the data shards, as far as routing and sending can observe them. */
public final class ModelShards {
    public final Map<String, ModelMailbox> directory = new TreeMap<>();
    private final List<ModelMailbox> mailboxesById = new ArrayList<>();
    private final Map<List<Long>, ClientTime> newestTimes = new HashMap<>();
    private final VirtualLoop loop;
    private long lastGeneration;

    /** A mailbox whose message bodies start with an int32. */
    public static final class ModelMailbox {
        public final Map<String, List<Integer>> valuesBySender = new HashMap<>();
        public final Map<Integer, SenderIdentity> channels = new HashMap<>();
        public MailboxLocation location;
        /** The results of the next move and locate operations. */
        public final ArrayDeque<OperationResult> moveResults = new ArrayDeque<>();

        public boolean full;
        public boolean isThrottled;
        private final Map<Integer, MailboxLocation> hints = new HashMap<>();
        private final Map<SenderIdentity, Long> coveredClients = new HashMap<>();
        private final Map<SenderIdentity, Long> promisesMs = new HashMap<>();
        private MailboxLocation directoryLocation;
        private boolean arrived = true;
        private boolean deleted;
        private int lastChannelId;

        public List<Integer> getValues(SenderIdentity sender) {
            return valuesBySender.computeIfAbsent(sender.name(), _ -> new ArrayList<>());
        }

        private boolean isOnShard(int shardId) {
            return !deleted && location.shardId() == shardId;
        }
    }

    ModelShards(VirtualLoop loop) {
        this.loop = loop;
    }

    public ModelMailbox createMailbox(String name, int shardId) {
        return directory.computeIfAbsent(name, _ -> {
            ModelMailbox mailbox = new ModelMailbox();
            mailboxesById.add(mailbox);
            mailbox.location = new MailboxLocation(mailboxesById.size(), shardId, 1);
            mailbox.directoryLocation = mailbox.location;
            return mailbox;
        });
    }

    public void deleteMailbox(String name) {
        directory.remove(name).deleted = true;
    }

    /** The mailbox arrives after 3 ms, and the directory learns it after 10 ms. Does nothing during another move. */
    public void moveMailbox(ModelMailbox mailbox, int shardId) {
        if (mailbox.arrived && !mailbox.isOnShard(shardId)) {
            MailboxLocation next =
                    new MailboxLocation(mailbox.location.mailboxId(), shardId, mailbox.location.epoch() + 1);
            mailbox.hints.put(mailbox.location.shardId(), next);
            mailbox.location = next;
            mailbox.arrived = false;
            mailbox.coveredClients.clear();
            loop.schedule(3, TimeUnit.MILLISECONDS, () -> mailbox.arrived = true);
            loop.schedule(10, TimeUnit.MILLISECONDS, () -> mailbox.directoryLocation = next);
        }
    }

    Response serveRequest(int shardId, Request request) {
        return switch (request) {
            case ClusterRequest.Ping _ -> new Response.Leading(ShardLoad.createUnknown(shardId));
            case DataRequest.PollQueries _ -> new DataResponse.PromiseQueries(List.of());
            case DataRequest.Reconcile _, DataRequest.CloseClient _ -> Response.DONE;
            case DirectoryRequest.AllocateGeneration _ -> new DirectoryResponse.Generation(++lastGeneration);
            case DataRequest.FindNames find ->
                new DataResponse.FoundNames(find.names().stream()
                        .filter(name -> directory.containsKey(name)
                                && directory.get(name).isOnShard(shardId)
                                && directory.get(name).arrived)
                        .map(name -> new DirectoryRequest.NamedLocation(name, directory.get(name).location))
                        .toList());
            case DirectoryRequest.LookUp lookUp -> lookUpNames(lookUp.names());
            case DirectoryRequest.Create create -> {
                create.mailboxes().stream()
                        .filter(mailbox -> ShardIds.isDataShard(mailbox.shardId()))
                        .forEach(mailbox -> createMailbox(mailbox.name(), mailbox.shardId()));
                yield lookUpNames(create.mailboxes().stream()
                        .map(DirectoryRequest.NewMailbox::name)
                        .toList());
            }
            case DataRequest.Append append -> {
                Response response = appendRuns(shardId, new ByteReader(append.runs()), append.clientTime());
                if (append.clientTime() != null) {
                    applyPromise(shardId, append.clientTime());
                }
                yield response;
            }
            case DataRequest.Execute execute ->
                new DataResponse.Executed(execute.groups().stream()
                        .flatMap(group -> group.items().stream()
                                .map(item ->
                                        executeOperation(shardId, getMailbox(item.mailboxId()), group.operation())))
                        .toList());
            default -> throw new AssertionError("unexpected request " + request);
        };
    }

    private ModelMailbox getMailbox(long mailboxId) {
        return mailboxesById.get((int) mailboxId - 1);
    }

    private Response lookUpNames(List<String> names) {
        return new DirectoryResponse.Locations(names.stream()
                .map(name -> directory.containsKey(name)
                        ? new DirectoryResponse.NameResult(directory.get(name).directoryLocation, null)
                        : new DirectoryResponse.NameResult(null, new Failure(ErrorCode.MAILBOX_NOT_FOUND, name)))
                .toList());
    }

    /** As on a real shard, the newest promise covers the channels that have had a message since their mailbox arrived. */
    private void applyPromise(int shardId, ClientTime time) {
        ClientTime newest = newestTimes.merge(
                List.of((long) shardId, time.clientKey()),
                time,
                (earlier, later) -> later.nowMs() >= earlier.nowMs() ? later : earlier);
        for (ModelMailbox mailbox : mailboxesById) {
            if (mailbox.isOnShard(shardId) && !newest.delayedMailboxIds().contains(mailbox.location.mailboxId())) {
                mailbox.coveredClients.forEach((sender, clientKey) -> mailbox.promisesMs.merge(
                        sender, clientKey == time.clientKey() ? newest.promiseMs() : 0, Math::max));
            }
        }
    }

    private static void checkStamps(
            ModelMailbox mailbox, SenderIdentity sender, ClientTime time, List<Integer> stamps) {
        for (int stamp : stamps) {
            mailbox.coveredClients.put(sender, time.clientKey());
            assertThat(ClientTime.expandStamp(stamp, time.nowMs()))
                    .as("the stamp of a new message")
                    .isGreaterThanOrEqualTo(mailbox.promisesMs.getOrDefault(sender, 0L));
        }
    }

    private Response appendRuns(int shardId, ByteReader reader, ClientTime time) {
        List<RunRefusal> refusals = new ArrayList<>();
        for (int runIndex = 0; reader.hasRemaining(); runIndex++) {
            ModelMailbox mailbox = getMailbox(reader.readLong());
            int firstSequence = (int) reader.readLong();
            SenderIdentity sender = mailbox.channels.get(reader.readInt());
            List<Integer> run = new ArrayList<>();
            List<Integer> stamps = new ArrayList<>();
            for (int remaining = reader.readInt(); remaining > 0; remaining--) {
                int position = reader.skip(reader.readInt());
                stamps.add(LittleEndian.getInt(reader.getArray(), position));
                run.add(LittleEndian.getInt(reader.getArray(), position + (time == null ? 0 : ClientTime.STAMP_BYTES)));
            }
            if (!mailbox.isOnShard(shardId)) {
                refusals.add(new RunRefusal(runIndex, Reason.NOT_HERE, 0, mailbox.hints.get(shardId)));
            } else if (!mailbox.arrived || sender == null) {
                refusals.add(new RunRefusal(
                        runIndex, mailbox.arrived ? Reason.UNKNOWN_CHANNEL : Reason.NOT_ARRIVED, 0, null));
            } else {
                List<Integer> values = mailbox.getValues(sender);
                int duplicateCount = values.size() + 1 - firstSequence;
                if (duplicateCount < 0 || mailbox.full) {
                    Reason reason = duplicateCount < 0 ? Reason.SEQUENCE_GAP : Reason.BACKLOG_FULL;
                    refusals.add(new RunRefusal(runIndex, reason, values.size(), null));
                } else if (mailbox.isThrottled) {
                    refusals.add(new RunRefusal(runIndex, Reason.THROTTLED, values.size(), null));
                } else {
                    values.addAll(run.subList(Math.min(duplicateCount, run.size()), run.size()));
                    if (time != null) {
                        checkStamps(
                                mailbox,
                                sender,
                                time,
                                stamps.subList(Math.min(duplicateCount, run.size()), run.size()));
                    }
                }
            }
        }
        return new DataResponse.Appended(refusals);
    }

    private static OperationResult executeOperation(int shardId, ModelMailbox mailbox, Operation operation) {
        if (!mailbox.isOnShard(shardId)) {
            return new OperationResult.NotHere(mailbox.hints.get(shardId));
        }
        if (!mailbox.arrived) {
            return new OperationResult.Pending(0, 0);
        }
        return switch (operation) {
            case Operation.OpenChannel open -> openChannel(mailbox, open.sender());
            case Operation.GetChannel get -> getChannel(mailbox, get.sender());
            case Operation.CloseChannel close -> {
                mailbox.channels.remove(close.channelId());
                yield OperationResult.COMPLETED;
            }
            case Operation.Locate _ when !mailbox.moveResults.isEmpty() -> mailbox.moveResults.remove();
            case Operation.Locate _ ->
                new OperationResult.Located(mailbox.location, new NodeInfo(1, "", 0, 1, "", "", ""));
            case Operation.Move _ -> mailbox.moveResults.remove();
            default -> OperationResult.COMPLETED;
        };
    }

    private static OperationResult openChannel(ModelMailbox mailbox, SenderIdentity sender) {
        OperationResult.ChannelState state = getChannel(mailbox, sender);
        if (state.generation() > sender.generation()) {
            return new Failure(ErrorCode.SENDER_FENCED, sender.name());
        }
        if (state.generation() < sender.generation()) {
            mailbox.channels.remove(state.channelId());
            mailbox.channels.put(++mailbox.lastChannelId, sender);
        }
        return getChannel(mailbox, sender);
    }

    private static OperationResult.ChannelState getChannel(ModelMailbox mailbox, SenderIdentity sender) {
        return mailbox.channels.entrySet().stream()
                .filter(entry -> entry.getValue().name().equals(sender.name()))
                .map(entry -> new OperationResult.ChannelState(
                        entry.getKey(),
                        entry.getValue().generation(),
                        mailbox.getValues(sender).size()))
                .findAny()
                .orElse(new OperationResult.ChannelState(0, 0, 0));
    }
}
