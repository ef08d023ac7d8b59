package io.postrider.simulator.workload;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.DetachedGroup;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes control calls and reads, and compares each result with the history. */
final class Operator {
    final ClusterClient client;

    private final CheckedCluster checked;
    private final History history;
    private final CallTracker calls;
    private final GroupFactory groupFactory;

    Operator(CheckedCluster checked, CallTracker calls, GroupFactory groupFactory) {
        this.groupFactory = groupFactory;
        this.checked = checked;
        this.calls = calls;
        history = checked.history();
        client = checked.cluster().addClient(Role.OPERATOR).operations();
    }

    void createMailbox(MailboxSpec spec) {
        MailboxHistory existing = history.findMailbox(spec.name());
        long incarnationCount = countIncarnations(spec.name());
        boolean existed = existing != null && !existing.isDeletionStarted();
        calls.trackCall(
                "createMailbox",
                spec.name(),
                checkRefusals(client.createMailbox(spec), spec.groups()),
                _ -> {
                    require(
                            existed || countIncarnations(spec.name()) > incarnationCount,
                            () -> "createMailbox returned, but no mailbox " + spec.name() + " existed");
                    require(
                            spec.groups().stream().allMatch(group -> groupFactory.wasAttached(group, spec.name())),
                            () -> "createMailbox returned, but " + spec.name() + " did not get its groups");
                },
                ErrorCode.GROUP_CONFLICT);
    }

    private <T> CompletableFuture<T> checkRefusals(CompletableFuture<T> call, List<GroupSpec> specs) {
        calls.runAfterCompletion(call, () -> {
            if (call.isCompletedExceptionally() && call.exceptionNow() instanceof BulkException exception) {
                exception
                        .getFailed()
                        .forEach((name, error) -> groupFactory.recordRefusal(specs, name, error.getCode()));
            }
        });
        return call;
    }

    private long countIncarnations(String name) {
        return history.mailboxes.values().stream()
                .filter(mailbox -> mailbox.name.equals(name))
                .count();
    }

    void deleteMailbox(String selector, boolean force) {
        MailboxHistory mailbox = history.findConfirmedMailbox(selector);
        calls.trackCall(
                "deleteMailbox",
                selector,
                client.deleteMailbox(Selector.of(selector), force),
                _ -> require(
                        mailbox == null || mailbox.phase == MailboxHistory.Phase.DELETED,
                        () -> "deleteMailbox returned, but " + mailbox + " exists"),
                ErrorCode.GROUP_SUSPENDED,
                ErrorCode.DEAD_LETTERS,
                ErrorCode.UNREAD_MESSAGES);
    }

    void moveMailbox(String selector, Target target) {
        calls.trackCall(
                "moveMailbox",
                selector,
                client.moveMailbox(Selector.of(selector), target),
                results -> results.values().forEach(located -> checkLocation(located.location(), 0)));
    }

    private void checkLocation(MailboxLocation location, long minimumEpoch) {
        MailboxHistory mailbox = Objects.requireNonNull(history.mailboxes.get(location.mailboxId()));
        mailbox.confirmed = true;
        checked.require(
                Property.P4,
                location.epoch() >= minimumEpoch && mailbox.locations.contains(location),
                () -> "a call that began in epoch " + minimumEpoch + " found " + mailbox + " at " + location);
    }

    void describeMailbox(String name) {
        MailboxHistory mailbox = history.findConfirmedMailbox(name);
        long epoch = mailbox == null ? 0 : mailbox.state.epoch;
        calls.trackCall("describeMailbox", name, client.describeMailbox(name), info -> {
            boolean mustExist = mailbox != null && mailbox.phase != MailboxHistory.Phase.DELETED;
            require(info.isPresent() || !mustExist, () -> "describeMailbox did not find " + mailbox);
            info.ifPresent(found -> checkLocation(found.description().location(), mustExist ? epoch : 0));
        });
    }

    void attachGroup(String selector, GroupSpec spec) {
        MailboxHistory mailbox = history.findConfirmedMailbox(selector);
        int groupCount = mailbox == null ? 0 : mailbox.groups.size();
        calls.trackCall(
                "attachGroup " + spec.name(),
                selector,
                checkRefusals(client.attachGroup(Selector.of(selector), List.of(spec), true), List.of(spec)),
                _ -> require(
                        mailbox == null || mailbox.isDeletionStarted() || mailbox.groups.size() > groupCount,
                        () -> "attachGroup returned, but " + mailbox + " got no group"),
                ErrorCode.GROUP_CONFLICT,
                ErrorCode.GROUP_SUSPENDED);
    }

