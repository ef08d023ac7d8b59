"""Tests against a real cluster. PythonClientTest starts it, creates the mailboxes and injects the faults."""

import http.server
import json
import os
import select
import subprocess
import sys
import threading
import time
import unittest
from pathlib import Path
from unittest import mock

import postrider
from proxy import Proxy
from test_values import SAMPLE_VALUES


def read_messages(subscription: postrider.Subscription, message_count: int) -> list[postrider.Message]:
    messages: list[postrider.Message] = []
    while len(messages) < message_count:
        batch = subscription.poll(timeout_seconds=60)
        if not batch:
            raise AssertionError(f"received {len(messages)} of {message_count} messages")
        messages += batch
    return messages


class ForeignNode(http.server.BaseHTTPRequestHandler):
    """Answers like a node of another cluster."""

    def do_POST(self) -> None:
        error = {"code": "UNAUTHORIZED", "message": "unknown token", "retryable": False, "outcome": "notApplied"}
        self.send_response_only(401)
        self.end_headers()
        self.wfile.write(json.dumps({"error": error}).encode())


class ClientTestCase(unittest.TestCase):
    def setUp(self) -> None:
        self.client = postrider.connect()
        self.addCleanup(self.client.close)
        self.token = json.loads(Path(os.environ["POSTRIDER_CLUSTER"]).read_bytes())["token"]


