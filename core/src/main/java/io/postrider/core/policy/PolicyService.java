package io.postrider.core.policy;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.rpc.Failure;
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
     * @param hook the name of the controller's function, such as {@code allowCreate}
     * @param site the site whose controller applies
     * @param request builds the hook's argument, and is called only if a controller applies
     */
    record Check(String hook, String site, @Nullable String mailboxController, Supplier<Map<String, Object>> request) {
        public static Check createForAttach(String mailbox, @Nullable String controller, NodeInfo node, String group) {
            return createAtNode("allowAttach", mailbox, controller, node, Map.of("group", group));
        }

        /** Returns a check whose argument has {@code members}, the mailbox and the location. */
        public static Check createAtNode(
                String hook, String mailbox, @Nullable String controller, NodeInfo node, Map<String, Object> members) {
            return new Check(hook, node.site(), controller, () -> {
                Map<String, Object> request = new TreeMap<>(members);
                request.put("mailbox", mailbox);
                request.put("location", describeLocation(node));
                return request;
            });
        }
    }

    /** Reports for each check, possibly inside this call, null if all controllers allow it or else the first failure. */
    void check(List<Check> checks, Consumer<List<@Nullable Failure>> callback);

    /** Returns a node as hooks see it. */
    static Map<String, String> describeLocation(NodeInfo node) {
        return Map.of("node", node.getName(), "machine", node.machine(), "site", node.site());
    }
}
