package io.postrider.routing;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.topology.TopologySnapshot;
import java.util.Collection;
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

    /** The site of the node that answers comes last, because that node may be any seed. */
    List<String> listSites() {
        return Stream.of(List.of(declaredSite), usedSites, List.of(rememberedSite, responderSite))
                .flatMap(Collection::stream)
                .filter(site -> !site.isEmpty())
                .distinct()
                .toList();
    }
}
