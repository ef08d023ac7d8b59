"""Checks the promises of docs/monitoring.md against known amounts of work."""

import re
from collections import Counter
from pathlib import Path

from cluster_test_case import ClusterTestCase

SAMPLE_PATTERN = re.compile(r'postrider_(\w+)(?:\{shard="\d+"(?:,stage="(\w+)")?(?:,le="[^"]+")?\})? (\S+)')
MANUAL = (Path(__file__).resolve().parents[1] / "docs/monitoring.md").read_text()


def list_documented_names(table_heading: str) -> set[str]:
    """Returns the names in the first column of a table of the manual."""
    rows = MANUAL[MANUAL.index(table_heading) :].partition("\n\n")[0].splitlines()[2:]
    return {name for row in rows for name in re.findall(r"`(\w+)`", row.split("|")[1])}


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
                self.assertTrue(sample, f"the sample {line} is malformed or has an undocumented label")
                name, stage, value = sample.groups()
                if stage:
                    self.assertIn(stage, list_documented_names("| `stage` |"))
                    name = re.sub("_(bucket|count|sum)$", "", name)
                totals[name] += float(value)
        return totals

    def assert_metrics(self, urls, **expected):
        def read_metrics():
            return {name: value for name, value in self.sum_metrics(urls).items() if name in expected}

        self.assert_converges(read_metrics, expected, 30)

    def test_metrics_count_each_event_once(self):
        self.assertEqual(set(self.sum_metrics(self.urls)), list_documented_names("| Metrics, "))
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

    def test_a_commit_replicates_only_what_changed(self):
        self.run_script(
            """var index = defineGroup('index', {
                 createBriefcase({ length }) {
                   const entries = Array.from({ length }, () => ({ count: 0, text: `${Math.random()}`.repeat(5) }));
                   return { first: entries[0], nested: { byKey: new Map(entries.entries()) } };
                 },
                 onMessage({ body }, { briefcase, params }) {
                   briefcase.nested.byKey.get(body % params.length).count++;
                 },
               })"""
        )
        sent_bytes = []
        for length in (100, 100_000):
            self.run_script(
                f"""var name = 'index/{length}';
                    createMailbox(name);
                    attachGroup(name, index, {{ params: {{ length: {length} }}, timeoutMs: 60_000 }});
                    waitUntilHandled(name);
                    sleep(3000)"""
            )
            initial_bytes = self.sum_metrics(self.urls)["network_sent_bytes_total"]
            self.run_script("for (let key = 0; key < 100; key++) sendMessage(name, 997 * key), waitUntilHandled(name)")
            self.run_script("sleep(2000)")
            sent_bytes.append(self.sum_metrics(self.urls)["network_sent_bytes_total"] - initial_bytes)
        self.assertLess(sent_bytes[1], 3 * sent_bytes[0])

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
