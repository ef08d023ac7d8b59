package io.postrider.simulator.harness;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.routing.access.Router;
import io.postrider.simulator.environment.Endpoint;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.SimulatedProcess;

/** A client program on a host of its own. */
public record SimulatedClient(
        Host host, SimulatedProcess process, Endpoint endpoint, Router router, ClusterClient operations) {
    public void kill() {
        process.kill();
        endpoint.closeConnections();
    }
}
