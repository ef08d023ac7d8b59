"""Checks nodes in the restricted environment of a system service."""

from cluster_test_case import ClusterTestCase


class InstallationScenario(ClusterTestCase):
    def test_handlers_run_without_a_writable_home_directory(self):
        self.start_cluster(java_options="-Xmx512m -Duser.home=/dev/null/absent")
        self.run_script("createMailboxes(listNames('box', 30), { groups: counter })")
        self.run_script("sendNumbered(listNames('box', 30), 10)")
        self.assert_counted("box/*", 10)
