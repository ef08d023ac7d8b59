package io.postrider.core.handler;

import io.postrider.protocol.rpc.RunSample;

/** Runs of one group whose results are discarded. */
public record WarmUpTask(String mailbox, GroupDefinition definition, RunSample sample) {}
