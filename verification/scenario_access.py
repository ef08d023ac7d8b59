"""Checks the promises of docs/security.md."""

import json
import socket
import stat
import subprocess
from itertools import product
from pathlib import Path
from urllib.parse import urlsplit

from cluster_test_case import ClusterTestCase
from commands import POSTRIDER, run_command

SUBSCRIPTION = "mailbox=box&name=reader"
ROLES_BY_REQUEST = {
    "POST /v1/senders": {"device", "operator"},
    "POST /v1/channels": {"device", "operator"},
    "POST /v1/messages": {"device", "operator"},
    f"POST /v1/subscriptions?{SUBSCRIPTION}": {"device", "operator"},
    f"GET /v1/subscriptions/messages?{SUBSCRIPTION}": {"device", "operator"},
    f"POST /v1/subscriptions/acknowledgements?{SUBSCRIPTION}&offset=0": {"device", "operator"},
    f"DELETE /v1/subscriptions?{SUBSCRIPTION}": {"device", "operator"},
    "GET /v1/briefcase?mailbox=box&group=counter": {"operator"},
    "GET /v1/history?mailbox=box": {"operator"},
    "GET /v1/log?mailbox=box": {"operator"},
    "GET /v1/monitor-token": {"operator"},
    "GET /v1/mailbox?mailbox=box": {"monitor", "operator"},
    "GET /v1/mailboxes": {"monitor", "operator"},
    "GET /v1/status": {"monitor", "operator"},
    "GET /metrics": {"monitor", "operator"},
}
OPERATOR_CALLS = """createMailbox('other')
deleteMailbox('box', { force: true })
moveMailbox('box', { machine: 'machine-1' })
attachGroup('box', defineGroup('other', { onMessage() {} }))
replaceGroup('box', defineGroup('counter', { onMessage() {} }))
detachGroup('box', 'counter')
resumeGroup('box', 'counter')
getBriefcase('box', 'counter')
listMailboxes('*')
describeMailbox('box')
listDeadLetters('box')
deleteDeadLetters('box')
setController({}, { allowCreate: () => 'no' })
setController({ site: 'site-0' }, { allowCreate: () => 'no' })
setController({ mailbox: 'box' }, { allowSender: () => 'no' })""".splitlines()


