package io.postrider.transport;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.FailureDomain;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The addresses, credentials and fixed settings of a cluster, as one role may know them.
 *
 * @param seeds the {@code HOST:PORT} addresses of the founding nodes
 * @param routes for an advertised {@code HOST:PORT}, the address to dial instead, such as that of a tunnel
 * @param token the secret of {@code role}, from which the tokens of lower roles are derived
 * @param certificate the cluster's self-signed certificate in PEM format
 * @param privateKey its key in PEM format for the node role, and otherwise empty
 */
public record ClusterFile(
        String clusterId,
        Role role,
        List<String> seeds,
        Map<String, String> routes,
        String token,
        String certificate,
        String privateKey,
        Limits limits,
        boolean allowJavaHandlers,
        FailureDomain failureDomain) {

    /** Returns the node file of a new cluster. */
    public static ClusterFile generate(
            List<String> seeds, Limits limits, boolean allowJavaHandlers, FailureDomain failureDomain) {
        String clusterId = generateHex(8);
        Certificates.Identity authority = Certificates.createAuthority(clusterId);
        return new ClusterFile(
                clusterId,
                Role.NODE,
                seeds,
                Map.of(),
                generateHex(32),
                authority.certificate(),
                authority.privateKey(),
                limits,
                allowJavaHandlers,
                failureDomain);
    }

    public static ClusterFile read(Path path) {
        return JsonFiles.readFile(path, ClusterFile.class);
    }

    public void write(Path path) {
        JsonFiles.writeFile(path, this);
    }

    /** Writes {@code node.json}, {@code operator.json} and {@code device.json}. */
    public void writeRoleFiles(Path directory) {
        for (Role fileRole : Role.values()) {
            withRole(fileRole).write(getRoleFile(directory, fileRole));
        }
    }

    public static Path getRoleFile(Path directory, Role role) {
        return directory.resolve(role.name().toLowerCase(Locale.ROOT) + ".json");
    }

    /** Returns the seeds as nodes with id 0. */
    public List<NodeInfo> listSeedNodes() {
        return seeds.stream().map(Addresses::parseAnyNode).toList();
    }

    /** Returns the token of this file's role or of a lower one. */
    public String deriveToken(Role targetRole) {
        if (targetRole.compareTo(role) > 0) {
            throw new IllegalArgumentException(
                    "the cluster file has role " + role + "; " + targetRole + " is required");
        }
        String derived = token;
        for (int ordinal = role.ordinal() - 1; ordinal >= targetRole.ordinal(); ordinal--) {
            derived =
                    HexFormat.of().formatHex(Handshake.computeMac(derived, Role.values()[ordinal].name(), Slice.EMPTY));
        }
        return derived;
    }

    /** Returns the read-only HTTP token for metrics and the dashboard. */
    public String deriveMonitorToken() {
        return HexFormat.of().formatHex(Handshake.computeMac(deriveToken(Role.OPERATOR), "MONITOR", Slice.EMPTY));
    }

    public ClusterFile withRole(Role newRole) {
        return createCopy(newRole, seeds, routes);
    }

    /** Returns a device's file with an issued token. */
    public ClusterFile withDeviceToken(String deviceToken) {
        return new ClusterFile(
                clusterId,
                Role.DEVICE,
                seeds,
                routes,
                deviceToken,
                certificate,
                "",
                limits,
                allowJavaHandlers,
                failureDomain);
    }

    public ClusterFile withSeeds(List<String> newSeeds) {
        return createCopy(role, newSeeds, routes);
    }

    public ClusterFile withRoutes(Map<String, String> newRoutes) {
        return createCopy(role, seeds, newRoutes);
    }

    /** Omits the secrets. */
    @Override
    public String toString() {
        return "ClusterFile[clusterId=" + clusterId + ", role=" + role + ", seeds=" + seeds + "]";
    }

    private ClusterFile createCopy(Role newRole, List<String> newSeeds, Map<String, String> newRoutes) {
        return new ClusterFile(
                clusterId,
                newRole,
                newSeeds,
                newRoutes,
                deriveToken(newRole),
                certificate,
                newRole == Role.NODE ? privateKey : "",
                limits,
                allowJavaHandlers,
                failureDomain);
    }

    private static String generateHex(int byteCount) {
        return HexFormat.of().formatHex(Handshake.generateRandomBytes(byteCount));
    }
}
