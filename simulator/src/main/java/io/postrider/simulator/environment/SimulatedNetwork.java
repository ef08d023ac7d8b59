package io.postrider.simulator.environment;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.FrameType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The hosts, listening addresses and link conditions of a simulation. */
public final class SimulatedNetwork {
    final Scheduler scheduler;
    NetworkFaults faults = NetworkFaults.NONE;
    long latencyNanos = 200_000;
    boolean hasRegionJitter = true;
    private long regionLatencyNanos;
    private int handshakeRoundTripCount;

    private final List<FrameFilter> filters = new ArrayList<>();
    private final List<Host> hosts = new ArrayList<>();
    private final Map<String, List<Endpoint>> listeners = new HashMap<>();

    /** Sees every frame just before its delivery. */
    public interface FrameFilter {
        /** Returns false to drop the frame. {@code delivery} delivers it later, any number of times, unfiltered. */
        boolean acceptFrame(Endpoint source, Endpoint destination, FrameType type, Slice frame, Runnable delivery);
    }

    public SimulatedNetwork(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public Host addHost(String name) {
        Host host = new Host(hosts.size(), name);
        hosts.add(host);
        return host;
    }

    public List<Host> getHosts() {
        return hosts;
    }

    /** Makes {@code endpoints}, one for each event loop, reachable at the address of {@code node}. */
    public void listen(NodeInfo node, List<Endpoint> endpoints) {
        listeners.put(formatAddress(node), endpoints);
    }

    static String formatAddress(NodeInfo node) {
        return node.host() + ":" + node.port();
    }

    @Nullable
    Endpoint findListener(String address, int loopIndex) {
        List<Endpoint> endpoints = listeners.get(address);
        return endpoints == null ? null : endpoints.get(loopIndex % endpoints.size());
    }

    public void setFaults(NetworkFaults faults) {
        this.faults = faults;
    }

    /** Sets the minimum one-way delay. Each frame takes up to twice as long. */
    public void setLatencyNanos(long latencyNanos) {
        this.latencyNanos = latencyNanos;
    }

    /** Sets what frames between two regions add to the minimum one-way delay. */
    public void setRegionLatencyNanos(long regionLatencyNanos) {
        this.regionLatencyNanos = regionLatencyNanos;
    }

    /** Makes the delay between regions constant, so that a test can count round trips. */
    public void removeRegionJitter() {
        hasRegionJitter = false;
    }

    /** Sets how long the first frame of a connection between two regions waits. TCP and TLS take two round trips. */
    public void setHandshakeRoundTripCount(int count) {
        handshakeRoundTripCount = count;
    }

    long getHandshakeNanos(Host source, Host destination) {
        return source.region.equals(destination.region) ? 0 : 2 * regionLatencyNanos * handshakeRoundTripCount;
    }

    long getLatencyNanos(Host source, Host destination) {
        return latencyNanos + (source.region.equals(destination.region) ? 0 : regionLatencyNanos);
    }

    public void addFilter(FrameFilter filter) {
        filters.add(filter);
    }

    public void removeFilter(FrameFilter filter) {
        filters.remove(filter);
    }

    List<FrameFilter> getFilters() {
        return filters;
    }

    /** Drops all frames between {@code host} and every other host. */
    public void isolateHost(Host host) {
        isolateHosts(List.of(host));
    }

    /** Drops all frames between {@code side} and the other hosts that exist now. */
    public void isolateHosts(List<Host> side) {
        for (Host other : hosts) {
            if (!side.contains(other)) {
                side.forEach(host -> host.blockFramesTo(other));
                side.forEach(other::blockFramesTo);
            }
        }
    }

    public void healPartitions() {
        hosts.forEach(host -> host.blockedDestinations.clear());
    }
}
