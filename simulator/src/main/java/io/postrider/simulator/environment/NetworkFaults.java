package io.postrider.simulator.environment;

/**
 * The probabilities of what can happen to one frame.
 *
 * @param reordering a delay of up to 50 ms that later frames do not wait for
 * @param lateDelivery a copy that arrives up to 20 s later
 * @param congestion the sender's queue stays above its high-water mark for up to 200 ms
 * @param reset the connection closes, and both ends are notified
 */
public record NetworkFaults(
        double loss, double duplication, double reordering, double lateDelivery, double congestion, double reset) {
    public static final NetworkFaults NONE = new NetworkFaults(0, 0, 0, 0, 0, 0);
}
