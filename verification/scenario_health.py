"""A cluster that reports `healthy` keeps up, and can lose any one machine at that moment."""

import json
import signal

from cluster_test_case import ClusterTestCase


class HealthScenario(ClusterTestCase):
    def is_healthy(self, node_url):
        status, text = self.send_request(node_url, "GET /v1/status", self.read_credentials("operator")["token"])
        return status == 200 and json.loads(text)["healthy"]

    def test_each_disk_can_be_lost_as_soon_as_the_cluster_is_healthy(self):
        self.start_cluster()
        self.run_script("var rigs = listNames('rig', 30); createMailboxes(rigs, { groups: counter })")
        node_urls = self.list_node_urls()
        for index, machine in enumerate(2 * self.cluster.machines):
            node_url = node_urls[(index + 1) % len(node_urls)]
            self.cluster.erase_disks([machine])
            self.run_script("sendNumbered(rigs, 100, '.'.repeat(5000))")
            self.assert_converges(lambda: self.is_healthy(node_url), False, timeout_seconds=5)
            self.assertEqual(self.cluster.start_nodes().wait(), 0)
            self.assert_converges(lambda: self.is_healthy(node_url), True)
        self.assert_counted("rig/*", 600)

    def test_frozen_machine_is_reported_at_once(self):
        self.start_cluster()
        self.assert_healthy()
        self.cluster.signal_machines(["machine-1"], signal.SIGSTOP)
        self.assertIn("machine-1", str(self.cluster.get_status()["reasons"]))
        self.cluster.signal_machines(["machine-1"], signal.SIGCONT)
        self.assert_healthy()

    def test_lagging_group_is_reported_until_it_catches_up(self):
        self.start_cluster()
        self.run_script(
            """
            createMailbox('lagging/0', { groups: defineGroup('slow', {
              onMessage() { for (const endMs = Date.now() + 100; Date.now() < endMs; ); },
            }) });
            sendNumbered(['lagging/0'], 250);
            sleep(12_000);
        """
        )
        self.assertIn("lagging/0", str(self.cluster.get_status()["reasons"]))
        self.assert_healthy()
