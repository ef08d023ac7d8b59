package io.postrider.routing;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.topology.TopologySnapshot;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The sites that a client expects to reach during a partition: the declared one, those of its first mailboxes, an earlier process's, and its node's. */
final class LocalSites {
    private static final int MAX_USED_SITE_COUNT = 3;

    private final Set<String> usedSites = new LinkedHashSet<>();
    private String declaredSite = "";
    private String rememberedSite = "";
    private String responderSite = "";

    /** Only the first declaration counts. Returns whether it was this one. */
    boolean declareSite(String site) {
        boolean isFirst = declaredSite.isEmpty() && !site.isEmpty();
        declaredSite = isFirst ? site : declaredSite;
        return isFirst;
    }

    /** Returns whether the site is new. */
    boolean recordShardUse(TopologySnapshot snapshot, int shardId) {
        NodeInfo leader = usedSites.size() < MAX_USED_SITE_COUNT ? snapshot.findPreferredLeader(shardId) : null;
        return leader != null && usedSites.add(leader.site());
    }

    void setRememberedSite(String site) {
        rememberedSite = site;
    }

    void setResponderSite(String site) {
        responderSite = site;
    }

    /** A declared site that has nodes makes the guesses needless. The site of the node that answers comes last: that may be any seed. */
    List<String> listSites(List<NodeInfo> nodes) {
        boolean isDeclared = nodes.stream().anyMatch(node -> node.site().equals(declaredSite));
        Stream<String> sites =
                isDeclared ? Stream.of(declaredSite) : Stream.concat(usedSites.stream(), Stream.of(rememberedSite));
        return Stream.concat(sites, Stream.of(responderSite))
                .filter(site -> !site.isEmpty())
                .distinct()
                .toList();
    }
}
