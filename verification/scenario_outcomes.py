"""The outcomes of refused calls that can apply later."""

import signal

from cluster_test_case import ClusterTestCase
from probe_checks import UNANSWERED_TRANSMISSION_TEXT


class OutcomeScenario(ClusterTestCase):
    def test_a_begun_delete_is_unknown_on_each_attempt(self):
        self.start_cluster()
        script = """var failing = defineGroup('failing', {
                      onMessage() {
                        for (;;);
                      },
                    });
                    createMailbox('box', { groups: [{ group: failing, timeoutMs: 1000 }] });
                    sendMessage('box', 1)"""
        self.run_script(script)
        for _ in range(2):
            error = self.console.try_script("deleteMailbox('box')")["error"]
            self.assertEqual((error["code"], error["outcome"]), ("GROUP_SUSPENDED", "unknown"))
        self.run_script("resumeGroup('box', failing, { skip: true })")
        self.assert_converges(lambda: self.run_script("describeMailbox('box')"), None)

    def test_a_veto_is_unknown_only_while_a_transmission_is_unanswered(self):
        self.start_cluster()
        self.run_script("createMailbox('box', { machine: 'machine-1', controller: { allowAttach: () => 'no' } })")
        attach = "attachGroup('box', counter)"
        self.assert_refused(self.console.try_script(attach), "VETOED")
        self.cluster.signal_machines(["machine-1"], signal.SIGSTOP)
        error = self.console.try_script(attach)["error"]
        self.assertEqual((error["code"], error["outcome"]), ("VETOED", "unknown"))
        self.assertIn(UNANSWERED_TRANSMISSION_TEXT, error["message"])
        self.assert_refused(self.console.try_script(attach), "VETOED")
