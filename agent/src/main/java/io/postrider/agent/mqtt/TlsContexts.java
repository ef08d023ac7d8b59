package io.postrider.agent.mqtt;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Loads the listener's certificate and key. */
public final class TlsContexts {
    private TlsContexts() {}

    public static SslContext createServerContext(Path certificateFile, Path keyFile) throws IOException {
        Files.newInputStream(certificateFile).close();
        if (Files.readString(keyFile, StandardCharsets.ISO_8859_1)
                .matches("(?s).*(BEGIN ENCRYPTED|Proc-Type: 4,ENCRYPTED).*")) {
            throw new IOException("--tls-key " + keyFile + " is encrypted; remove its passphrase with openssl pkey");
        }
        SslContext context = SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
                .protocols("TLSv1.3", "TLSv1.2")
                .build();
        if (!tryHandshake(context)) {
            throw new IOException("--tls-key " + keyFile + " does not match the certificate " + certificateFile
                    + ", or TLS cannot use its type");
        }
        return context;
    }

    /** Runs a handshake in memory, which proves the key of any algorithm. Only a device can judge the certificate's issuer. */
    private static boolean tryHandshake(SslContext context) throws IOException {
        SslHandler handler = SslContextBuilder.forClient()
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build()
                .newHandler(ByteBufAllocator.DEFAULT);
        EmbeddedChannel client = new EmbeddedChannel(handler);
        EmbeddedChannel server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
        try {
            while (!handler.handshakeFuture().isDone()
                    && transferRecords(client, server) + transferRecords(server, client) > 0) {
                client.runPendingTasks();
            }
            return handler.handshakeFuture().isSuccess();
        } catch (DecoderException _) {
            return false;
        } finally {
            for (EmbeddedChannel channel : new EmbeddedChannel[] {client, server}) {
                // The pipeline's method does not repeat a failure of the handshake.
                var _ = channel.pipeline().fireChannelInactive().close();
                channel.runPendingTasks();
                channel.releaseOutbound();
            }
        }
    }

    private static int transferRecords(EmbeddedChannel source, EmbeddedChannel target) {
        int count = 0;
        for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound(), count++) {
            target.writeInbound(bytes);
        }
        return count;
    }
}
