package io.postrider.server.local;

import io.postrider.transport.Addresses;
import java.nio.file.Path;

/** The fixed properties of a node of a {@link LocalCluster}. Its data directory may be replaced while it is down. */
public record LocalNode(int index, int machineIndex, String machine, String site, int port, Path dataDirectory) {
    static final String HOST = "127.0.0.1";

    /** Returns the advertised {@code HOST:PORT}. */
    public String getAddress() {
        return Addresses.formatAddress(HOST, port);
    }
}