    void replaceGroup(String selector, GroupSpec spec, boolean immediate) {
        calls.trackCall(
                "replaceGroup " + spec.name(),
                selector,
                client.replaceGroup(Selector.of(selector), spec, immediate),
                ErrorCode.GROUP_NOT_FOUND);
    }

    void setParams(String selector, String group, int value, boolean immediate) {
        byte[] params = Values.encode(Map.of("limit", value));
        calls.trackCall(
                "setParams " + group,
                selector,
                client.setParams(Selector.of(selector), group, _ -> params, immediate),
                ErrorCode.GROUP_NOT_FOUND,
                ErrorCode.GROUP_CONFLICT);
    }

    /** A replay of all letters fails if one has no message, which a list can omit. */
    void replayDeadLetters(String selector, boolean listsFirst) {
        calls.trackCall(
                "replayDeadLetters",
                selector,
                listsFirst
                        ? client.listDeadLetters(Selector.of(selector))
                                .thenCompose(letters -> client.replayDeadLetters(
                                        letters.stream()
                                                .filter(letter -> letter.message() != null)
                                                .toList(),
                                        false))
                        : client.replayDeadLetters(Selector.of(selector), false),
                ErrorCode.DEAD_LETTERS);
    }

    void resumeGroup(String selector, String group, boolean skip) {
        calls.trackCall(
                "resumeGroup " + group,
                selector,
                client.resumeGroup(Selector.of(selector), group, skip),
                ErrorCode.GROUP_NOT_FOUND);
    }

    void detachGroup(String selector, String group, boolean force) {
        if (force) {
            history.forcedDetachNames.add(group);
        }
        calls.trackCall(
                "detachGroup " + group,
                selector,
                client.detachGroup(Selector.of(selector), group, force),
                results -> results.forEach((name, result) -> {
                    require(
                            force || result.unhandledCount() == 0 || isDetachedByForce(name, group),
                            () -> "a detach without force left messages unhandled");
                    checkDetachedGroup(result);
                }),
                ErrorCode.GROUP_NOT_FOUND,
                ErrorCode.GROUP_SUSPENDED);
    }

    /** A forced detach also answers a waiting detach without force. */
    private boolean isDetachedByForce(String mailboxName, String groupName) {
        return history.forcedDetachNames.contains(groupName)
                && history.mailboxes.values().stream()
                        .filter(mailbox -> mailbox.name.equals(mailboxName))
                        .flatMap(mailbox -> mailbox.groups.values().stream())
                        .anyMatch(group -> group.name.equals(groupName) && group.removedByForce);
    }

    private void checkDetachedGroup(DetachedGroup result) {

        EncodedValue briefcase = result.briefcase();
        if (briefcase != null) {
            Run run = history.findProducer(briefcase);
            GroupHistory group = history.findCommittingGroup(run);
            checked.require(
                    Property.P3,
                    group != null && group.removed && group.getLastRun() == run,
                    () -> "detachGroup returned the briefcase of " + run + ", which is not final");
            require(
                    group == null || group.removedByForce || result.unhandledCount() == 0,
                    () -> "a detach without force left messages unhandled");
        }
    }

    void getBriefcase(String name, String groupName) {
        Map<GroupHistory, Integer> runCounts = new HashMap<>();
        for (MailboxHistory mailbox : history.mailboxes.values()) {
            boolean isDeleted = mailbox.phase == MailboxHistory.Phase.DELETED;
            mailbox.groups
                    .values()
                    .forEach(group ->
                            runCounts.put(group, group.removed || isDeleted ? Integer.MAX_VALUE : group.runs.size()));
        }
        calls.trackCall(
                "getBriefcase " + groupName,
                name,
                client.getBriefcase(name, groupName),
                briefcase -> {
                    Run run = history.findProducer(briefcase);
                    GroupHistory group = history.findCommittingGroup(run);
                    checked.require(Property.P3, group != null, () -> "getBriefcase returned the uncommitted " + run);
                    require(
                            group == null || group.runs.indexOf(run) + 1 >= runCounts.getOrDefault(group, 0),
                            () -> "getBriefcase returned the stale " + run);
                },
                ErrorCode.GROUP_NOT_FOUND,
                ErrorCode.GROUP_SUSPENDED);
    }

