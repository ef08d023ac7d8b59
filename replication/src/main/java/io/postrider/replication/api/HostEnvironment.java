package io.postrider.replication.api;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Network;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.replication.disk.Disk;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;

/**
 * What the replicas of one event loop run on. Each executor runs its tasks one at a time and in order, off the loop;
 * the tasks report back through {@code loop.execute}.
 *
 * @param failureDomain the same on every node, because it determines quorums
 * @param disk a directory that only this loop's replicas use
 * @param logExecutor writes and syncs the log; every acknowledgement waits for it
 * @param bulkExecutor reads the log, reads and writes snapshots, and preallocates segments; loops may share it
 * @param cpuPercent gives the recent load of the machine
 */
public record HostEnvironment(
        NodeInfo node,
        FailureDomain failureDomain,
        EventLoop loop,
        Network network,
        Disk disk,
        Executor logExecutor,
        Executor bulkExecutor,
        ReplicationSettings settings,
        IntSupplier cpuPercent) {}
