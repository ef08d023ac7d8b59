package io.postrider.core.directory;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Principal;
import io.postrider.routing.ClusterAccess;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a sender's request into an ordinary creation, with its token and ticket. So no late copy brings a deleted mailbox back,
 * and the sender chooses neither code nor shard.
 */
record TemplateCreator(
        ClusterAccess cluster,
        TemplateTable templates,
        BiConsumer<DirectoryRequest.Create, Consumer<Response>> creator) {
    private static final Failure NEEDS_LOOKUP =
            new Failure(ErrorCode.UNAVAILABLE, "the template has changed, or the request had a refused name");

    void createMailboxes(
            DirectoryRequest.CreateFromTemplate request, Principal principal, Consumer<Response> responder) {
        List<@Nullable Failure> refusals = request.names().stream()
                .<@Nullable Failure>map(name -> checkName(name, request.templateVersion(), principal))
                .toList();
        if (refusals.isEmpty() || refusals.stream().anyMatch(Objects::nonNull)) {
            responder.accept(new DirectoryResponse.Locations(refusals.stream()
                    .map(refusal ->
                            new DirectoryResponse.NameResult(null, Objects.requireNonNullElse(refusal, NEEDS_LOOKUP)))
                    .toList()));
            return;
        }
        TemplateTable.Entry entry =
                Objects.requireNonNull(templates.findEntry(request.names().getFirst()));
        MailboxSpec spec = entry.template().spec();
        Runnable createAtOwnTarget = () -> createAtTarget(request, spec, spec.target(), responder, responder::accept);
        if (entry.template().isAtSenderSite() && !request.site().isEmpty()) {
            Target target =
                    Target.ofSite(request.site()).withSurvivesSite(spec.target().survivesSite());
            createAtTarget(request, spec, target, responder, _ -> createAtOwnTarget.run());
        } else {
            createAtOwnTarget.run();
        }
    }

    private @Nullable Failure checkName(String name, long templateVersion, Principal principal) {
        TemplateTable.Entry entry = templates.findEntry(name);
        return entry == null || entry.version() != templateVersion
                ? NEEDS_LOOKUP
                : DeviceAccess.checkSend(principal, name);
    }

    private void createAtTarget(
            DirectoryRequest.CreateFromTemplate request,
            MailboxSpec spec,
            Target target,
            Consumer<Response> responder,
            Consumer<Failure> onUnresolved) {
        cluster.chooseShards(
                target,
                request.names().size(),
                shardIds -> creator.accept(
                        new DirectoryRequest.Create(
                                request.token(),
                                request.names().stream()
                                        .map(name -> new DirectoryRequest.NewMailbox(
                                                name,
                                                shardIds.getAsInt(),
                                                RequestId.NONE,
                                                0,
                                                !target.namesMachine(),
                                                null,
                                                spec.retention()))
                                        .toList(),
                                spec.groups(),
                                spec.controller(),
                                request.ticket()),
                        responder),
                onUnresolved);
    }
}
