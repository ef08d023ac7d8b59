"""Checks full disks, watermarks and the loss of two disks. The first two need the right to mount a tmpfs."""

import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from cluster_checks import list_leaderless_shards
from cluster_test_case import ClusterTestCase
from commands import POSTRIDER, run_command


class FullDiskScenario(ClusterTestCase):
    def setUp(self):
        self.start_cluster(has_own_disks=True)
        self.run_script(
            """createMailbox('box', { groups: counter });
               var reader = openSubscription('box', 'reader');
               sendNumbered(['box'], 2000, '.'.repeat(10_000))"""
        )

    def fill_disks(self, is_exhausted):
        for machine in self.cluster.machines:
            self.cluster.fill_disk(machine, is_exhausted)
        for node in self.cluster.get_status()["nodes"]:
            self.assert_status_names(node["id"])
        self.assert_refused(self.console.try_script("sendMessage('box', {})"), "DISK_FULL", is_retryable=True)

    def assert_subscriber_drains(self):
        script = """var indices = [];
                    for (let messages; indices.length < 2000 && (messages = reader.poll(30_000)).length > 0; ) {
                      indices.push(...messages.map(({ body }) => body.index));
                      reader.acknowledge(messages.at(-1).offset);
                    }
                    indices.slice(0, 2000)"""
        self.assertEqual(self.run_script(script), list(range(1, 2001)))

    def assert_resumes_with_space(self):
        for machine in self.cluster.machines:
            self.cluster.free_disk(machine)
        self.run_script("sendNumbered(['box'], 100)")
        self.assert_counted("box", 2100)

    def assert_healthy_without_subscriber(self):
        # A subscription that nobody polls makes the cluster unhealthy.
        self.run_script("reader.delete()")
        self.assert_healthy()

    def test_sends_stop_below_the_free_space_limit(self):
        self.fill_disks(is_exhausted=False)
        self.run_script("createMailbox('box', { groups: counter })")
        self.assert_subscriber_drains()
        self.assert_resumes_with_space()
        self.assert_healthy_without_subscriber()

    def test_a_subscriber_drains_from_the_reserve(self):
        self.fill_disks(is_exhausted=True)
        self.assert_subscriber_drains()
        self.assert_resumes_with_space()
        self.assert_healthy_without_subscriber()

    def test_nodes_that_reboot_without_space_resume(self):
        self.fill_disks(is_exhausted=True)
        self.cluster.stop_machines(self.cluster.machines, is_reboot=True)
        for machine in self.cluster.machines:
            self.cluster.fill_disk(machine, is_exhausted=True)
        launcher = self.cluster.start_nodes()
        self.addCleanup(launcher.wait)
        self.run_script("sleep(15_000)")
        self.assert_resumes_with_space()
        self.assert_subscriber_drains()
        self.assert_healthy_without_subscriber()


class WatermarkScenario(ClusterTestCase):
    def test_a_node_in_another_mount_namespace_does_not_turn_a_restart_into_a_reboot(self):
        self.start_cluster()
        self.run_script("createMailbox('box', { groups: counter }); sendNumbered(['box'], 10)")
        self.assert_healthy()
        # As in a second container with the host's /dev/shm, the first cluster's directories are not visible.
        script = 'mount -t tmpfs tmpfs "$1"; "$0" cluster start --data-dir "$1/b"; "$0" cluster stop --data-dir "$1/b"'
        subprocess.run(["unshare", "-rm", "sh", "-ec", script, POSTRIDER, self.directory], check=True)
        self.cluster.signal_machines(["machine-0"], signal.SIGSTOP)
        self.cluster.stop_machines(["machine-1"])
        launcher = self.cluster.start_nodes()
        self.addCleanup(launcher.wait)
        self.addCleanup(launcher.kill)
        self.run_script("sendNumbered(['box'], 10)")
        self.assert_counted("box", 20)


