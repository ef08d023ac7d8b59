package io.postrider.simulator.history;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.mailbox.Group;
import io.postrider.protocol.model.Handler;
import io.postrider.simulator.engine.Run;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The committed runs of one attachment of a group. */
public final class GroupHistory {
    public final MailboxHistory mailbox;
    public final String name;
    public final long startOffset;
    /** The end of the mailbox at the attachment. Of the earlier events, the group gets only messages. */
    public final long attachOffset;

    public final List<Run> runs = new ArrayList<>();

    /** The committed state on the shard that owns the mailbox or owned it last. */
    public Group state;

    public boolean removed;
    public boolean removedByForce;

    /** Whether a replacement with a replay has taken over, or this was such a replacement and was discarded. */
    public boolean isSuperseded;

    /** The replayed dead letters that the groups which it has replaced did not run. */
    public final Set<Integer> inheritedLetterOffsets = new HashSet<>();

    long version = -1;

    private final List<DefinitionChange> definitions = new ArrayList<>();

    /** {@code offset} is the end of the mailbox when {@code definition} was requested. */
    private record DefinitionChange(long offset, GroupDefinition definition) {}

    GroupHistory(MailboxHistory mailbox, Group state) {
        this.mailbox = mailbox;
        this.state = state;
        name = state.getName();
        startOffset = state.cursor;
        attachOffset = mailbox.events.size();
    }

    void recordDefinition(GroupDefinition latest) {
        if (definitions.isEmpty() || !definitions.getLast().definition().hasSameContent(latest)) {
            definitions.add(new DefinitionChange(mailbox.events.size(), latest));
        }
    }

    /** Returns whether {@code definition} was the latest when the event at {@code offset} was accepted, or followed. */
    public boolean isCurrentAt(long offset, GroupDefinition definition) {
        for (DefinitionChange change : definitions.reversed()) {
            if (change.definition().hasSameContent(definition)) {
                return true;
            }
            if (change.offset() <= offset) {
                break;
            }
        }
        return false;
    }

    public @Nullable Run getLastRun() {
        return runs.isEmpty() ? null : runs.getLast();
    }

    public long countRuns(Handler handler) {
        return runs.stream()
                .filter(run -> run.getInvocation().handler() == handler)
                .count();
    }

    @Override
    public String toString() {
        return "group " + name + " of " + mailbox;
    }
}
