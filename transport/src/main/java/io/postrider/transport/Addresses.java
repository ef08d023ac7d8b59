package io.postrider.transport;

import io.netty.util.NetUtil;
import io.postrider.protocol.cluster.NodeInfo;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** Parses and formats node addresses without resolving names. */
public final class Addresses {
    /** The boolean system property that makes connections on loopback use TLS, like those between machines. */
    public static final String LOOPBACK_TLS_PROPERTY = "postrider.loopbackTls";

    public static final int DEFAULT_PORT = 7400;

    private Addresses() {}

    /** Parses {@code HOST}, {@code HOST:PORT}, {@code IPV6} or {@code [IPV6]:PORT}. */
    public static InetSocketAddress parseAddress(String text, int defaultPort) {
        int colon = text.lastIndexOf(':');
        boolean hasPort = colon >= 0 && !NetUtil.isValidIpV6Address(text);
        String host = (hasPort ? text.substring(0, colon) : text).replaceAll("^\\[|]$", "");
        String port = hasPort ? text.substring(colon + 1) : Integer.toString(defaultPort);
        if (host.isBlank() || !port.matches("[1-9][0-9]{0,4}") || Integer.parseInt(port) > 65_535) {
            throw new IllegalArgumentException(
                    "address '" + text + "' is not HOST or HOST:PORT with a port from 1 to 65535");
        }
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(port));
    }

    /** Returns a node with id 0, which stands for whichever node has the address. */
    public static NodeInfo parseAnyNode(String text) {
        InetSocketAddress address = parseAddress(text, DEFAULT_PORT);
        return new NodeInfo(0, address.getHostString(), address.getPort(), 1, "", "", "");
    }

    public static String formatAddress(String host, int port) {
        return NetUtil.toSocketAddressString(host, port);
    }

    /** Returns the base URL of a node's HTTP interface, which shares the node's port. */
    public static String formatHttpUrl(NodeInfo node) {
        return (isLoopbackHost(node.host()) ? "http://" : "https://") + formatAddress(node.host(), node.port());
    }

    public static boolean isLoopbackHost(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equals("localhost") : literal.isLoopbackAddress();
    }
}
