package io.postrider.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.server.view.Trees;
import io.postrider.server.view.Views;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads mailbox names, descriptions and briefcases. */
record QueryEndpoints(Gateway gateway) {
    /** The frame, its decoded pages and the growing buffer in which they are joined. */
    private static final int BRIEFCASE_COPY_COUNT = 6;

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
        String mailbox = gateway.getName(parameters, "mailbox");
        CompletableFuture<Optional<MailboxInfo>> info = getClient(parameters).describeMailbox(mailbox);
        RequestMemory memory = parameters.lease().memory;
        return () -> info.join()
                .map(found -> convertToReply(
                        memory, "the description", Trees.encodeTree(Views.describeMailbox(found)), tree -> tree))
                .orElseThrow(() -> new PostriderException(
                        ErrorCode.MAILBOX_NOT_FOUND, "mailbox '" + mailbox + "' does not exist"));
    }

    Supplier<?> getBriefcase(Parameters parameters) {
        String mailbox = gateway.getName(parameters, "mailbox");
        String group = gateway.getName(parameters, "group");
        ClusterClient client = getClient(parameters);
        CompletableFuture<Optional<MailboxInfo>> info = client.describeMailbox(mailbox);
        ReplyLease lease = parameters.lease();
        lease.beginRead(parameters.getCallOptions().timeoutMs());
        return () -> {
            long byteCount = BRIEFCASE_COPY_COUNT
                    * info.join().stream()
                            .flatMap(found -> found.description().groups().stream())
                            .filter(found -> found.name().equals(group))
                            .mapToLong(MailboxDescription.Group::briefcaseBytes)
                            .sum();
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

    private static Reply convertToReply(
            RequestMemory memory, String subject, Slice value, Function<JsonNode, Object> wrapper) {
        return new Reply(200, "application/json", memory.convertToJson(subject, value, wrapper));
    }

    private ClusterClient getClient(Parameters parameters) {
        return gateway.withOptions(parameters.getCallOptions());
    }
}