class DataLossTestCase(ClusterTestCase):
    MACHINE_COUNT = 5
    LOST_MACHINES = ["machine-0", "machine-3"]

    def setUp(self):
        self.start_cluster(self.MACHINE_COUNT)
        self.run_script("var names = listNames('box', 100); createMailboxes(names, { groups: counter })")
        self.run_script("sendNumbered(names, 100)")
        self.assert_healthy()

    def recover_cluster(self):
        self.assert_converges(lambda: bool(list_leaderless_shards(self.cluster.get_status())), True)
        process = run_command(self.cluster.operator_file, "recover", "--trust-disks")
        self.assertEqual(process.returncode, 1, "--trust-disks must not revive a shard from one replica")
        process = run_command(self.cluster.operator_file, "recover", "--accept-data-loss")
        self.assertEqual(process.returncode, 0, process.stderr)
        self.assertEqual(list_leaderless_shards(self.cluster.get_status()), [])


class LostCreationScenario(DataLossTestCase):
    # Some directory shard has its replicas on machine-1 and the lost machines, which are at three sites.
    MACHINE_COUNT = 4
    LOST_MACHINES = ["machine-0", "machine-2"]
    DIRECTORY_SHARD_IDS = range(1, 9)

    def has_leaderless_directory_shard(self):
        return not set(list_leaderless_shards(self.cluster.get_status())).isdisjoint(self.DIRECTORY_SHARD_IDS)

    def test_mailboxes_get_their_names_back_after_the_directory_lost_creations(self):
        self.cluster.stop_machines(["machine-1"])
        self.run_script("createMailboxes(listNames('late', 200), { groups: counter, machine: 'machine-3' })")
        self.run_script("sendNumbered(listNames('late', 200), 10)")
        intact_names = [
            mailbox["name"]
            for mailbox in self.run_script("listMailboxes('late/*')")
            if sum(replica["machine"] in self.LOST_MACHINES for replica in mailbox["replicas"]) < 2
        ]
        self.assertEqual(len(intact_names), 200)
        self.cluster.erase_disks(self.LOST_MACHINES)
        self.addCleanup(self.cluster.start_nodes().wait)
        self.run_script("sleep(10_000)")
        self.assert_converges(self.has_leaderless_directory_shard, True)
        self.recover_cluster()
        # A new client has no cached location.
        script = f"waitUntilHandled({intact_names}); getBriefcases({intact_names}, 'counter')"
        briefcases = self.open_console(self.cluster.operator_file).run_script(script)
        self.assertEqual(briefcases, dict.fromkeys(intact_names, {"count": 10, "wrongCount": 0}))
        self.run_script(f"moveMailbox({intact_names}, {{ machine: 'machine-1' }}); sendNumbered({intact_names}, 10)")
        briefcases = self.open_console(self.cluster.operator_file).run_script(script)
        self.assertEqual(briefcases, dict.fromkeys(intact_names, {"count": 20, "wrongCount": 0}))
        self.run_script("deleteMailbox('late/*', { force: true })")
        self.assert_converges(lambda: self.cluster.get_status().get("mailboxCount"), 100)


