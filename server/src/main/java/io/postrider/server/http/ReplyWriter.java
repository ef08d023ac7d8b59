package io.postrider.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpResponse;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Writes one response, and closes its connection if the client stops reading while other readers wait for the memory. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class ReplyWriter {
    /** The completion of each part's write shows the client's progress. */
    private static final int PART_BYTES = ReplyLease.MAX_EXEMPT_BYTES;

    private static final int MAX_STALLED_SECONDS = 10;

    private final ChannelHandlerContext context;
    private final ReplyLease lease;
    private int stalledSeconds;

    ReplyWriter(ChannelHandlerContext context, ReplyLease lease) {
        this.context = context;
        this.lease = lease;
    }

    ChannelFuture writeResponse(HttpResponse head, byte[] content) {
        context.write(head);
        int position = 0;
        for (; content.length - position > PART_BYTES; position += PART_BYTES) {
            context.write(new DefaultHttpContent(Unpooled.wrappedBuffer(content, position, PART_BYTES)))
                    .addListener(_ -> stalledSeconds = 0);
        }
        ChannelFuture result = context.writeAndFlush(
                new DefaultLastHttpContent(Unpooled.wrappedBuffer(content, position, content.length - position)));
        if (position > 0 && !result.isDone()) {
            Future<?> check = context.executor().scheduleWithFixedDelay(this::checkProgress, 1, 1, TimeUnit.SECONDS);
            result.addListener(_ -> check.cancel(false));
        }
        return result;
    }

    private void checkProgress() {
        if (++stalledSeconds > MAX_STALLED_SECONDS && lease.delaysOtherReaders()) {
            context.close();
        }
    }
}
