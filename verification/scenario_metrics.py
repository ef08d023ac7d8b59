"""Checks the promises of docs/monitoring.md against known amounts of work."""

import re
from collections import Counter
from pathlib import Path

from cluster_test_case import ClusterTestCase

SAMPLE_PATTERN = re.compile(r'postrider_(\w+)(?:\{shard="\d+"\})? (\S+)')


class MetricsScenario(ClusterTestCase):
    def setUp(self):
        self.start_cluster()
        self.urls = self.list_node_urls()

    def sum_metrics(self, urls):
        totals = Counter()
        for url in urls:
            _, text = self.send_request(url, "GET /metrics", self.read_credentials("operator")["token"])
            for line in (line for line in text.splitlines() if not line.startswith("#")):
                sample = SAMPLE_PATTERN.fullmatch(line)
                self.assertTrue(sample, f"the sample {line} is malformed or has another label than shard")
                totals[sample[1]] += float(sample[2])
        return totals

    def assert_metrics(self, urls, **expected):
        def read_metrics():
            return {name: value for name, value in self.sum_metrics(urls).items() if name in expected}

        self.assert_converges(read_metrics, expected, 30)

    def test_metrics_count_each_event_once(self):
        manual = (Path(__file__).resolve().parents[1] / "docs/monitoring.md").read_text()
        documented = re.findall(r"`(\w+)`", "".join(re.findall(r"^\| (`.*?) \|", manual, re.MULTILINE)))
        self.assertEqual(set(self.sum_metrics(self.urls)), set(documented))
        self.run_script("var names = listNames('box', 20)")
        self.run_script("createMailboxes(names, { machine: 'machine-0', groups: counter }); waitUntilHandled(names)")
        attach_run_count = self.sum_metrics(self.urls)["handler_runs_total"]
        self.run_script("sendNumbered(names, 50, '.'.repeat(1000)); waitUntilHandled(names)")
        self.assert_metrics(self.urls[:1], mailboxes=20, accepted_messages_total=1000, backlog_bytes=0)
        self.assert_metrics(self.urls, handler_runs_total=attach_run_count + 1000, handler_failures_total=0)
        self.run_script("moveMailbox(names.slice(0, 5), { machine: 'machine-1' }); sendNumbered(names, 1)")
        self.assert_metrics(self.urls[1:2], mailboxes=5, accepted_messages_total=5)
        self.assert_metrics(self.urls, mailboxes=20, accepted_messages_total=1020, completed_moves_total=5)
        totals = self.sum_metrics(self.urls)
        self.assertAlmostEqual(totals["accepted_bytes_total"], 1_050_000, delta=50_000)
        self.assert_metrics(self.urls, replicas=3 * totals["leaders"], moves_in_progress=0, recovering_replicas=0)

    def test_alerts_follow_the_state_through_a_failover(self):
        self.run_script(
            """var failing = defineGroup('failing', { onMessage() { throw new Error('failure'); } });
               createMailbox('suspended', { machine: 'machine-0', groups: failing });
               createMailbox('rejecting', { machine: 'machine-0', groups: failing, onError: 'deadLetter' });
               sendNumbered(['suspended', 'rejecting'], 4, '.'.repeat(1000));
               waitUntilHandled('*', { onSuspended: 'report' })"""
        )
        backlog_bytes = self.run_script("describeMailbox('suspended').backlogBytes")
        state = {"suspended_groups": 1, "dead_letters": 4, "backlog_bytes": backlog_bytes, "mailboxes": 2}
        self.assert_metrics(self.urls, **state, handler_failures_total=15, under_replicated_shards=0)
        shard_count = self.sum_metrics(self.urls)["leaders"]
        self.cluster.stop_machines(["machine-0"])
        self.assert_metrics(self.urls[1:], **state, leaders=shard_count, under_replicated_shards=shard_count)
        self.assert_converges(lambda: self.send_request(self.urls[2], "GET /healthz")[0], 200)
        self.cluster.stop_machines(["machine-1"])
        self.assert_converges(lambda: self.send_request(self.urls[2], "GET /healthz")[0], 503)
        self.cluster.start_nodes().wait()
        self.assert_metrics(self.urls, **state, under_replicated_shards=0)
        self.run_script("deleteMailbox('*', { force: true })")
        self.assert_metrics(self.urls, **dict.fromkeys(state, 0))
        self.assert_converges(lambda: [self.send_request(url, "GET /healthz")[0] for url in self.urls], [200] * 3)
