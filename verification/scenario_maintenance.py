"""The procedures of docs/maintenance.md, and issued tokens."""

import json
import shutil
import signal

from cluster_test_case import SCRIPT_PRELUDE, ClusterTestCase


class MaintenanceScenario(ClusterTestCase):
    def test_restored_backup_has_the_state_of_the_copy(self):
        self.start_cluster()
        self.run_script("var rigs = listNames('rig', 30); createMailboxes(rigs, { groups: counter })")
        self.run_script("sendNumbered(rigs, 100)")
        self.cluster.stop_machines(self.cluster.machines, signal.SIGTERM)
        backup = shutil.copytree(self.cluster.directory, self.directory / "backup")
        self.assertEqual(self.cluster.start_nodes().wait(), 0)
        self.run_script("moveMailbox(rigs, { site: 'site-1' }); sendNumbered(rigs, 50); createMailbox('later')")
        self.cluster.stop_machines(self.cluster.machines, signal.SIGTERM)
        for machine in self.cluster.machines:
            shutil.rmtree(self.cluster.directory / machine)
            shutil.copytree(backup / machine, self.cluster.directory / machine)
        self.assertEqual(self.cluster.start_nodes().wait(), 0)
        self.run_script = self.open_console(self.cluster.operator_file).run_script
        self.run_script(SCRIPT_PRELUDE + "sendNumbered(listNames('rig', 30), 10)")
        self.assert_counted("rig/*", 110)
        self.assertIsNone(self.run_script("describeMailbox('later')"))
        self.assert_healthy()

    def test_token_reaches_only_its_mailboxes_and_stays_revoked(self):
        self.start_cluster()
        self.run_script("createMailboxes(['rig/1', 'rig/2'])")
        revoked, valid = self.run_script("['a', 'b'].map((name) => issueToken(name, { send: 'rig/1*' }).token)")

        def list_error_codes(token, mailbox):
            body = {"sender": "a" if token == revoked else "b", "mailbox": mailbox}
            texts = [self.send_request(url, "POST /v1/channels", token, body)[1] for url in self.list_node_urls()]
            return [json.loads(text).get("error", {}).get("code") for text in texts]

        self.assertEqual(list_error_codes(revoked, "rig/1"), 3 * [None])
        self.assertEqual(list_error_codes(revoked, "rig/2"), 3 * ["UNAUTHORIZED"])
        self.run_script("revokeTokens('a')")
        self.assertEqual(list_error_codes(revoked, "rig/1"), 3 * ["UNAUTHORIZED"])
        self.cluster.erase_disks(["machine-0"])
        self.assertEqual(self.cluster.start_nodes().wait(), 0)
        self.assertEqual(list_error_codes(revoked, "rig/1"), 3 * ["UNAUTHORIZED"])
        self.assertEqual(list_error_codes(valid, "rig/1"), 3 * [None])

    def test_rebalancing_survives_a_reboot_and_loses_no_message(self):
        self.start_cluster()
        self.run_script(
            """
            var rigs = listNames('rig', 20);
            createMailboxes([...rigs, 'fixed'], { site: 'site-0', groups: counter });
            setRebalancing('rig/*');
        """
        )
        self.cluster.stop_machines(self.cluster.machines, is_reboot=True)
        self.assertEqual(self.cluster.start_nodes().wait(), 0)
        count, sites = self.run_script(
            """
            var sender = openSender('gateway', { site: 'site-2' }), index = 0, endMs = Date.now() + 90_000;
            var expectedSites = [...rigs.map(() => 'site-2'), 'site-0'];
            var listSites = () => [...rigs, 'fixed'].map((name) => describeMailbox(name).site);
            while (Date.now() < endMs && listSites().join() !== expectedSites.join()) {
              index++;
              for (const name of [...rigs, 'fixed']) sender.send(name, { index });
              sleep(50);
            }
            sender.close();
            [index, listSites()];
        """
        )
        self.assertEqual(sites, 20 * ["site-2"] + ["site-0"])
        self.assert_counted("*", count)
