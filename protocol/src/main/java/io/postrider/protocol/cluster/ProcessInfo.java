package io.postrider.protocol.cluster;

/** The process that runs, or last ran, a node. */
public record ProcessInfo(long pid, String dataDirectory, String httpUrl) {}
