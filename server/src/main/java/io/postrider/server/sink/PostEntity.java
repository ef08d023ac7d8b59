package io.postrider.server.sink;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.postrider.core.context.WebhookClient;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.value.JsonValues;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.Objects;
import org.apache.hc.core5.http.io.entity.AbstractHttpEntity;
import org.jspecify.annotations.Nullable;

/** The JSON of one post. References can expand a body thousands of times, so only its tree is in the heap, and only until it is sent. */
final class PostEntity extends AbstractHttpEntity {
    private static final ObjectMapper MAPPER = new ObjectMapper().disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);

    private final Cancellable reservation;
    private @Nullable ObjectNode tree;
    private long byteCount;

    /** {@code reservation} covers the tree. */
    PostEntity(WebhookClient.Post post, Cancellable reservation) throws IOException {
        super("application/json", null);
        this.reservation = reservation;
        Message message = post.message();
        tree = MAPPER.createObjectNode()
                .put("mailbox", post.mailbox())
                .put("sink", post.sink())
                .<ObjectNode>set("body", JsonValues.toJson(message.body().bytes()))
                .put("sender", message.sender())
                .put("sequence", message.sequence())
                .put("offset", message.offset())
                .put("acceptedAtMs", message.acceptedAtMs());
        // Many receivers need a Content-Length.
        MAPPER.writeValue(new ByteCounter(), tree);
    }

    @Override
    public long getContentLength() {
        return byteCount;
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
        MAPPER.writeValue(output, Objects.requireNonNull(tree));
        close();
    }

    @Override
    public InputStream getContent() {
        throw new UnsupportedOperationException("a post can only be written");
    }

    @Override
    public boolean isStreaming() {
        return false;
    }

    @Override
    public void close() {
        tree = null;
        reservation.cancel();
    }

    private final class ByteCounter extends OutputStream {
        @Override
        public void write(int value) {
            byteCount++;
        }

        @Override
        @SuppressWarnings("ThreadPriorityCheck")
        public void write(byte[] source, int offset, int length) throws InterruptedIOException {
            if (byteCount > 0) {
                // Virtual threads are not preempted.
                Thread.yield();
            }
            if (Thread.currentThread().isInterrupted()) {
                throw new InterruptedIOException();
            }
            byteCount += length;
        }
    }
}
