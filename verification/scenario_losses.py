"""No call, client or restart hides a lost message or changes a verdict."""

import os
import subprocess
import sys
import time
from pathlib import Path

from cluster_test_case import ClusterTestCase
from commands import POSTRIDER

PYTHON_PACKAGE_DIRECTORY = Path(__file__).resolve().parent.parent / "python"


class LossScenario(ClusterTestCase):
    def test_restart_of_all_nodes_alarms_only_for_silent_devices(self):
        self.start_cluster()
        self.run_script(
            """
            var watchdog = defineGroup('watchdog', {
              createBriefcase: () => ({ alarmCount: 0, failoverCount: 0 }),
              onMessage(message, ctx) { ctx.setTimer('silence', 1000); },
              onTimer(name, ctx) { ctx.briefcase.alarmCount++; },
              onFailover(ctx) { ctx.briefcase.failoverCount++; },
            });
            var [working, silent] = [listNames('working', 100), listNames('silent', 10)];
            createMailboxes([...working, ...silent], { groups: watchdog });
            var device = openSender('device');
            function sendHeartbeats(mailboxes, durationMs) {
              for (const endMs = Date.now() + durationMs; Date.now() < endMs; sleep(50)) {
                for (const mailbox of mailboxes) device.send(mailbox, 0);
              }
            }
            sendHeartbeats([...working, ...silent], 3000);
            device.flush();
        """
        )
        command = "sendHeartbeats(working, 45_000); var briefcases = getBriefcases('*', watchdog); console.log('done')"
        print(command, file=self.console.process.stdin, flush=True)
        self.cluster.stop_machines(self.cluster.machines, is_reboot=True)
        time.sleep(3)
        self.assertEqual(self.cluster.start_nodes().wait(), 0)
        self.assertEqual(self.console.process.stdout.readline(), "done\n")
        briefcases = self.run_script("briefcases")
        alarm_counts = {name: briefcase["alarmCount"] for name, briefcase in briefcases.items()}
        self.assertEqual(alarm_counts, {name: int(name.startswith("silent")) for name in briefcases})
        self.assertEqual([name for name, briefcase in briefcases.items() if not briefcase["failoverCount"]], [])

    def test_send_to_a_deleted_mailbox_is_handled_or_a_dead_letter(self):
        self.start_cluster()
        for round_index in range(20):
            handled, undelivered = self.run_script(
                f"var prefix = 'round/{round_index}';"
                + """
                var forwarder = defineGroup('forwarder', {
                  onMessage({ body }, ctx) { ctx.send(ctx.params.to, body); },
                });
                var [source, relay, sink] = listNames(prefix, 3);
                createMailbox(sink, { groups: defineGroup('recorder', {
                  createBriefcase: () => [],
                  onMessage({ body }, ctx) { ctx.briefcase.push(body); },
                }) });
                createMailbox(relay, { site: 'site-1', groups: forwarder, params: { to: sink } });
                createMailbox(source, { site: 'site-0', groups: forwarder, params: { to: relay } });
                var sender = openSender();
                for (let index = 0; index < 3000; index++) {
                  sender.send(source, index);
                  if (index === 500) sender.flush();
                }
                deleteMailbox(relay);
                sender.send(source, 3000);
                sender.close();
                waitUntilHandled([source, sink], { transitive: true, onUndelivered: 'report' });
                [getBriefcase(sink, 'recorder'), listDeadLetters(source).map(({ message }) => message.body)];
            """
            )
            self.assertEqual(handled + undelivered, list(range(3001)))
            self.assertEqual(self.console.try_script("waitUntilHandled(source)")["error"]["code"], "DEAD_LETTERS")

    def test_first_subscriber_leaves_the_retained_messages_to_the_first_group(self):
        self.start_cluster()
        read_count = self.run_script(
            """
            createMailbox('rig');
            sendNumbered(['rig'], 10);
            var subscription = openSubscription('rig', 'reader'), messages = subscription.poll();
            subscription.acknowledge(messages.at(-1).offset);
            subscription.close();
            moveMailbox('rig', { site: 'site-1' });
            attachGroup('rig', counter);
            messages.length;
        """
        )
        self.assertEqual(read_count, 10)
        self.assert_counted("rig", 10)

    def test_device_cannot_consume_or_delete_a_subscription_of_the_operator(self):
        self.start_cluster()
        self.run_script("createMailbox('alerts'); openSubscription('alerts', 'a').close(); sendMessage('alerts', 1)")
        node_url, token = self.list_node_urls()[0], self.read_credentials("device")["token"]
        for request_line in ("POST /v1/subscriptions/acknowledgements?offset=0&", "DELETE /v1/subscriptions?"):
            status, text = self.send_request(node_url, f"{request_line}mailbox=alerts&name=a", token)
            self.assertIn(status, (401, 403), text)
        self.assertEqual(self.run_script("openSubscription('alerts', 'a').poll().map(({ body }) => body)"), [1])

    def test_failed_flush_at_the_exit_of_python_sets_the_status(self):
        self.start_cluster()
        self.run_script("createMailbox('rig', { groups: counter })")
        source = "import postrider, sys; postrider.connect().open_sender('rig').send(sys.argv[1], {'index': 1})"
        environment = {"PYTHONPATH": PYTHON_PACKAGE_DIRECTORY, "POSTRIDER_CLUSTER": self.cluster.operator_file}
        for mailbox, expected_status in (("rig", 0), ("absent", 1)):
            result = subprocess.run(
                [sys.executable, "-c", source, mailbox], env=os.environ | environment, capture_output=True
            )
            self.assertEqual(result.returncode, expected_status, result.stderr)
        self.assert_counted("rig", 1)

    def test_only_an_operator_fences_the_sender_of_an_operator(self):
        self.start_cluster()
        self.run_script(
            """
            createMailbox('rig');
            var sender = openSender('probe');
            sender.send('rig', 'operator');
            sender.flush();
        """
        )
        command = [POSTRIDER, "send", "rig", "--sender=probe", "--cluster"]
        device_file = self.cluster.directory / "device.json"
        process = subprocess.run([*command, device_file], input='"device"\n', text=True, capture_output=True)
        self.assertEqual(process.returncode, 1)
        self.assertIn("belongs to 'operator'", process.stderr)
        self.run_script("sender.send('rig', 'continued'); sender.flush()")
        subprocess.run([*command, self.cluster.operator_file], input='"successor"\n', text=True, check=True)
        self.assert_refused(self.console.try_script("sender.send('rig', 'fenced'); sender.flush()"), "SENDER_FENCED")
        bodies = self.run_script("openSubscription('rig', 'reader').poll().map(({ body }) => body)")
        self.assertEqual(bodies, ["operator", "continued", "successor"])
