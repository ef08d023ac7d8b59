package io.postrider.simulator.workload;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.rpc.Failure;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.SendStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sets and removes templates, and requires that a name with a template is missing only because of a deletion. */
final class TemplateActions implements HistoryListener {
    private final CheckedCluster checked;
    private final CallTracker calls;
    private final GroupFactory groups;
    private final Map<String, Long> setAtMsByName = new HashMap<>();
    private final Set<String> removedNames = new HashSet<>();

    TemplateActions(CheckedCluster checked, CallTracker calls, GroupFactory groups) {
        this.checked = checked;
        this.calls = calls;
        this.groups = groups;
        checked.history().addListener(this);
    }

    void setTemplate(ClusterClient client, String name) {
        checked.history().templateNames.add(name);
        MailboxSpec spec = groups.defineTemplate(name);
        MailboxTemplate template =
                new MailboxTemplate(spec, checked.cluster().getScheduler().drawChance(0.5));
        calls.trackCall(
                "setMailboxTemplate",
                name,
                client.setMailboxTemplate(template),
                _ -> setAtMsByName.putIfAbsent(name, checked.history().getNowMs()));
    }

    void removeTemplate(ClusterClient client, String name) {
        removedNames.add(name);
        calls.trackCall("removeMailboxTemplate", name, client.removeMailboxTemplate(name));
    }

    @Override
    public void onStreamFailed(SendStream stream, Failure failure) {
        if (failure.code() == ErrorCode.INVALID_ARGUMENT || failure.code() == ErrorCode.LIMIT_EXCEEDED) {
            calls.checkError(stream.toString(), new PostriderException(failure, false), null, List.of());
        }
        boolean hasTemplate = !removedNames.contains(stream.mailbox)
                && stream.openedAtMs > setAtMsByName.getOrDefault(stream.mailbox, Long.MAX_VALUE);
        checked.require(
                Property.OPERATIONS,
                !hasTemplate
                        || failure.code() != ErrorCode.MAILBOX_NOT_FOUND
                        || checked.history().mailboxes.values().stream()
                                .anyMatch(
                                        mailbox -> mailbox.name.equals(stream.mailbox) && mailbox.isDeletionStarted()),
                () -> stream + " did not create " + stream.mailbox + " from its template");
    }
}
