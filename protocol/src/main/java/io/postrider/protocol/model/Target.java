package io.postrider.protocol.model;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Field;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a mailbox should run: any live node that matches all non-null labels.
 *
 * @param survivesSite for a creation, whether the mailbox has its replicas at three sites. It keeps that when it moves.
 */
public record Target(
        @Nullable String site,
        @Nullable String machine,
        @Nullable String node,
        @Field(3) boolean survivesSite) {
    public static final Target ANY = new Target(null, null, null);

    public Target(@Nullable String site, @Nullable String machine, @Nullable String node) {
        this(site, machine, node, false);
    }

    /** The option {@code failureDomain: 'site'} of scripts. Each acknowledgement of such a mailbox waits for a second site. */
    public Target withSurvivesSite(boolean value) {
        return new Target(site, machine, node, value);
    }

    public boolean hasLabels() {
        return site != null || namesMachine();
    }

    public static Target ofSite(String site) {
        return new Target(site, null, null);
    }

    public static Target ofMachine(String machine) {
        return new Target(null, machine, null);
    }

    public static Target ofNode(String node) {
        return new Target(null, null, node);
    }

    /** Returns whether it names a machine or a node, on which its mailboxes then stay. */
    public boolean namesMachine() {
        return machine != null || node != null;
    }

    public String formatLabels() {
        Map<String, @Nullable String> labels = new LinkedHashMap<>();
        labels.put("site", site);
        labels.put("machine", machine);
        labels.put("node", node);
        labels.values().removeIf(Objects::isNull);
        return labels.toString();
    }

    public boolean matchesNode(NodeInfo info) {
        return (site == null || site.equals(info.site()))
                && (machine == null || machine.equals(info.machine()))
                && (node == null || node.equals(info.getName()));
    }
}