class DataLossScenario(DataLossTestCase):
    def find_stale_replica(self):
        """Returns the machine with the third replica of the lost site's shards, the other machine of its site, and
        the names of those shards' mailboxes."""
        mailboxes = self.run_script("listMailboxes()")
        machines = {mailbox["name"]: {replica["machine"] for replica in mailbox["replicas"]} for mailbox in mailboxes}
        next_site = {"machine-1", "machine-4"}
        names = [name for name in machines if machines[name] > {*self.LOST_MACHINES} and machines[name] & next_site]
        self.assertGreaterEqual(len(names), 10)
        (stale_machine,) = {machine for name in names for machine in machines[name] & next_site}
        (intact_machine,) = next_site - {stale_machine}
        return stale_machine, intact_machine, names

    def assert_serves_again(self, message_count):
        self.assert_counted("box/*", message_count)
        self.run_script("moveMailbox(names, { machine: 'machine-1' }); sendNumbered(names, 10)")
        self.assert_healthy()
        self.assertEqual(self.cluster.start_nodes().wait(), 0)
        self.assert_healthy()
        self.run_script("moveMailbox(names, { machine: 'machine-0' }); sendNumbered(names, 10)")
        self.cluster.erase_disks(["machine-0"])
        self.assert_counted("box/*", message_count + 20)
        self.assert_converges(lambda: self.cluster.get_status().get("mailboxCount"), 100)

    def test_a_current_replica_loses_nothing(self):
        self.cluster.erase_disks(self.LOST_MACHINES)
        self.recover_cluster()
        self.assert_serves_again(100)

    def test_names_can_be_used_again_after_a_stale_replica_lost_moves(self):
        stale_machine, intact_machine, _ = self.find_stale_replica()
        self.cluster.stop_machines([stale_machine])
        self.run_script("moveMailbox(names.slice(0, 50), { machine: 'machine-0' })")
        self.run_script(f"moveMailbox(names.slice(50), {{ machine: '{intact_machine}' }}); sendNumbered(names, 10)")
        self.cluster.erase_disks(self.LOST_MACHINES)
        self.addCleanup(self.cluster.start_nodes().wait)
        self.run_script("sleep(10_000)")
        self.recover_cluster()
        self.run_script("deleteMailbox(names, { force: true, allowEmpty: true })")
        self.assert_converges(lambda: self.cluster.get_status().get("mailboxCount"), 0)
        self.run_script("createMailboxes(names, { groups: counter }); sendNumbered(names, 10)")
        self.assert_serves_again(10)

    def test_each_name_keeps_one_copy_after_a_stale_replica_lost_departures(self):
        stale_machine, intact_machine, stale_names = self.find_stale_replica()
        # The arrival on intact_machine survives. The arrival on machine-0 is lost together with the departure.
        departed_names, reverted_names = stale_names[::2], stale_names[1::2]
        # A stopped stale_machine would be replaced after 5 s, and its successors would have the moves.
        self.cluster.signal_machines(self.cluster.machines, signal.SIGSTOP)
        backup = shutil.copytree(self.cluster.directory / stale_machine / "node-0", self.directory / "backup")
        self.cluster.signal_machines(self.cluster.machines, signal.SIGCONT)
        self.run_script(f"moveMailbox({departed_names}, {{ machine: '{intact_machine}' }})")
        self.run_script(f"moveMailbox({reverted_names}, {{ machine: 'machine-3' }})")
        self.run_script(f"moveMailbox({reverted_names}, {{ machine: 'machine-0' }}); sendNumbered(names, 10)")
        self.run_script("sleep(2000)")
        self.assert_healthy()
        self.cluster.erase_disks([*self.LOST_MACHINES, stale_machine])
        backup.rename(self.cluster.directory / stale_machine / "node-0")
        self.addCleanup(self.cluster.start_nodes().wait)
        self.run_script("sleep(10_000)")
        self.recover_cluster()
        self.assert_converges(lambda: self.cluster.get_status().get("mailboxCount"), 100)
        process = run_command(self.cluster.operator_file, "recover", "--accept-data-loss")
        self.assertEqual(process.returncode, 0, process.stderr)
        briefcases = self.run_script("waitUntilHandled(names); getBriefcases(names, counter)")
        expected_counts = {name: 100 if name in reverted_names else 110 for name in self.run_script("names")}
        self.assertEqual({name: briefcase["count"] for name, briefcase in briefcases.items()}, expected_counts)
        self.run_script(f"sendNumbered({reverted_names}, 10)")
        self.assert_serves_again(110)

    def test_a_loss_under_load_leaves_a_prefix_of_each_channel(self):
        descriptions = self.run_script("listMailboxes()")
        client = self.open_console(self.cluster.operator_file)
        script = """var names = listMailboxes().map(({ name }) => name);
                    var sender = openSender('numbered', { timeoutMs: 8000 });
                    for (var savedCount = 100; ; savedCount++) {
                      for (const name of names) sender.send(name, { index: savedCount + 1 });
                      sender.flush();
                    }"""
        with ThreadPoolExecutor() as executor:
            executor.submit(client.try_script, script)
            self.run_script("while (getBriefcase('box/0', counter).count < 300) sleep(100)")
            self.cluster.erase_disks(self.LOST_MACHINES)
        saved_count = client.run_script("savedCount")
        client.close()
        self.recover_cluster()
        self.run_script("var sender = openSender('numbered')")
        for mailbox in descriptions:
            lost_count = sum(replica["machine"] in self.LOST_MACHINES for replica in mailbox["replicas"])
            sequence = self.run_script(f"sender.getLastSequence('{mailbox['name']}')")
            self.assertIn(sequence, range(saved_count if lost_count < 2 else 100, saved_count + 2), mailbox)
            for index in range(sequence + 1, saved_count + 2):
                self.run_script(f"sender.send('{mailbox['name']}', {{ index: {index} }})")
        self.run_script("sender.close()")
        self.assert_serves_again(saved_count + 1)
