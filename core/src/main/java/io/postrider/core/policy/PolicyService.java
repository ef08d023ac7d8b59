package io.postrider.core.policy;

import io.postrider.protocol.cluster.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies the cluster, site and mailbox controllers to requests. */
public interface PolicyService {
    /**
     * One request to check.
     *
     * @param hook {@code allowCreate}, {@code allowAttach}, {@code allowMove}, {@code allowArrival} or {@code allowSender}
     * @param site the site whose controller applies
     * @param request builds the hook's argument, and is called only if a controller applies
     */
    record Check(String hook, String site, @Nullable String mailboxController, Supplier<Map<String, Object>> request) {
        public static Check createForAttach(String mailbox, @Nullable String controller, NodeInfo node, String group) {
            return createAtNode("allowAttach", mailbox, controller, node, "group", group);
        }

        public static Check createForSender(String mailbox, @Nullable String controller, NodeInfo node, String sender) {
            return createAtNode("allowSender", mailbox, controller, node, "sender", sender);
        }

        private static Check createAtNode(
                String hook, String mailbox, @Nullable String controller, NodeInfo node, String key, String value) {
            return new Check(
                    hook,
                    node.site(),
                    controller,
                    () -> new TreeMap<>(Map.of("mailbox", mailbox, key, value, "location", describeLocation(node))));
        }
    }

    /** Reports for each check, possibly inside this call, null if all controllers allow it or else the first reason. */
    void check(List<Check> checks, Consumer<List<@Nullable String>> callback);

    /** Returns a node as hooks see it. */
    static Map<String, String> describeLocation(NodeInfo node) {
        return Map.of("node", node.getName(), "machine", node.machine(), "site", node.site());
    }
}
