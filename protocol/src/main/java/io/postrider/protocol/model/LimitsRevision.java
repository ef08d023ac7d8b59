package io.postrider.protocol.model;

/** Limits with the catalog version that set them. Version 0 stands for those of a cluster file. */
public record LimitsRevision(long version, Limits limits) {}
