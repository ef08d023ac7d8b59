package io.postrider.simulator.environment;

import org.slf4j.ILoggerFactory;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/** Binds SLF4J to {@link TraceLogger} when the {@code slf4j.provider} system property names this class. */
public final class TraceLoggerProvider extends NOP_FallbackServiceProvider {
    private final TraceLogger logger = new TraceLogger();

    @Override
    public ILoggerFactory getLoggerFactory() {
        return name -> logger;
    }
}
