package io.postrider.script.jvm;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.protocol.handler.HandlerGroup;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.AnnotatedValue;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.Values;
import io.postrider.script.worker.LiveGroup;
import io.postrider.script.worker.MessageRecord;
import io.postrider.script.worker.RunMonitor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A Java group in a slot. */
final class JavaGroup extends LiveGroup {
    private static final Object NOT_DECODED = new Object();
    /** A larger briefcase is checked only by commits, because a check writes all of it. */
    private static final int MAX_CHECKED_BYTES = 64;

    final String mailbox;
    Object briefcase = NOT_DECODED;

    private final JavaRuntime runtime;
    private final JavaContext context;
    private JavaRuntime.Instance instance;
    /** The size at the last commit or check. */
    private long knownBytes = -1;

    private boolean isLoading;

    JavaGroup(
            JavaRuntime runtime,
            JavaContext context,
            JavaRuntime.Instance instance,
            String mailbox,
            GroupDefinition definition) {
        super(definition);
        this.runtime = runtime;
        this.context = context;
        this.instance = instance;
        this.mailbox = mailbox;
    }

    @Override
    protected boolean tryRefreshCode() {
        if (!instance.loader().isValid() && briefcase == NOT_DECODED) {
            isLoading = true;
            instance = runtime.getInstance(getDefinition(), false);
            isLoading = false;
        }
        return instance.loader().isValid();
    }

    @Override
    protected boolean isLoading() {
        return isLoading;
    }

    @Override
    protected void runMessage(MessageRecord record) {
        decodeBriefcase();
        RunMonitor monitor = beginRun();
        instance.handlers().onMessage(new JavaMessage(record, context.reader, context.bodyFields), context);
        monitor.endRun();
    }

    @Override
    protected void runEvent(Handler handler, String timerName) {
        HandlerGroup<Object> handlers = instance.handlers();
        if (handler == Handler.REPLACE) {
            briefcase = decodeCommitted(handlers::migrateBriefcase);
        } else if (handler != Handler.ATTACH) {
            decodeBriefcase();
        }
        RunMonitor monitor = beginRun();
        switch (handler) {
            case ATTACH -> {
                briefcase = handlers.createBriefcase(
                        context.reader.reset(getParams(getDefinition())).readValue());
                handlers.onAttach(context);
            }
            case TIMER -> handlers.onTimer(timerName, context);
            case ARRIVAL -> handlers.onArrival(context);
            case FAILOVER -> handlers.onFailover(context);
            case DETACH -> handlers.onDetach(context);
            case MESSAGE, REPLACE -> {}
        }
        monitor.endRun();
    }

    @Override
    protected boolean checkAfterRun() {
        if (instance.constants().getSnapshots().hasSmallChange()) {
            return false;
        }
        // The size does not bound the time of another codec, which may scan or compress much more than it writes.
        if (!instance.codec().isDefault) {
            return true;
        }
        if (knownBytes < 0) {
            knownBytes = Briefcase.measureChange(getCommitted());
        }
        if (knownBytes > MAX_CHECKED_BYTES) {
            return true;
        }
        RunMonitor monitor = beginRun();
        boolean isStorable = true;
        try {
            knownBytes = instance.codec().measureBriefcase(briefcase);
        } catch (RuntimeException _) {
            isStorable = false;
        }
        monitor.endRun();
        return isStorable;
    }

    @Override
    protected void checkAfterTask() {
        if (instance.constants().getSnapshots().hasLargeSnapshots()) {
            runtime.checkConstants(instance);
        }
    }

    @Override
    protected @Nullable BriefcaseChange commitBriefcase() {
        if (briefcase == NOT_DECODED) {
            return null;
        }
        BriefcaseChange previous = getCommitted();
        RunMonitor monitor = beginTransfer();
        byte[] stored = instance.codec().encode(briefcase);
        monitor.endRun();
        knownBytes = -1;
        BriefcaseChange complete = commitComplete(stored);
        return previous instanceof BriefcaseChange.Patch before && complete instanceof BriefcaseChange.Patch after
                ? computeDifference(before, after)
                : complete;
    }

    @Override
    protected BriefcaseChange splitFields(byte[] stored) {
        AnnotatedValue whole = AnnotatedValue.parse(stored);
        return super.splitFields(whole.value()) instanceof BriefcaseChange.Patch fields
                ? TypeHint.annotateFields(fields, whole)
                : new BriefcaseChange.Whole(stored);
    }

    @Override
    protected void discardBriefcase() {
        briefcase = NOT_DECODED;
    }

    @Override
    protected int touchBriefcase(int depth) {
        return briefcase != NOT_DECODED && depth > 0 && briefcase instanceof Object[] array ? array.length : 0;
    }

    @Override
    protected String formatEntryFrame(Handler handler) {
        return "    at " + getDefinition().code().className();
    }

    private RunMonitor beginRun() {
        context.setGroup(this);
        return runtime.beginRun(instance);
    }

    private RunMonitor beginTransfer() {
        context.setGroup(this);
        return runtime.beginTransfer(instance, Briefcase.measureChange(getCommitted()));
    }

    private void decodeBriefcase() {
        if (briefcase == NOT_DECODED) {
            briefcase = decodeCommitted(instance.handlers()::readBriefcase);
        }
    }

    /** Code that was attached in format 1 expects the default classes, such as a mutable list for any array. */
    private Object decodeCommitted(Function<ValueReader, Object> read) {
        isLoading = true;
        RunMonitor monitor = beginTransfer();
        Object decoded = instance.codec().decode(getCommitted(), getDefinition().constantsTimeMs() == 0, read);
        monitor.endRun();
        isLoading = false;
        return decoded;
    }

    /** Returns the changed keys, null if there is none, or {@code after} if a patch cannot express its key order. */
    private static @Nullable BriefcaseChange computeDifference(
            BriefcaseChange.Patch before, BriefcaseChange.Patch after) {
        Map<String, byte[]> patched = Values.collectFields(before);
        Map<String, byte[]> expected = Values.collectFields(after);
        List<BriefcaseChange.KeyChange> changes = new ArrayList<>();
        for (String key : patched.keySet()) {
            if (!expected.containsKey(key)) {
                changes.add(new BriefcaseChange.KeyChange(key, null));
            }
        }
        patched.keySet().retainAll(expected.keySet());
        expected.forEach((key, value) -> {
            if (!Arrays.equals(patched.put(key, value), value)) {
                changes.add(new BriefcaseChange.KeyChange(key, value));
            }
        });
        if (!List.copyOf(patched.keySet()).equals(List.copyOf(expected.keySet()))) {
            return after;
        }
        return changes.isEmpty() ? null : new BriefcaseChange.Patch(false, changes);
    }
}
