package io.postrider.server.http;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.value.JsonValues;
import io.postrider.server.view.Trees;
import io.postrider.server.view.Views;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads mailbox names, descriptions and briefcases. */
record QueryEndpoints(Gateway gateway) {
    Supplier<?> listNames(Parameters parameters) {
        String glob = parameters.contains("glob") ? gateway.getName(parameters, "glob") : "*";
        int limit = (int) parameters.getInteger("limit", 1, 100_000, 100);
        CompletableFuture<List<String>> names = getClient(parameters).listNames(glob, limit);
        return () -> Map.of("names", names.join());
    }

    Supplier<?> describeMailbox(Parameters parameters) {
        String mailbox = gateway.getName(parameters, "mailbox");
        CompletableFuture<Optional<MailboxInfo>> info = getClient(parameters).describeMailbox(mailbox);
        return () -> info.join()
                .map(found -> JsonValues.toJson(Trees.encodeTree(Views.describeMailbox(found))))
                .orElseThrow(() -> new PostriderException(
                        ErrorCode.MAILBOX_NOT_FOUND, "mailbox '" + mailbox + "' does not exist"));
    }

    Supplier<?> getBriefcase(Parameters parameters) {
        CompletableFuture<EncodedValue> briefcase = getClient(parameters)
                .getBriefcase(gateway.getName(parameters, "mailbox"), gateway.getName(parameters, "group"));
        return () -> {
            try {
                return Map.of("briefcase", JsonValues.toJson(briefcase.join().bytes()));
            } catch (MalformedDataException exception) {
                throw new PostriderException(
                        ErrorCode.LIMIT_EXCEEDED, "the briefcase has no JSON form: " + exception.getMessage());
            }
        };
    }

    private ClusterClient getClient(Parameters parameters) {
        return gateway.withOptions(parameters.getCallOptions());
    }
}