    void waitUntilHandled(String name) {
        MailboxHistory mailbox = history.findConfirmedMailbox(name);
        long endOffset = mailbox == null ? 0 : mailbox.events.size();
        List<GroupHistory> groups = mailbox == null ? List.of() : List.copyOf(mailbox.groups.values());
        calls.trackCall(
                "waitUntilHandled",
                name,
                client.waitUntilHandled(Selector.of(name)),
                _ -> {
                    for (GroupHistory group : groups) {
                        if (!group.removed && !group.mailbox.isDeletionStarted()) {
                            checkHandled(group, endOffset);
                        }
                    }
                },
                ErrorCode.GROUP_SUSPENDED,
                ErrorCode.DEAD_LETTERS);
    }

    private void checkHandled(GroupHistory group, long endOffset) {
        require(
                group.state.cursor >= endOffset,
                () -> "waitUntilHandled returned before " + group + " reached offset " + endOffset);
        for (SentMessage message : history.messages) {
            ReceivedMessage cause = message.origin == null
                    ? null
                    : message.origin.getInvocation().message();
            if (message.origin != null
                    && message.origin.getRecordedEffects().isEmpty()
                    && cause != null
                    && group.mailbox.toInboxOffset(cause.offset()) < endOffset
                    && history.findCommittingGroup(message.origin) == group) {
                require(
                        message.isSaved() || message.isDeadLetter,
                        () -> "waitUntilHandled returned before the delivery of " + message);
            }
        }
    }

    void readDiagnostics(String name) {
        calls.trackCall("listDeadLetters", name, client.listDeadLetters(Selector.of(name)));
        calls.trackCall("readLog", name, client.readLog(name, 0, 10));
    }

    void deleteDeadLetters(String selector) {
        List<MailboxHistory> existing = history.mailboxes.values().stream()
                .filter(mailbox -> mailbox.phase != MailboxHistory.Phase.DELETED)
                .toList();
        calls.trackCall(
                "deleteDeadLetters",
                selector,
                client.listDeadLetters(Selector.of(selector))
                        .thenCompose(client::deleteDeadLetters)
                        .exceptionallyCompose(error -> isRefusalOfSuccessor(error, existing)
                                ? CompletableFuture.completedFuture(null)
                                : CompletableFuture.failedFuture(error)));
    }

    /** A mailbox that was created again keeps its letters, because those listed were its predecessor's. */
    private static boolean isRefusalOfSuccessor(Throwable error, List<MailboxHistory> predecessors) {
        return predecessors.stream()
                .anyMatch(mailbox -> mailbox.phase == MailboxHistory.Phase.DELETED
                        && String.valueOf(error.getMessage())
                                .contains("'" + mailbox.name + "' has dead letters that this client has not listed"));
    }

    void setController(ControllerScope scope, @Nullable String source) {
        calls.trackCall("setController", "", client.setController(scope, source));
    }

    private List<MailboxLocation> listLocations() {
        return history.mailboxes.values().stream()
                .filter(mailbox -> mailbox.phase != MailboxHistory.Phase.DELETED)
                .sorted(Comparator.comparing(mailbox -> mailbox.name))
                .map(mailbox -> mailbox.locations.getLast())
                .toList();
    }

    /** Compares the directory with the mailboxes that exist. Returns false if one moved meanwhile. No call may be in progress. */
    boolean checkDirectory() {
        List<MailboxLocation> expected = listLocations();
        List<MailboxLocation> listed = checked.cluster().await(client.listMailboxes(Selector.of("*"))).stream()
                .map(info -> info.description().location())
                .toList();
        List<String> names = checked.cluster().await(client.listNames("*", Integer.MAX_VALUE));
        if (!expected.equals(listLocations())) {
            return false;
        }
        checked.require(
                Property.P4,
                listed.equals(expected) && names.size() == expected.size(),
                () -> "the directory lists " + names + " at " + listed + ", expected " + expected);
        return true;
    }

    private void require(boolean condition, Supplier<String> detail) {
        checked.require(Property.OPERATIONS, condition, detail);
    }
}
