package io.postrider.script.js;

import com.oracle.truffle.api.CompilerDirectives.TruffleBoundary;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.objects.Undefined;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import io.postrider.script.worker.LiveGroup;
import io.postrider.script.worker.MessageRecord;
import io.postrider.script.worker.RunMonitor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A JavaScript group in a slot. */
final class JsGroup extends LiveGroup {
    private static final Object NOT_DECODED = new Object();

    private final Sandbox sandbox;
    private final Sandbox.Binding binding;
    /** A String, or after the first use of {@code ctx.mailbox} a TruffleString. */
    private Object mailbox;

    private Object briefcase = NOT_DECODED;
    private @Nullable LargeBriefcase largeBriefcase;

    JsGroup(Sandbox sandbox, Sandbox.Binding binding, String mailbox, GroupDefinition definition) {
        super(definition);
        this.sandbox = sandbox;
        this.binding = binding;
        this.mailbox = mailbox;
    }

    @Override
    protected void runMessage(MessageRecord record) {
        HandlerTable handlers = binding.handlers();
        JSFunctionObject handler = handlers.findHandler(Handler.MESSAGE);
        if (handler == null) {
            return;
        }
        Object context = beginRun();
        RunMonitor monitor = sandbox.runContext.getMonitor();
        if (!binding.dispatcher().tryRun(sandbox, handlers.getDefinition(), handler, context, record)) {
            // Decoding a large body is not charged to the run.
            monitor.endRun();
            Object message = sandbox.messages.createMessage(record);
            if (sandbox.messages.takeSample()) {
                binding.dispatcher().specialize(sandbox, handler, record);
            }
            monitor.beginJavaScriptRun();
            handlers.callHandler(Handler.MESSAGE, message, context);
        }
        monitor.endRun();
    }

    @Override
    protected void runEvent(Handler handler, String timerName) {
        HandlerTable handlers = binding.handlers();
        if (handler != Handler.ATTACH && !handlers.hasHandler(handler)) {
            return;
        }
        Object context = beginRun();
        switch (handler) {
            case ATTACH -> {
                briefcase = Objects.requireNonNullElse(handlers.createBriefcase(binding.params()), briefcase);
                if (briefcase == Undefined.instance) {
                    throw new IllegalArgumentException(
                            "createBriefcase returned undefined; an arrow function needs parentheses to return an object");
                }
                if (handlers.hasHandler(handler)) {
                    // The copy makes the parts that came from params or constants mutable.
                    briefcase = sandbox.decoder.decode(sandbox.briefcaseEncoder.encode("briefcase", briefcase));
                    handlers.callHandler(handler, context, Undefined.instance);
                }
            }
            case REPLACE -> {
                Object migrated = handlers.callHandler(handler, briefcase, binding.params());
                briefcase = migrated == Undefined.instance ? briefcase : migrated;
            }
            case TIMER -> handlers.callHandler(handler, Strings.fromJavaString(timerName), context);
            default -> handlers.callHandler(handler, context, Undefined.instance);
        }
        sandbox.runContext.getMonitor().endRun();
    }

    @Override
    protected @Nullable BriefcaseChange commitBriefcase() {
        if (briefcase == NOT_DECODED) {
            return null;
        }
        if (largeBriefcase != null && briefcase == largeBriefcase.getView()) {
            BriefcaseChange.Patch patch = largeBriefcase.commitTouchedKeys();
            if (patch != null) {
                return patch.keys().isEmpty() ? null : patch;
            }
        }
        BriefcaseChange change = commitComplete(sandbox.briefcaseEncoder.encode("briefcase", briefcase));
        if (largeBriefcase != null
                || change instanceof BriefcaseChange.Patch
                || sandbox.briefcaseEncoder.hasFrozenObject()) {
            discardBriefcase();
        }
        return change;
    }

    @Override
    protected void discardBriefcase() {
        briefcase = NOT_DECODED;
        largeBriefcase = null;
    }

    @Override
    protected int touchBriefcase(int depth) {
        return depth > 0 ? ObjectPrefetcher.touchObject(briefcase, depth - 1) : briefcase == NOT_DECODED ? 0 : 1;
    }

    @Override
    protected String formatEntryFrame(Handler handler) {
        JSFunctionObject function = binding.handlers().findEntryPoint(handler);
        SourceSection section = function == null ? null : DefinitionSource.findSection(function);
        if (function == null || section == null) {
            return "";
        }
        return JsStackTraces.formatFrame(
                JSFunction.getName(function).toString(),
                SourceMap.ofGroup(getDefinition()).formatLocation(section.getStartLine()));
    }

    Object getBriefcase() {
        return briefcase;
    }

    void setBriefcase(Object value) {
        briefcase = value;
    }

    Object getParams() {
        return binding.params();
    }

    Object getMailboxValue() {
        return mailbox instanceof String ? convertMailbox() : mailbox;
    }

    @TruffleBoundary
    private Object convertMailbox() {
        mailbox = Strings.fromJavaString((String) mailbox);
        return mailbox;
    }

    private Object beginRun() {
        if (briefcase == NOT_DECODED) {
            decodeBriefcase();
        }
        Object context = sandbox.bindContext(this);
        sandbox.runContext.getMonitor().beginJavaScriptRun();
        return context;
    }

    private void decodeBriefcase() {
        switch (getCommitted()) {
            case BriefcaseChange.Whole whole -> briefcase = sandbox.decoder.decode(whole.value());
            case BriefcaseChange.Patch patch -> {
                largeBriefcase = new LargeBriefcase(sandbox, patch);
                briefcase = largeBriefcase.getView();
                setCommitted(null);
            }
        }
    }
}
