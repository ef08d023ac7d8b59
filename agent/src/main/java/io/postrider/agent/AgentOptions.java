package io.postrider.agent;

import io.postrider.agent.mqtt.Route;
import io.postrider.transport.ClusterFile;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of an {@link Agent}.
 *
 * @param site the site to which the cluster attributes the messages, or empty
 * @param directory has the spool
 * @param givesReceipts whether a device is answered once its message is in the spool, instead of in the cluster
 * @param spoolBytes the limit on the messages in the spool
 * @param mqtt null for no listener
 */
public record AgentOptions(
        ClusterFile cluster,
        String site,
        Path directory,
        boolean givesReceipts,
        long spoolBytes,
        @Nullable Mqtt mqtt,
        List<FollowedFile> followedFiles) {

    /** Throws {@link IllegalArgumentException} for an address off loopback without TLS. */
    public record Mqtt(
            InetSocketAddress address,
            List<Route> routes,
            @Nullable Tls tls) {
        public Mqtt {
            if (address.isUnresolved()) {
                throw new IllegalArgumentException(
                        "cannot resolve the host '" + address.getHostString() + "' of --mqtt");
            }
            if (tls == null && !address.getAddress().isLoopbackAddress()) {
                throw new IllegalArgumentException("--mqtt " + address.getHostString()
                        + " is not a loopback address, so it requires --tls-cert and --tls-key");
            }
        }
    }

    /** The files are in PEM format. */
    public record Tls(Path certificateFile, Path keyFile) {}

    public record FollowedFile(Path path, String mailbox) {
        /** Parses {@code FILE=MAILBOX}, or throws {@link IllegalArgumentException}. */
        public static FollowedFile parse(String text) {
            int separator = text.lastIndexOf('=');
            if (separator <= 0 || separator == text.length() - 1) {
                throw new IllegalArgumentException("'" + text + "' is not FILE=MAILBOX");
            }
            return new FollowedFile(
                    Path.of(text.substring(0, separator)).toAbsolutePath().normalize(), text.substring(separator + 1));
        }
    }
}
