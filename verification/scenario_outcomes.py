"""The outcomes of refused calls that can apply later."""

import signal

from cluster_test_case import ClusterTestCase


class OutcomeScenario(ClusterTestCase):
    def create_looping_mailbox(self, handler_name):
        self.start_cluster()
        self.run_script(f"var failing = defineGroup('failing', {{ {handler_name}() {{ for (;;); }} }})")
        self.run_script("createMailbox('box', { groups: [{ group: failing, timeoutMs: 1000 }] })")
        self.run_script("sendMessage('box', 1)")

    def test_a_begun_delete_is_unknown_on_each_attempt(self):
        self.create_looping_mailbox("onDetach")
        for _ in range(2):
            error = self.console.try_script("deleteMailbox('box')")["error"]
            self.assertEqual((error["code"], error["outcome"]), ("GROUP_SUSPENDED", "unknown"))
        self.run_script("resumeGroup('box', failing, { skip: true }); deleteDeadLetters(listDeadLetters('box'))")
        self.assert_converges(lambda: self.run_script("describeMailbox('box')"), None)

    def test_a_delete_whose_backlog_fails_does_not_begin(self):
        self.create_looping_mailbox("onMessage")
        for _ in range(2):
            self.assert_refused(self.console.try_script("deleteMailbox('box')"), "GROUP_SUSPENDED")
        self.run_script("resumeGroup('box', failing, { skip: true }); deleteDeadLetters(listDeadLetters('box'))")
        self.assertIs(self.run_script("sendMessage('box', 2); describeMailbox('box').deleting"), False)

    def test_a_veto_is_definite_although_a_transmission_is_unanswered(self):
        self.start_cluster()
        self.run_script("createMailbox('box', { machine: 'machine-1', controller: { allowAttach: () => 'no' } })")
        attach = "attachGroup('box', counter)"
        self.assert_refused(self.console.try_script(attach), "VETOED")
        self.cluster.signal_machines(["machine-1"], signal.SIGSTOP)
        self.assert_refused(self.console.try_script(attach), "VETOED")
