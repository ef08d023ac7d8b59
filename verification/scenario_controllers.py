"""Checks a change of the cluster's controller while a shard has no quorum."""

import signal

from cluster_test_case import ClusterTestCase


class ControllerScenario(ClusterTestCase):
    PAUSED_MACHINES = ["machine-0", "machine-3"]
    SET_CONTROLLER = "setController({}, { allowAttach: () => 'closed' }, { timeoutMs: 15_000 })"

    def test_a_change_waits_while_two_voters_of_a_shard_are_unreachable(self):
        self.start_cluster(machine_count=5)
        self.run_script("createMailbox('paused', { machine: 'machine-0' })")
        self.run_script("createMailbox('reachable', { machine: 'machine-4' }); sendNumbered(['reachable'], 1)")
        self.assert_healthy()
        self.cluster.signal_machines(self.PAUSED_MACHINES, signal.SIGSTOP)
        error = self.console.try_script(self.SET_CONTROLLER).get("error", {})
        self.assertEqual([error.get("code"), error.get("outcome")], ["TIMEOUT", "unknown"], error)
        for machine in self.PAUSED_MACHINES:
            self.assertIn(machine, error["message"])
        self.assert_refused(self.console.try_script("attachGroup('reachable', counter)"), "VETOED")
        self.cluster.signal_machines(self.PAUSED_MACHINES, signal.SIGCONT)
        self.run_script(self.SET_CONTROLLER)
        self.assert_refused(self.console.try_script("attachGroup('paused', counter)"), "VETOED")
