package io.postrider.replication.api;

/**
 * How late some work was during the last few seconds.
 *
 * @param sustainedMs the delay that was reached for a third of the time, throughout the period
 * @param highMs the delay that was reached for a tenth of the time
 */
public record Delay(int sustainedMs, int highMs) {}
