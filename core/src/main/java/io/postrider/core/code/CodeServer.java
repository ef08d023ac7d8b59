package io.postrider.core.code;

import io.postrider.core.context.ShardContext;
import io.postrider.protocol.log.ReplicatedLog;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.rpc.CodeMapper;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.Role;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** For one term of a shard's leader, decides the content of its {@link CodeTable} and resolves the references of requests. */
public final class CodeServer {
    private static final long MAX_TABLE_BYTES = 8 << 20;
    private static final long EXPIRY_MINUTES = 5;

    private final ShardContext context;
    private final ReplicatedLog log;
    private final Consumer<CodeTable.Change> proposer;
    /** The table after all proposed changes, and therefore at the time when the next proposal applies. */
    private final CodeTable table = new CodeTable();

    private final Set<String> recentlyUsedKeys = new HashSet<>();
    private @Nullable Cancellable expiryTimer;

    public CodeServer(
            ShardContext context, ReplicatedLog log, CodeTable appliedTable, Consumer<CodeTable.Change> proposer) {
        this.context = context;
        this.log = log;
        this.proposer = proposer;
        appliedTable.listCodes().forEach(table::addCode);
        scheduleExpiry();
    }

    /** Returns {@code request} with its code, or null after answering it. */
    public @Nullable Request resolveRequest(Request request, Role role, Consumer<Response> responder) {
        if (request instanceof Request.StoreCode store) {
            Failure refusal = Refusals.checkRole(request, role, Role.OPERATOR);
            responder.accept(refusal == null ? storeCode(store.code()) : refusal);
            return null;
        }
        if (!CodeMapper.mayHaveCode(request)) {
            return request;
        }
        List<String> missingKeys = new ArrayList<>();
        Request resolved = table.createResolver(missingKeys::add).mapRequest(request);
        if (missingKeys.isEmpty()) {
            return resolved;
        }
        responder.accept(new Response.MissingCode(missingKeys.getFirst()));
        return null;
    }

    /** Returns the mapper for one command, which must be the next proposal. */
    public CodeMapper createReferencer() {
        return CodeMapper.createReferencer(key -> {
            boolean isStored = table.hasKey(key);
            if (isStored) {
                recentlyUsedKeys.add(key);
            }
            return isStored;
        });
    }

    public void stop() {
        if (expiryTimer != null) {
            expiryTimer.cancel();
        }
    }

    private Response storeCode(GroupCode code) {
        if (!code.isLarge()) {
            return new Failure(ErrorCode.INVALID_ARGUMENT, "code is a reference, or too small to be referenced");
        }
        if (!table.hasKey(code.computeKey())) {
            long tableBytes = table.listCodes().stream()
                    .mapToLong(GroupCode::getByteCount)
                    .sum();
            // An empty table accepts any size, because maxMessageBytes can exceed MAX_TABLE_BYTES.
            if (tableBytes >= MAX_TABLE_BYTES
                    || code.content().length > context.getLimits().maxMessageBytes()
                    || log.isDiskFull()
                    || context.pages().getHeapBudget().checkSpace() != null) {
                return new Failure(
                        ErrorCode.LIMIT_EXCEEDED,
                        "shard " + context.shardId() + " has no space for " + code.getByteCount() + " bytes of code");
            }
            proposeChange(new CodeTable.Change(List.of(code), List.of()));
        }
        recentlyUsedKeys.add(code.computeKey());
        scheduleExpiry();
        return Response.DONE;
    }

    private void proposeChange(CodeTable.Change change) {
        table.applyChange(change);
        proposer.accept(change);
    }

    private void scheduleExpiry() {
        if (expiryTimer == null && !table.listCodes().isEmpty()) {
            expiryTimer = context.loop()
                    .schedule(
                            EXPIRY_MINUTES * context.settings().sweepPeriodMs(),
                            TimeUnit.MILLISECONDS,
                            this::removeUnusedCode);
        }
    }

    private void removeUnusedCode() {
        List<String> unusedKeys = table.listCodes().stream()
                .map(GroupCode::computeKey)
                .filter(key -> !recentlyUsedKeys.contains(key))
                .toList();
        if (!unusedKeys.isEmpty()) {
            proposeChange(new CodeTable.Change(List.of(), unusedKeys));
        }
        recentlyUsedKeys.clear();
        expiryTimer = null;
        scheduleExpiry();
    }
}
