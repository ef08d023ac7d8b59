package io.postrider.transport;

import io.netty.util.NetUtil;
import io.postrider.protocol.cluster.NodeInfo;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues the cluster's certificate and the HTTPS certificates of its nodes. Clients do not load this class. */
final class Certificates {
    // Fixed dates keep a wrong clock, here or on a device, from invalidating a certificate. RFC 5280 defines the second
    // as no expiry.
    private static final Instant NOT_BEFORE = Instant.EPOCH;
    private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");

    /** A certificate and its key in PEM format. */
    record Identity(String certificate, String privateKey) {}

    private Certificates() {}

    static Identity createAuthority(String clusterId) {
        try {
            KeyPair keys = generateKeys();
            X500Principal name = new X500Principal("CN=Postrider cluster " + clusterId);
            X509v3CertificateBuilder builder = createBuilder(name, name, keys)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(
                            Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.digitalSignature));
            return signCertificate(builder, keys.getPrivate(), keys);
        } catch (GeneralSecurityException | IOException | OperatorCreationException exception) {
            throw new IllegalStateException("cannot create the cluster certificate: " + exception, exception);
        }
    }

    static Identity issueHostCertificate(ClusterFile cluster, String host) {
        try {
            KeyPair keys = generateKeys();
            X509Certificate authority = Pem.parseCertificate(cluster.certificate());
            // Clients dial the seeds, and a node cannot tell which of those names lead to it.
            GeneralName[] names = Stream.concat(
                            Stream.of(host), cluster.listSeedNodes().stream().map(NodeInfo::host))
                    .distinct()
                    .map(Certificates::createName)
                    .toArray(GeneralName[]::new);
            X509v3CertificateBuilder builder = createBuilder(
                            authority.getSubjectX500Principal(), new X500Principal("CN=Postrider node"), keys)
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.getPublicKey()))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(
                            Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
            return signCertificate(builder, Pem.parsePrivateKey(cluster.privateKey()), keys);
        } catch (GeneralSecurityException | IOException | OperatorCreationException exception) {
            throw new IllegalStateException(
                    "cannot issue a certificate for host " + host + ": " + exception, exception);
        }
    }

    private static GeneralName createName(String host) {
        boolean literal = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        return new GeneralName(literal ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(X500Principal issuer, X500Principal subject, KeyPair keys)
            throws GeneralSecurityException, IOException {
        BigInteger serialNumber = new BigInteger(1, Handshake.generateRandomBytes(16));
        return new JcaX509v3CertificateBuilder(
                        issuer, serialNumber, Date.from(NOT_BEFORE), Date.from(NOT_AFTER), subject, keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static Identity signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey, KeyPair keys)
            throws IOException, OperatorCreationException {
        byte[] certificate = builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
                .getEncoded();
        return new Identity(
                Pem.formatBlock("CERTIFICATE", certificate),
                Pem.formatBlock("PRIVATE KEY", keys.getPrivate().getEncoded()));
    }
}