class AccessScenario(ClusterTestCase):
    def setUp(self):
        self.start_cluster(machine_count=4)
        self.run_script(
            "createMailbox('box', { machine: 'machine-0', groups: counter, retention: { maxBytes: 2 ** 20 } })"
        )
        self.url = self.list_node_urls()[0]
        self.tokens = {role: self.read_credentials(role)["token"] for role in ("device", "operator")}
        _, text = self.send_request(self.url, "GET /v1/monitor-token", self.tokens["operator"])
        self.tokens["monitor"] = json.loads(text)["token"]

    def write_credentials(self, original_role, **changes):
        path = self.directory / "changed.json"
        path.write_text(json.dumps({**self.read_credentials(original_role), **changes}))
        return str(path)

    def test_each_http_request_needs_its_role(self):
        channel = {"sender": "http", "mailbox": "box"}
        opened = json.loads(self.send_request(self.url, "POST /v1/channels", self.tokens["device"], channel)[1])
        bodies = {
            "POST /v1/messages": {"channel": opened["channel"], "firstSequence": 1, "bodies": [{"index": 1}]},
        }
        tokens = {"absent": None, "wrong": "0" * 64, "truncated": self.tokens["operator"][:-2], **self.tokens}
        for url, (role, token) in product([self.url, self.url.replace("http", "https")], tokens.items()):
            # The shared token cannot take a sender name that the operator is using.
            bodies["POST /v1/senders"] = {"sender": role}
            bodies["POST /v1/channels"] = {**channel, "sender": role}
            for request, roles in ROLES_BY_REQUEST.items():
                with self.subTest(url=url, role=role, request=request):
                    status, text = self.send_request(url, request, token, bodies.get(request))
                    self.assertIn(status, [200] if role in roles else [401, 403], text)
            for path in ("/", "/healthz", "/openapi.yaml"):
                self.assertEqual(self.send_request(url, f"GET {path}")[0], 200)
        self.assert_counted("box", 1)

    def test_a_device_may_only_send_and_subscribe(self):
        device_file = str(self.cluster.directory / "device.json")
        device = self.open_console(device_file)
        before = self.run_script("[listMailboxes(), listNodes()]")
        for call in OPERATOR_CALLS:
            with self.subTest(call):
                self.assert_refused(device.try_script(call), "UNAUTHORIZED")
        for command in ("status", "logs box --no-follow", "drain --machine machine-3", "recover --accept-data-loss"):
            with self.subTest(command):
                process = run_command(device_file, *command.split())
                self.assertEqual((process.returncode, process.stdout), (1, ""))
                self.assertIn("requires the operator role", process.stderr)
        self.assertEqual(self.run_script("[listMailboxes(), listNodes()]"), before)
        script = "var reader = openSubscription('box', 'reader'); sendMessage('box', { index: 1 }); reader.poll()"
        self.assertEqual([message["body"] for message in device.run_script(script)], [{"index": 1}])
        self.run_script("createMailbox('other', { site: 'site-0' })")

    def test_wrong_credentials_are_refused(self):
        other_directory = self.directory / "other"
        seeds = ",".join(self.read_credentials("device")["seeds"])
        command = [POSTRIDER, "init", "--seeds", seeds, "--data-dir", other_directory]
        subprocess.run(command, check=True, capture_output=True)
        other = json.loads((other_directory / "device.json").read_text())
        cases = [("device", member, other[member]) for member in ("clusterId", "token", "certificate")]
        cases += [("operator", "clusterId", other["clusterId"]), ("device", "token", self.tokens["monitor"])]
        cases += [("operator", "token", self.tokens[role]) for role in ("device", "monitor")]
        cases += [("node", "token", self.tokens["operator"])]
        for role, member, value in cases:
            with self.subTest(role=role, member=member):
                console = self.open_console(self.write_credentials(role, **{member: value}))
                self.assert_refused(console.try_script("sendMessage('box', {})"), "UNAUTHORIZED")
        self.assert_counted("box", 0)

    def test_secrets_stay_in_their_files(self):
        node = self.read_credentials("node")
        secrets = [node["privateKey"].splitlines()[1], node["token"], self.tokens["operator"], self.tokens["device"]]
        for role, secret_count in (("node", 0), ("operator", 2), ("device", 3)):
            path = self.cluster.directory / f"{role}.json"
            self.assertEqual(stat.S_IMODE(path.stat().st_mode), 0o600, path)
            self.assertFalse(any(secret in path.read_text() for secret in secrets[:secret_count]), path)
        command_lines = [Path(f"/proc/{pid}/cmdline") for pid in self.cluster.list_pids(self.cluster.machines)]
        for path in [*self.cluster.directory.glob("logs/*.log"), *command_lines]:
            self.assertFalse(any(secret in path.read_text() for secret in secrets), path)

    def test_a_local_cluster_listens_on_loopback(self):
        port_suffix = f":{urlsplit(self.url).port:04X}"
        rows = [line.split() for path in Path("/proc/net").glob("tcp*") for line in path.read_text().splitlines()]
        hosts = [row[1].removesuffix(port_suffix) for row in rows if row[1].endswith(port_suffix) and row[3] == "0A"]
        self.assertEqual({socket.ntohl(int(host[-8:], 16)) for host in hosts}, {socket.INADDR_LOOPBACK})

    def test_java_handlers_are_refused_by_the_nodes(self):
        console = self.open_console(self.write_credentials("operator", allowJavaHandlers=True))
        group = {"name": "tally", "className": "Tally", "source": Path(__file__).with_name("Tally.java").read_text()}
        console.run_script(f"var tally = {json.dumps(group)}")
        for call in (
            "attachGroup('box', tally)",
            "replaceGroup('box', { ...tally, name: 'counter' })",
            "createMailbox('other', { groups: tally })",
        ):
            with self.subTest(call):
                self.assert_refused(console.try_script(call), "UNAUTHORIZED")
        script = """createMailbox('driver', { groups: defineGroup('driver', { onMessage({ body }, ctx) {
                      ctx.attachGroup('box', body);
                      ctx.createMailbox('other', { groups: body });
                    } }) });
                    sendMessage('driver', tally);
                    waitUntilHandled('driver', { onUndelivered: 'report' });
                    listMailboxes().flatMap(({ groups }) => groups.map(({ name }) => name))"""
        self.assertEqual(console.run_script(script), ["counter", "driver"])
