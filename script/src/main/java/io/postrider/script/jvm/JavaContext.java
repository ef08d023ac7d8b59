package io.postrider.script.jvm;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.handler.HandlerContext;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.value.ObjectView;
import io.postrider.protocol.value.ValueReader;
import io.postrider.script.worker.LiveGroup;
import io.postrider.script.worker.RunContext;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The reusable {@link HandlerContext} of one thread, with the buffers that its groups share. */
final class JavaContext implements HandlerContext<Object> {
    final RunContext runContext;
    final Limits limits;
    final ValueReader reader = new ValueReader();
    final ObjectView bodyFields = new ObjectView();

    private final ValueReader validationReader = new ValueReader();
    private final ObjectView paramsFields = new ObjectView();
    private byte @Nullable [] viewedParams;
    private @Nullable JavaGroup group;

    JavaContext(RunContext runContext, Limits limits) {
        this.runContext = runContext;
        this.limits = limits;
    }

    void setGroup(JavaGroup group) {
        this.group = group;
    }

    @Override
    public Object getBriefcase() {
        return getGroup().briefcase;
    }

    @Override
    public void setBriefcase(Object briefcase) {
        getGroup().briefcase = briefcase;
    }

    @Override
    public ObjectView getParams() {
        byte[] params = LiveGroup.getParams(getGroup().getDefinition());
        if (params != viewedParams) {
            // The reset throws halfway if the params are no object.
            viewedParams = null;
            paramsFields.reset(params);
            viewedParams = params;
        }
        return paramsFields;
    }

    @Override
    public String getMailbox() {
        return getGroup().mailbox;
    }

    @Override
    public long getNowMs() {
        return runContext.getNowMs();
    }

    @Override
    public Uncertainty getUncertainty() {
        return runContext.getUncertainty();
    }

    @Override
    public NodeInfo getLocation() {
        return runContext.getLocation();
    }

    @Override
    public void sendEncoded(String mailbox, byte[] body) {
        try {
            validateValue(body);
        } catch (MalformedDataException exception) {
            throw new IllegalArgumentException("body is invalid: " + exception.getMessage(), exception);
        }
        addEffect(new Effect.Send(mailbox, body));
    }

    @Override
    public void setTimer(String name, long delayMs, boolean repeat) {
        runContext.getEffects().addEffect(new Effect.SetTimer(name, delayMs, repeat), true);
    }

    @Override
    public void setTimer(String name, long delayMs, boolean repeat, TimerOrigin origin) {
        addEffect(new Effect.SetTimer(name, delayMs, repeat, Objects.requireNonNull(origin, "origin"), 0));
    }

    @Override
    public void cancelTimer(String name) {
        addEffect(new Effect.CancelTimer(name));
    }

    @Override
    public void log(String text) {
        addEffect(new Effect.Log(text));
    }

    @Override
    public void moveMailbox(String mailbox, Target target) {
        addEffect(new Effect.MoveMailbox(mailbox, target));
    }

    @Override
    public void createMailbox(MailboxSpec spec) {
        addEffect(new Effect.CreateMailbox(new MailboxSpec(
                spec.name(), spec.target(), List.copyOf(spec.groups()), spec.controller(), spec.retention())));
    }

    @Override
    public void deleteMailbox(String mailbox, boolean force) {
        addEffect(new Effect.DeleteMailbox(mailbox, force));
    }

    @Override
    public void attachGroups(String mailbox, List<GroupSpec> groups) {
        addEffect(new Effect.AttachGroups(mailbox, List.copyOf(groups)));
    }

    @Override
    public void detachGroup(String mailbox, String groupName, boolean force) {
        addEffect(new Effect.DetachGroup(mailbox, groupName, force));
    }

    /** Uses its own reader, because the handler may be in the middle of a body. */
    void validateValue(byte[] value) {
        validationReader.reset(value).validateRemaining(limits.maxNestingDepth());
        // The reader would retain a copy of the last briefcase.
        validationReader.reset(Slice.EMPTY);
    }

    private void addEffect(Effect effect) {
        runContext.getEffects().addEffect(effect);
    }

    private JavaGroup getGroup() {
        return Objects.requireNonNull(group);
    }
}
