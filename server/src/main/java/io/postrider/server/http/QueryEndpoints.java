package io.postrider.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.MessageHistory;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.LogLine;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.server.view.HistoryViews;
import io.postrider.server.view.Trees;
import io.postrider.server.view.Views;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Reads mailbox names, descriptions, briefcases and history. */
record QueryEndpoints(Gateway gateway) {
    /** The frame, its decoded pages and the growing buffer in which they are joined. */
    private static final int COPY_COUNT = 6;

    private static final int HISTORY_PAGE_BYTES = 1 << 20;

    Supplier<?> listNames(Parameters parameters) {
        String glob = parameters.contains("glob") ? gateway.getName(parameters, "glob") : "*";
        int limit = (int) parameters.getInteger("limit", 1, 100_000, 100);
        ClusterClient client = getClient(parameters);
        long timeoutMs = parameters.getCallOptions().timeoutMs();
        ReplyLease lease = parameters.lease();
        lease.beginRead(timeoutMs);
        return () -> lease.memory.runListing(
                timeoutMs,
                () -> Reply.ofJson(
                        200, Map.of("names", client.listNames(glob, limit).join())));
    }

    Supplier<?> describeMailbox(Parameters parameters) {
        String mailbox = gateway.getMailboxName(parameters);
        ClusterClient client = getClient(parameters);
        CompletableFuture<Long> byteCount = measureMailbox(
                client,
                mailbox,
                description -> description.measureSubscriptions()
                        + description.groups().stream()
                                .mapToLong(MailboxDescription.Group::paramsBytes)
                                .sum());
        ReplyLease lease = parameters.lease();
        lease.beginRead(parameters.getCallOptions().timeoutMs());
        return () -> {
            lease.awaitReservation(COPY_COUNT * byteCount.join());
            MailboxInfo info = client.describeMailbox(mailbox)
                    .join()
                    .orElseThrow(() -> new PostriderException(
                            ErrorCode.MAILBOX_NOT_FOUND, "mailbox '" + mailbox + "' does not exist"));
            return convertToReply(
                    lease.memory, "the description", Trees.encodeTree(Views.describeMailbox(info)), tree -> tree);
        };
    }

    Supplier<?> getBriefcase(Parameters parameters) {
        String mailbox = gateway.getMailboxName(parameters);
        String group = gateway.getName(parameters, "group");
        ClusterClient client = getClient(parameters);
        CompletableFuture<Long> briefcaseBytes = measureMailbox(
                client,
                mailbox,
                description -> description.groups().stream()
                        .filter(found -> found.name().equals(group))
                        .mapToLong(MailboxDescription.Group::briefcaseBytes)
                        .sum());
        ReplyLease lease = parameters.lease();
        lease.beginRead(parameters.getCallOptions().timeoutMs());
        return () -> {
            long byteCount = COPY_COUNT * briefcaseBytes.join();
            lease.awaitReservation(byteCount);
            lease.memory.requireHeap("the briefcase", byteCount);
            CompletableFuture<EncodedValue> briefcase = client.getBriefcase(mailbox, group);
            try {
                return convertToReply(
                        lease.memory, "the briefcase", briefcase.join().bytes(), tree -> Map.of("briefcase", tree));
            } catch (MalformedDataException exception) {
                throw new PostriderException(
                        ErrorCode.LIMIT_EXCEEDED, "the briefcase has no JSON form: " + exception.getMessage());
            }
        };
    }

    /** Returns one page. Its {@code next} continues the read. */
    Supplier<?> readMessages(Parameters parameters) {
        String mailbox = gateway.getMailboxName(parameters);
        HistoryQuery query = HistoryViews.readQuery(
                key -> parameters.contains(key) ? parameters.getInteger(key, 0, Parameters.MAX_INTEGER) : null);
        ClusterClient client = getClient(parameters);
        ReplyLease lease = parameters.lease();
        lease.beginRead(parameters.getCallOptions().timeoutMs());
        return () -> {
            lease.awaitReservation(COPY_COUNT * HISTORY_PAGE_BYTES);
            MessageHistory history =
                    client.readMessages(mailbox, query, HISTORY_PAGE_BYTES / 2).join();
            try {
                return convertToReply(
                        lease.memory,
                        "the messages",
                        Trees.encodeTree(HistoryViews.describeHistory(history)),
                        tree -> tree);
            } catch (MalformedDataException exception) {
                throw new PostriderException(
                        ErrorCode.LIMIT_EXCEEDED, "a message has no JSON form: " + exception.getMessage());
            }
        };
    }

    Supplier<?> readLog(Parameters parameters) {
        String mailbox = gateway.getMailboxName(parameters);
        CompletableFuture<List<LogLine>> lines = getClient(parameters).readLog(mailbox, 0, 0);
        return () -> Map.of("lines", lines.join());
    }

    /** Fetches no params and keeps only the number, so it needs no reservation. */
    private static CompletableFuture<Long> measureMailbox(
            ClusterClient client, String mailbox, ToLongFunction<MailboxDescription> getByteCount) {
        return client.listMailboxes(Selector.of(mailbox))
                .thenApply(infos -> infos.stream()
                        .map(MailboxInfo::description)
                        .mapToLong(getByteCount)
                        .sum());
    }

    private static Reply convertToReply(
            RequestMemory memory, String subject, Slice value, Function<JsonNode, Object> wrapper) {
        return new Reply(200, "application/json", memory.convertToJson(subject, value, wrapper));
    }

    private ClusterClient getClient(Parameters parameters) {
        return gateway.withOptions(parameters.getCallOptions());
    }
}
