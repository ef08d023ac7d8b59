package io.postrider.protocol.handler;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.value.ObjectView;
import io.postrider.protocol.value.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state and effects of the current run. It is valid only during the run, on the run's thread. Effects are released
 * when the run commits, or never; their methods throw {@link IllegalArgumentException} for an invalid argument.
 */
public interface HandlerContext<B> {
    B getBriefcase();

    void setBriefcase(B briefcase);

    /** Returns the fields of the group's params, which must be a plain object. */
    ObjectView getParams();

    String getMailbox();

    /** Returns the time of the event, in milliseconds since the Unix epoch. */
    long getNowMs();

    /** In {@code onTimer}, returns why the expiration may precede a delayed message. Otherwise returns {@code NONE}. */
    Uncertainty getUncertainty();

    NodeInfo getLocation();

    /** Sends {@code body}, which has the Java types that {@link Values} lists. */
    default void send(String mailbox, @Nullable Object body) {
        sendEncoded(mailbox, Values.encode(body));
    }

    /** Sends an encoded value. The caller must not modify {@code body} afterwards. */
    void sendEncoded(String mailbox, byte[] body);

    /** Counts from the time of the event, or from this run if the timer is not pending and the run also sends. */
    void setTimer(String name, long delayMs, boolean repeat);

    void setTimer(String name, long delayMs, boolean repeat, TimerOrigin origin);

    void cancelTimer(String name);

    void log(String text);

    void moveMailbox(String mailbox, Target target);

    void createMailbox(MailboxSpec spec);

    void deleteMailbox(String mailbox, boolean force);

    void attachGroups(String mailbox, List<GroupSpec> groups);

    void detachGroup(String mailbox, String group, boolean force);
}
