"""The base of the scenarios, each of which needs a cluster of its own."""

import http.client
import json
import os
import ssl
import subprocess
import tempfile
import unittest
from contextlib import closing
from pathlib import Path
from unittest import mock
from urllib.parse import urlsplit

from commands import POSTRIDER, wait_until
from local_cluster import LocalCluster

# `counter` expects the bodies {index: 1}, {index: 2} and so on. `sendNumbered` continues after the last saved one.
SCRIPT_PRELUDE = """
var counter = defineGroup('counter', {
  createBriefcase: () => ({ count: 0, wrongCount: 0 }),
  onMessage({ body }, { briefcase }) {
    if (body.index !== ++briefcase.count) briefcase.wrongCount++;
  },
});
var listNames = (prefix, length) => Array.from({ length }, (_, index) => `${prefix}/${index}`);
function sendNumbered(mailboxes, count, padding = '') {
  const sender = openSender('numbered');
  for (const mailbox of mailboxes) {
    const lastSequence = sender.getLastSequence(mailbox);
    for (let index = 1; index <= count; index++) sender.send(mailbox, { index: lastSequence + index, padding });
  }
  sender.close();
}
"""


class Console:
    """A `postrider console` process, whose variables persist between calls."""

    def __init__(self, cluster_file):
        command = [POSTRIDER, "console", "--cluster", cluster_file]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def close(self):
        self.process.kill()
        self.process.wait()
        self.process.stdin.close()
        self.process.stdout.close()

    def try_script(self, source):
        """Returns {"result": the value of the last statement} or {"error": the members of the exception}."""
        attempt = f"try {{ return {{ result: (0, eval)({json.dumps(source)}) ?? null }}; }}"
        handler = "catch (error) { return { error: { ...error, message: error.message } }; }"
        print(f"console.log(JSON.stringify((() => {{ {attempt} {handler} }})()))", file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def run_script(self, source):
        response = self.try_script(source)
        if "error" in response:
            raise AssertionError(f"{source} failed with {str(response['error'])[:2000]}")
        return response["result"]


class ClusterTestCase(unittest.TestCase):
    maxDiff = None
    expected_errors = ()  # Substrings of the errors that nodes may log.

    def create_cluster(self, machine_count=3, arguments=(), java_options="-Xmx512m", has_own_disks=False):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        variables = {"POSTRIDER_NODE_JAVA_OPTIONS": java_options, "XDG_CACHE_HOME": str(self.directory / "cache")}
        self.enterContext(mock.patch.dict(os.environ, variables))
        cluster = LocalCluster(self.directory / "cluster", machine_count, arguments, has_own_disks)
        self.cluster = self.enterContext(cluster)
        self.addCleanup(self.assert_no_node_errors)

    def start_cluster(self, *arguments, **options):
        self.create_cluster(*arguments, **options)
        self.assertEqual(self.cluster.start_nodes().wait(), 0)
        self.console = self.open_console(self.cluster.operator_file)
        self.run_script = self.console.run_script
        self.run_script(SCRIPT_PRELUDE)

    def assert_no_node_errors(self):
        errors = self.cluster.list_logged_errors()
        self.assertEqual([error for error in errors if not any(text in error for text in self.expected_errors)], [])

    def open_console(self, cluster_file):
        return self.enterContext(closing(Console(cluster_file)))

    def read_credentials(self, role):
        return json.loads((self.cluster.directory / f"{role}.json").read_text())

    def list_node_urls(self):
        return [node["httpUrl"] for node in self.cluster.get_status()["nodes"] if node["state"] == "up"]

    def send_request(self, node_url, request_line, token=None, body=None):
        """Returns the status and the text of the response to a `request_line` such as "GET /metrics"."""
        address = urlsplit(node_url)
        if address.scheme == "https":
            context = ssl.create_default_context(cadata=self.read_credentials("device")["certificate"])
            connection = http.client.HTTPSConnection(address.netloc, timeout=60, context=context)
        else:
            connection = http.client.HTTPConnection(address.netloc, timeout=60)
        with closing(connection):
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            connection.request(*request_line.split(), body and json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, response.read().decode()

    def assert_converges(self, get_actual, expected, timeout_seconds=90):
        observed = []
        wait_until(lambda: observed.append(get_actual()) or observed[-1] == expected, timeout_seconds)
        self.assertEqual(observed[-1], expected)

    def assert_refused(self, response, code, is_retryable=False):
        actual = [response.get("error", {}).get(member) for member in ("code", "retryable", "outcome")]
        self.assertEqual(actual, [code, is_retryable, "notApplied"], str(response)[:2000])

    def assert_counted(self, selector, count):
        briefcases = self.run_script(f"waitUntilHandled('{selector}'); getBriefcases('{selector}', counter)")
        self.assertEqual(briefcases, dict.fromkeys(briefcases, {"count": count, "wrongCount": 0}))

    def assert_status_names(self, text):
        wait_until(lambda: text in str(self.cluster.get_status().get("reasons")), 60)
        self.assertIn(text, str(self.cluster.get_status().get("reasons")))

    def assert_healthy(self):
        self.assert_converges(lambda: self.cluster.get_status().get("reasons"), [])
