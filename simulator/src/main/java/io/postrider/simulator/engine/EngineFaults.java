package io.postrider.simulator.engine;

/**
 * How often a worker uses the freedoms that its contract gives it.
 *
 * @param deferral the probability that a batch uses up its time slice before a task
 * @param partialCommit the probability that a task uses up its time slice after a run
 * @param preemption the probability that an interrupt hits a quick run
 * @param maxBatchMicros the longest duration of a batch of quick runs
 */
public record EngineFaults(double deferral, double partialCommit, double preemption, long maxBatchMicros) {
    public static final EngineFaults NONE = new EngineFaults(0, 0, 0, 200);
}
