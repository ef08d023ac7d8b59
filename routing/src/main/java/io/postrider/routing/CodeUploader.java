package io.postrider.routing;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.rpc.CodeMapper;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.function.Consumer;

/** Sends requests with references in place of large code, and uploads the code that a shard reports as missing. */
final class CodeUploader {
    private final Batcher.RequestSender sender;
    private final Map<UploadKey, Upload> uploads = new HashMap<>();

    private record UploadKey(int shardId, String codeKey) {}

    private static final class Upload {
        final LinkedHashSet<Runnable> waiters = new LinkedHashSet<>();
        Cancellable call = Cancellable.NONE;
    }

    CodeUploader(Batcher.RequestSender sender) {
        this.sender = sender;
    }

    ShardCall callShard(int shardId, Request request, Consumer<Response> callback) {
        CodeCall call = new CodeCall(shardId, request, callback);
        call.sendRequest();
        return call;
    }

    /** Concurrent calls share one upload. {@code waiter} also runs if the shard refuses the code. */
    private Cancellable uploadCode(int shardId, GroupCode code, Runnable waiter) {
        UploadKey key = new UploadKey(shardId, code.computeKey());
        Upload upload = uploads.computeIfAbsent(key, _ -> new Upload());
        upload.waiters.add(waiter);
        if (upload.waiters.size() == 1) {
            upload.call = sender.sendRequest(shardId, new Request.StoreCode(code), _ -> {
                uploads.remove(key);
                while (!upload.waiters.isEmpty()) {
                    upload.waiters.removeFirst().run();
                }
            });
        }
        return () -> {
            if (upload.waiters.remove(waiter) && upload.waiters.isEmpty() && uploads.remove(key, upload)) {
                upload.call.cancel();
            }
        };
    }

    private final class CodeCall implements ShardCall {
        private final int shardId;
        private final Request request;
        private final Consumer<Response> callback;
        /** The large code of the request that this call has not uploaded, by key. */
        private final Map<String, GroupCode> uploadableCodes = new HashMap<>();

        private Cancellable step = Cancellable.NONE;
        private boolean includesCode;
        private boolean hasUnansweredCopy;

        CodeCall(int shardId, Request request, Consumer<Response> callback) {
            this.shardId = shardId;
            this.callback = callback;
            CodeMapper collector = code -> {
                if (code.isLarge()) {
                    uploadableCodes.put(code.computeKey(), code);
                }
                return code;
            };
            this.request = collector.mapRequest(request);
        }

        void sendRequest() {
            step = sender.sendRequest(
                    shardId, CodeMapper.createReferencer(_ -> !includesCode).mapRequest(request), this::onResponse);
        }

        private void onResponse(Response response) {
            hasUnansweredCopy |= !(step instanceof ShardCall call) || call.isRetransmitted();
            if (!(response instanceof Response.MissingCode(String key))) {
                callback.accept(response);
                return;
            }
            GroupCode code = uploadableCodes.remove(key);
            if (includesCode) {
                callback.accept(new Failure(ErrorCode.INVALID_ARGUMENT, "code reference '" + key + "' is unknown"));
            } else if (code == null) {
                // The shard has refused or lost the upload.
                includesCode = true;
                sendRequest();
            } else {
                step = uploadCode(shardId, code, this::sendRequest);
            }
        }

        @Override
        public boolean isRetransmitted() {
            return hasUnansweredCopy;
        }

        @Override
        public void cancel() {
            step.cancel();
        }
    }
}