class ClusterTest(ClientTestCase):
    def test_values_reach_a_subscription_unchanged(self) -> None:
        expected = [*SAMPLE_VALUES, bytes(3 << 20)]
        with self.client.open_sender("values") as sender:
            for value in expected:
                sender.send("python/values", value)
        subscription = self.client.open_subscription("python/values", "reader")
        messages = read_messages(subscription, len(expected))
        self.assertEqual([message.body for message in messages], expected)
        self.assertEqual(subscription.poll(timeout_seconds=0), [])

        subscription.acknowledge(messages[1].offset)
        self.assertEqual(self.client.open_subscription("python/values", "reader").poll(0)[0], messages[2])
        subscription.delete()

    def test_open_sender_continues_in_the_mailbox_that_a_template_creates_again(self) -> None:
        with self.client.open_sender("template") as sender:
            sender.send("python/temporary", "delete")
            sender.flush()
            while True:
                try:
                    self.client.open_subscription("python/temporary", "probe").delete()
                except postrider.PostriderError as error:
                    if error.code == "MAILBOX_NOT_FOUND" and "does not exist" in error.message:
                        break
            sender.send("python/temporary", "first")
            sender.flush()
            self.assertEqual(sender.get_last_sequence("python/temporary"), 1)

    def test_exclusive_readers_are_fenced_and_survive_the_loss_of_their_state(self) -> None:
        first = self.client.open_exclusive_subscription("python/exclusive/*", "workers")
        with self.client.open_sender("exclusive") as sender:
            sender.send("python/exclusive/0", "first")
        stale = first.poll(60)
        self.assertEqual([(message.mailbox, message.body) for message in stale], [("python/exclusive/0", "first")])
        first.close()
        second = self.client.open_exclusive_subscription(["python/exclusive/0", "python/exclusive/*"], "workers")
        self.assertEqual([message.body for message in second.poll(60)], ["first"])
        with self.assertRaises(postrider.PostriderError) as raised:
            first.acknowledge(stale)
        self.assertEqual(raised.exception.code, "LEASE_LOST")

        # The node forgets the reader, as after a restart.
        reader = vars(second)["_reader"]
        reader.node.call_once("DELETE", "/v1/readers", {"readerId": reader.reader_id})
        repeated = second.poll(60)
        self.assertEqual([message.body for message in repeated], ["first"])
        second.acknowledge(repeated)

        with self.client.open_sender("exclusive") as sender:
            for index in range(12):
                sender.send(f"python/exclusive/{index % 6}", [index, bytes(2 << 20)])
        indexes: dict[str, list[int]] = {}
        while sum(map(len, indexes.values())) < 12:
            messages = second.poll(60)
            self.assertTrue(messages)
            for message in messages:
                indexes.setdefault(message.mailbox, []).append(message.body[0])
            second.acknowledge(messages)
        self.assertEqual(indexes, {f"python/exclusive/{index}": [index, index + 6] for index in range(6)})
        second.delete()
        self.client.open_subscription("python/exclusive/0", "workers").delete()

    def test_token_is_refused_only_if_no_seed_accepts_it(self) -> None:
        server = http.server.HTTPServer(("127.0.0.1", 0), ForeignNode)
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        threading.Thread(target=server.serve_forever).start()
        seeds = json.loads(Path(os.environ["POSTRIDER_CLUSTER"]).read_bytes())["seeds"]
        urls = [f"http://{address}" for address in [f"127.0.0.1:{server.server_port}", *seeds]]
        for _ in range(30):
            with postrider.Client(urls, self.token) as client:
                client.open_sender("foreign").close()
        with postrider.Client(urls, "wrong") as client, self.assertRaises(postrider.PostriderError) as raised:
            client.open_sender("foreign")
        self.assertEqual((raised.exception.code, raised.exception.retryable), ("UNAUTHORIZED", False))

    def test_new_instance_resumes_and_fences_the_old_one(self) -> None:
        old_sender = self.client.open_sender("rig")
        old_sender.send("python/reboot", "before")
        old_sender.flush()
        with self.client.open_sender("rig") as new_sender:
            self.assertEqual(new_sender.get_last_sequence("python/reboot"), 1)
            old_sender.send("python/reboot", "late")
            self.assertRaisesRegex(postrider.PostriderError, "SENDER_FENCED", old_sender.close)
            new_sender.send("python/reboot", "after")
        messages = read_messages(self.client.open_subscription("python/reboot", "reader"), 2)
        self.assertEqual([(message.sequence, message.body) for message in messages], [(1, "before"), (2, "after")])

    def test_failed_mailbox_does_not_affect_the_others(self) -> None:
        sender = self.client.open_sender("mixed")
        self.assertRaisesRegex(TypeError, "expected a str", sender.send, b"python/mixed", 1)
        sender.send("python/missing", 1)
        sender.send("python/mixed", 1)
        self.assertRaisesRegex(postrider.PostriderError, "MAILBOX_NOT_FOUND", sender.close)
        with self.client.open_sender("mixed") as sender:
            self.assertEqual(sender.get_last_sequence("python/mixed"), 1)

    def test_client_outlives_its_only_seed(self) -> None:
        seed = Proxy(self.client.get_node_url())
        self.client.open_sender("discovery").close()  # The node's first HTTP request starts its list of nodes.
        with postrider.Client([seed.url], self.token, discover_nodes=True) as client:
            with client.open_sender("discovery") as sender:
                seed.close()
                sender.send("python/mixed", 1)
                sender.flush()
                self.assertEqual(sender.get_last_sequence("python/mixed"), 1)

    def test_sender_progresses_on_a_slow_uplink(self) -> None:
        uplink = Proxy(self.client.get_node_url(), upload_bytes_per_second=125_000)
        self.addCleanup(uplink.close)
        with postrider.Client([uplink.url], self.token) as client, client.open_sender("slow") as sender:
            for _ in range(400):
                sender.send("python/mixed", "x" * 1000)
            sender.flush()
            self.assertEqual(sender.get_last_sequence("python/mixed"), 400)

    def test_watchdog_alarms_for_a_silence_but_not_for_a_stalled_link(self) -> None:
        link = Proxy(self.client.get_node_url())
        self.addCleanup(link.close)
        alarms = self.client.open_subscription("python/alarms", "reader")
        with postrider.Client([link.url], self.token) as client, client.open_sender("watched") as sender:
            sender.send("python/watched", "first")
            sender.flush()
            link.forwarding.clear()
            sender.send("python/watched", "delayed")
            time.sleep(1.3)
            link.forwarding.set()
            sender.flush()

            link.forwarding.clear()
            time.sleep(2)
            sender.send("python/watched", "last")
            link.forwarding.set()
        self.assertEqual([alarm.body for alarm in read_messages(alarms, 2)], ["delayed", "last"])

    def test_wait_for_a_reply_behind_a_backlog_is_no_silence(self) -> None:
        replies = self.client.open_subscription("python/replies", "reader")
        with self.client.open_sender("requester") as sender:
            for work_ms in [100] * 30 + [0]:
                sender.send("python/replying", work_ms)
            self.assertEqual([reply.body for reply in read_messages(replies, 1)], ["reply"])
            sender.send("python/replying", 0)
            self.assertEqual([reply.body for reply in read_messages(replies, 2)], ["reply", "alarm"])

    def test_timers_follow_supplied_times_and_promises(self) -> None:
        alarms = self.client.open_subscription("python/buffered-alarms", "reader")
        start_ms = int(time.time() * 1000) - 600_000
        with self.client.open_sender("buffering") as sender:
            for offset_ms in (0, 7000, 16_000):
                sender.send("python/buffered", 1, sent_at_ms=start_ms + offset_ms)
            for time_ms, text in [(start_ms, "before the time"), (2 * start_ms, "future"), (1, "Unix epoch")]:
                with self.assertRaisesRegex(postrider.PostriderError, text):
                    sender.send("python/buffered", 1, sent_at_ms=time_ms)
            sender.promise_time("python/buffered", start_ms + 25_000)
        self.assertEqual([alarm.body - start_ms for alarm in read_messages(alarms, 2)], [7000, 16_000])

    def test_time_ahead_of_the_cluster_is_refused(self) -> None:
        read_time = time.time
        with (
            mock.patch("time.time", lambda: read_time() + 600),
            self.client.open_sender("fast-clock") as sender,
            self.assertRaisesRegex(postrider.PostriderError, "ahead of the cluster's clock"),
        ):
            sender.send("python/absent", 1, sent_at_ms=time.time() * 1000 - 20_000)

    def test_acknowledgement_does_not_wait_for_a_timer(self) -> None:
        link = Proxy(self.client.get_node_url())
        self.addCleanup(link.close)
        with (
            postrider.Client([link.url], self.token) as stalled_client,
            stalled_client.open_sender("stalled") as stalled_sender,
            postrider.Client([self.client.get_node_url()], self.token, timeout_seconds=1.5) as client,
            client.open_sender("silent") as sender,
        ):
            for each in (stalled_sender, sender):
                each.send("python/deferred", "first")
                each.flush()
            link.forwarding.clear()
            time.sleep(1.5)
            sender.send("python/deferred", "second")
            sender.flush()
            self.assertEqual(sender.get_last_sequence("python/deferred"), 2)
            link.forwarding.set()

    def test_failure_is_reported_once(self) -> None:
        with self.client.open_sender("recovering") as sender:
            sender.send("python/mixed", "x" * (4 << 20))
            self.assertRaisesRegex(postrider.PostriderError, "1 buffered messages were discarded", sender.flush)
            sender.send("python/mixed", 1)
            sender.flush()
            expected = {"python/mixed": 1, "python/reboot": 0}
            self.assertEqual(sender.get_last_sequences(expected), expected)

    def test_flush_at_exit_decides_the_exit_status(self) -> None:
        source = """
import atexit, multiprocessing, postrider, sys
def send_message():
    postrider.connect().open_sender("exiting").send(sys.argv[1], 1)
atexit.register(print, "earlier callback")
if sys.argv[2] == "main":
    send_message()
else:
    child = multiprocessing.get_context("fork").Process(target=send_message)
    child.start()
    child.join()
    sys.exit(child.exitcode)
"""
        for process in ["main", "child"]:
            for mailbox, expected_status in [("python/mixed", 0), ("python/missing", 1)]:
                command = [sys.executable, "-B", "-c", source, mailbox, process]
                result = subprocess.run(command, capture_output=True, text=True)
                self.assertEqual((result.returncode, result.stdout), (expected_status, "earlier callback\n"), process)
                self.assertEqual("MAILBOX_NOT_FOUND" in result.stderr, expected_status == 1)
        with self.client.open_sender("exiting") as sender:
            self.assertEqual(sender.get_last_sequence("python/mixed"), 2)

    def test_messages_before_an_oversized_one_are_saved(self) -> None:
        with self.assertRaisesRegex(postrider.PostriderError, "LIMIT_EXCEEDED.*maxMessageBytes"):
            with self.client.open_sender("oversized") as sender:
                for body in [1, 2, "x" * (4 << 20), 4]:
                    sender.send("python/mixed", body)
        with self.client.open_sender("oversized") as sender:
            self.assertEqual(sender.get_last_sequence("python/mixed"), 2)


class FaultTest(ClientTestCase):
    def test_order_holds_until_standard_input_closes(self) -> None:
        mailboxes = ["python/fault/0", "python/fault/1", "python/fault/2"]
        subscriptions = [self.client.open_subscription(mailbox, "reader") for mailbox in mailboxes]
        sent_count = 0
        with self.client.open_sender("stream") as sender:
            while not select.select([sys.stdin], [], [], 0)[0]:
                expected = range(sent_count + 1, sent_count + 501)
                for sequence in expected:
                    for mailbox in mailboxes:
                        sender.send(mailbox, sequence)
                    time.sleep(0.0001)
                for subscription in subscriptions:
                    messages = read_messages(subscription, len(expected))
                    self.assertEqual([(item.sequence, item.body) for item in messages], list(zip(expected, expected)))
                    subscription.acknowledge(messages[-1].offset)
                sent_count = expected[-1]
                print(self.client.get_node_url(), flush=True)
        self.assertEqual([subscription.poll(0) for subscription in subscriptions], [[], [], []])
