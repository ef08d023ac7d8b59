package io.postrider.script.worker;

import io.postrider.protocol.model.Limits;
import java.util.function.Function;

/**
 * What all script threads of a process share.
 *
 * @param java creates a thread's runtime for Java handlers
 */
public record ProcessServices(Limits limits, Watchdog watchdog, Function<RunContext, ? extends LanguageRuntime> java) {}
