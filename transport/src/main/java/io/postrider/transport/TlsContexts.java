package io.postrider.transport;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.FingerprintTrustManagerFactory;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The TLS 1.3 contexts of one process. Each is created on first use, since a loopback cluster may need none. */
final class TlsContexts {
    private final ClusterFile cluster;
    private final Map<Usage, SslContext> contexts = new ConcurrentHashMap<>();

    private enum Usage {
        CLIENT,
        SERVER,
        HTTPS
    }

    private interface BuilderFactory {
        SslContextBuilder createBuilder() throws GeneralSecurityException;
    }

    TlsContexts(ClusterFile cluster) {
        this.cluster = cluster;
    }

    /** Trusts exactly the cluster's certificate, so a handshake verifies one signature and no chain. */
    SslContext getClientContext() {
        return getContext(Usage.CLIENT, () -> {
            byte[] certificate = Pem.parseCertificate(cluster.certificate()).getEncoded();
            String fingerprint = HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(certificate));
            return SslContextBuilder.forClient()
                    .endpointIdentificationAlgorithm(null)
                    .trustManager(FingerprintTrustManagerFactory.builder("SHA-256")
                            .fingerprints(fingerprint)
                            .build());
        });
    }

    SslContext getServerContext() {
        return getContext(Usage.SERVER, () -> createServerBuilder(cluster.privateKey(), cluster.certificate()));
    }

    /** Presents a certificate for {@code host}, because HTTPS clients verify the host name. */
    SslContext getHttpsContext(String host) {
        return getContext(Usage.HTTPS, () -> {
            Certificates.Identity identity = Certificates.issueHostCertificate(cluster, host);
            return createServerBuilder(identity.privateKey(), identity.certificate());
        });
    }

    private SslContext getContext(Usage usage, BuilderFactory factory) {
        return contexts.computeIfAbsent(usage, _ -> {
            try {
                return factory.createBuilder().protocols("TLSv1.3").build();
            } catch (GeneralSecurityException | IOException exception) {
                throw new IllegalArgumentException(
                        "the cluster file's certificate or privateKey is invalid: " + exception, exception);
            }
        });
    }

    private static SslContextBuilder createServerBuilder(String privateKey, String certificate)
            throws GeneralSecurityException {
        // Netty passes the key through a key store in memory, and the default type spends 0.2 s on encrypting it.
        return SslContextBuilder.forServer(Pem.parsePrivateKey(privateKey), Pem.parseCertificate(certificate))
                .keyStoreType("JKS");
    }
}
