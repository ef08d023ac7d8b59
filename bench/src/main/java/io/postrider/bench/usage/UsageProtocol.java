package io.postrider.bench.usage;

import io.postrider.protocol.codec.Codec;
import io.postrider.transport.ClusterFile;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/** The HTTP request by which a coordinator reads a machine's usage. A cluster client would add load to each machine. */
final class UsageProtocol {
    static final Codec<Period> QUERY_CODEC = Codec.of(Period.class);
    static final Codec<Usage> ANSWER_CODEC = Codec.of(Usage.class);
    static final Codec<LogAnswer> LOG_CODEC = Codec.of(LogAnswer.class);
    static final String LOG_PATH_SUFFIX = "/log";

    record LogAnswer(List<LogLine> lines) {}

    private UsageProtocol() {}

    static int getPort(int firstNodePort) {
        return firstNodePort - 1;
    }

    /** Only an operator of the cluster can compute the path, which does not reveal the operator's secret. */
    static String computePath(ClusterFile operatorFile) {
        try {
            byte[] secret =
                    ("usage " + operatorFile.token() + operatorFile.privateKey()).getBytes(StandardCharsets.UTF_8);
            return "/"
                    + HexFormat.of()
                            .formatHex(MessageDigest.getInstance("SHA-256").digest(secret));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
