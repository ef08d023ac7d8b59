package io.postrider.simulator.environment;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/** Writes the log lines of production classes to the trace of the simulation that runs on the calling thread. */
final class TraceLogger extends LegacyAbstractLogger {
    static final ThreadLocal<Scheduler> SCHEDULER = new ThreadLocal<>();

    private static final long serialVersionUID = 1;

    @Override
    public boolean isTraceEnabled() {
        Scheduler scheduler = SCHEDULER.get();
        return scheduler != null && scheduler.isTracing();
    }

    @Override
    public boolean isDebugEnabled() {
        return isTraceEnabled();
    }

    @Override
    public boolean isInfoEnabled() {
        return isTraceEnabled();
    }

    @Override
    public boolean isWarnEnabled() {
        return isTraceEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
        return isTraceEnabled();
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
        return null;
    }

    @Override
    protected void handleNormalizedLoggingCall(
            Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable cause) {
        Objects.requireNonNull(SCHEDULER.get())
                .trace(() -> level + " " + MessageFormatter.basicArrayFormat(pattern, arguments)
                        + (cause == null ? "" : ": " + cause));
    }
}
