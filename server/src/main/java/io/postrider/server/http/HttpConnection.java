package io.postrider.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Serves the requests of one connection in order. It buffers a body only for a valid token. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private final Routes routes;
    private final RequestMemory memory;
    private final ReplyLease lease;
    /** Holds pipelined input. Reading stops while a request runs, so one read bounds it. */
    private final ArrayDeque<HttpObject> input = new ArrayDeque<>();

    private Routes.@Nullable Invocation invocation;
    private ByteWriter body = new ByteWriter(0);
    private boolean keepAlive;
    private boolean responding;
    private boolean isInputClosed;

    HttpConnection(Routes routes, RequestMemory memory) {
        super(false);
        this.routes = routes;
        this.memory = memory;
        lease = memory.createLease();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        input.add(message);
        processInput(context);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        discardRequest();
        input.forEach(ReferenceCountUtil::release);
        input.clear();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            context.close();
        } else if (event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent) {
            isInputClosed = true;
            processInput(context);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void processInput(ChannelHandlerContext context) {
        while (!responding && !input.isEmpty()) {
            HttpObject message = input.remove();
            try {
                processMessage(context, message);
            } catch (RuntimeException exception) {
                // The rest of the body is skipped, because closing with unread input could discard the response.
                discardRequest();
                sendReply(context, HttpError.convertFailure(exception).createReply());
            } finally {
                ReferenceCountUtil.release(message);
            }
        }
        if (!isInputClosed) {
            context.channel().config().setAutoRead(input.isEmpty());
        } else if (!responding) {
            context.close();
        }
    }

    private void processMessage(ChannelHandlerContext context, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            keepAlive = false;
            throw Parameters.createInvalidArgument(
                    "invalid HTTP request: " + message.decoderResult().cause().getMessage());
        }
        if (message instanceof HttpRequest request) {
            // After a refusal, such a client may or may not send its body.
            boolean expectsContinue = HttpUtil.is100ContinueExpected(request);
            keepAlive = HttpUtil.isKeepAlive(request) && !expectsContinue;
            invocation = routes.authorizeRequest(
                    request, () -> !isInputClosed && context.channel().isActive(), lease);
            memory.checkRequestSize(HttpUtil.getContentLength(request, 0L));
            keepAlive = HttpUtil.isKeepAlive(request);
            if (expectsContinue) {
                context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
        }
        if (message instanceof HttpContent content && invocation != null) {
            int byteCount = invocation.readsBody() ? content.content().readableBytes() : 0;
            memory.checkRequestSize((long) body.getSize() + byteCount);
            memory.reserveBytes(byteCount);
            int position = body.reserve(byteCount);
            content.content().readBytes(body.getArray(), position, byteCount);
            if (content instanceof LastHttpContent) {
                runRequest(context, invocation, body.toSlice());
            }
        }
    }

    private void runRequest(ChannelHandlerContext context, Routes.Invocation request, Slice content) {
        responding = true;
        invocation = null;
        body = new ByteWriter(0);
        Thread.startVirtualThread(() -> {
            Reply reply = computeReply(request, content);
            context.executor().execute(() -> sendReply(context, reply));
        });
    }

    private Reply computeReply(Routes.Invocation request, Slice content) {
        try {
            Reply reply = tryCreateReply(request, content);
            while (reply == null) {
                lease.awaitReservation(lease.getRefusedBytes());
                reply = tryCreateReply(request, content);
            }
            return reply;
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError failure) {
            return HttpError.convertFailure(failure).createReply();
        } finally {
            memory.releaseBytes(content.length());
        }
    }

    /** Returns null after dropping the reply of a read for lack of memory. */
    private @Nullable Reply tryCreateReply(Routes.Invocation request, Slice content) {
        Object result = memory.serveBody(content, request.starter());
        Reply reply = result instanceof Reply given ? given : Reply.ofJson(200, result);
        return lease.tryAdopt(reply) ? reply : null;
    }

    private void discardRequest() {
        invocation = null;
        memory.releaseBytes(body.getSize());
        body = new ByteWriter(0);
    }

    private void sendReply(ChannelHandlerContext context, Reply reply) {
        responding = true;
        HttpResponse response =
                new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.status()));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, reply.content().length)
                .set(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close")
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(
                        HttpHeaderNames.CONTENT_SECURITY_POLICY,
                        "default-src 'self'; img-src data:; frame-ancestors 'none'")
                .set("x-content-type-options", "nosniff");
        reply.headers().forEach(response.headers()::set);
        if (reply.status() == 401) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        new ReplyWriter(context, lease)
                .writeResponse(response, reply.content())
                .addListener(result -> context.executor().execute(() -> {
                    lease.releaseBytes();
                    if (keepAlive && result.isSuccess()) {
                        responding = false;
                        processInput(context);
                    } else {
                        context.close();
                    }
                }));
    }
}
