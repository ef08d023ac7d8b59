"""Checks a change of the cluster's controller while a shard has no quorum."""

import signal

from cluster_test_case import ClusterTestCase

CATALOG_SHARD_ID = 0


class ControllerScenario(ClusterTestCase):
    SITE_0_MACHINES = ["machine-0", "machine-3"]
    SITE_1_MACHINES = ["machine-1", "machine-4"]
    SET_CONTROLLER = "setController({}, { allowAttach: () => 'closed' }, { timeoutMs: 15_000 })"

    def has_catalog_quorum_without(self, machines):
        self.cluster.signal_machines(machines, signal.SIGSTOP)
        shards = self.cluster.get_status()["underReplicatedShards"]
        self.cluster.signal_machines(machines, signal.SIGCONT)
        self.assert_healthy()
        return all(shard["liveReplicaCount"] >= 2 for shard in shards if shard["shardId"] == CATALOG_SHARD_ID)

    def test_a_change_waits_while_two_voters_of_a_shard_are_unreachable(self):
        self.start_cluster(machine_count=5)
        self.assert_healthy()
        # The catalog must be able to save the change. At most one site has two of its three voters.
        paused, reachable = self.SITE_0_MACHINES, self.SITE_1_MACHINES
        if not self.has_catalog_quorum_without(paused):
            paused, reachable = reachable, paused
        self.run_script(f"createMailbox('paused', {{ machine: '{paused[0]}' }})")
        self.run_script(f"createMailbox('reachable', {{ machine: '{reachable[1]}' }}); sendNumbered(['reachable'], 1)")
        self.assert_healthy()
        self.cluster.signal_machines(paused, signal.SIGSTOP)
        error = self.console.try_script(self.SET_CONTROLLER).get("error", {})
        self.assertEqual([error.get("code"), error.get("outcome")], ["TIMEOUT", "unknown"], error)
        for machine in paused:
            self.assertIn(machine, error["message"])
        self.assert_refused(self.console.try_script("attachGroup('reachable', counter)"), "VETOED")
        self.cluster.signal_machines(paused, signal.SIGCONT)
        self.run_script(self.SET_CONTROLLER)
        self.assert_refused(self.console.try_script("attachGroup('paused', counter)"), "VETOED")
