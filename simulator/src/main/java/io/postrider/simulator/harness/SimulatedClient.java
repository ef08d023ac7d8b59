package io.postrider.simulator.harness;

/** A client program on a host of its own. */
public record SimulatedClient(Host host, SimulatedProcess process, Endpoint endpoint, Router router, ClusterClient operations) {
    public void kill() {
        process.kill();
        endpoint.closeConnections();
    }
}
