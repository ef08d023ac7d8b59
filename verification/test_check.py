"""Shows that every check accepts a recorded history and rejects a copy with a planted violation."""

import json
import lzma
import unittest
from pathlib import Path

import check
from history import History

RECORDED_HISTORY = lzma.decompress(Path(__file__).with_name("recorded-history.json.xz").read_bytes())


class CheckTest(unittest.TestCase):
    def setUp(self):
        self.history = History(*json.loads(RECORDED_HISTORY))
        self.source = self.history.settings["sources"][0]
        self.trace = self.history.traces[self.source, "main"]
        self.messages = self.history.get_runs(self.source, "main", "message")

    def find_calls(self, operation, **fields):
        calls = (call for call in self.history.calls[operation] if fields.items() <= call.items())
        return sorted(calls, key=lambda call: call["endMs"])

    def assert_violation(self, run_check, expected_text):
        self.assertIn(expected_text, "\n".join(run_check(self.history)))

    def test_accepts_the_recorded_history(self):
        self.assertEqual([text for run_check in check.CHECKS for text in run_check(self.history)], [])

    def test_rejects_a_truncated_history(self):
        self.history.deliveries[self.history.settings["sinks"][0]].pop()
        self.assert_violation(check.check_completion, "not the end marker")

    def test_rejects_a_permanent_send_error(self):
        self.history.failures.append({"operation": "flush", "error": {"code": "SENDER_EXPIRED", "retryable": False}})
        self.assert_violation(check.check_errors, "SENDER_EXPIRED")

    def test_rejects_a_lost_acknowledged_message(self):
        self.find_calls("open", mailbox=self.source, sender="python-a")[-1]["result"] -= 1
        self.assert_violation(check.check_sender_restarts, "with acknowledgements up to")

    def test_rejects_an_unhandled_message(self):
        self.trace.remove(self.messages[-1])
        self.assert_violation(check.check_message_order, "handled")
        self.assert_violation(check.check_commits, "expected run")

    def test_rejects_a_duplicate_run(self):
        self.trace.insert(self.trace.index(self.messages[9]), self.messages[9])
        self.assert_violation(check.check_message_order, "handled")
        self.assert_violation(check.check_commits, "expected run")

    def test_rejects_reordered_messages(self):
        first, second = [run for run in self.messages if run["sender"] == "python-a"][:2]
        first["body"], second["body"] = second["body"], first["body"]
        self.assert_violation(check.check_message_order, "handled")

    def test_rejects_an_effect_of_a_discarded_run(self):
        self.trace[5]["nonce"] += 1
        self.trace[5]["chain"] += 1
        self.assert_violation(check.check_commits, "expected run 7")

    def test_rejects_a_damaged_large_briefcase(self):
        result = self.find_calls("read", mailbox=self.history.settings["hot"], isFinal=True)[0]["result"]
        result["bucketCounts"][3] -= 1
        result["senders"]["python-hot"]["digest"] += 1
        result["senders"]["script-hot"]["count"] -= 1
        for expected_text in ("buckets", "wrong digest", "counted"):
            self.assert_violation(check.check_tallies, expected_text)

    def test_rejects_a_stale_read(self):
        reads = self.find_calls("read", mailbox=self.source, group="main")
        reads[-1]["result"] = reads[0]["result"]
        self.assert_violation(check.check_reads, "stale read")

    def test_rejects_an_uncommitted_read(self):
        self.find_calls("read", mailbox=self.source, group="tally", isFinal=False)[-1]["result"]["nonces"][-1] += 1
        self.assert_violation(check.check_reads, "did not commit")

    def test_rejects_a_detach_that_skips_messages(self):
        for call in self.find_calls("attach"):
            runs = self.history.traces[call["mailbox"], call["group"]]
            runs[:] = [run for run in runs if (run["kind"], run["version"]) != ("message", 2)]
        self.assert_violation(check.check_live_groups, "detach of")

    def test_rejects_a_lost_dead_letter(self):
        self.find_calls("listDeadLetters")[0]["result"].pop()
        self.assert_violation(check.check_failing_handlers, "is_failing=True")

    def test_rejects_repeated_expirations(self):
        for timer in ("tick-3", "watchdog"):
            run = next(run for run in self.trace if run.get("timer") == timer)
            self.trace.insert(self.trace.index(run), run)
        self.assert_violation(check.check_timers, "expected tick-4")
        self.assert_violation(check.check_timers, "cancelled or expired")

    def test_rejects_a_decreasing_epoch(self):
        self.find_calls("move", mailbox=self.source)[-1]["result"]["epoch"] = 1
        self.assert_violation(check.check_moves, "epoch decreased")

    def test_rejects_a_missing_arrival(self):
        self.trace.remove(self.history.get_runs(self.source, "main", "arrival")[0])
        self.assert_violation(check.check_moves, "ran onArrival")

    def test_rejects_a_redelivery_after_acknowledgement(self):
        self.find_calls("acknowledge", mailbox=self.source, instance=0)[-1]["offset"] = self.messages[-1]["offset"]
        self.assert_violation(check.check_subscriptions, "acknowledged offset")

    def test_rejects_a_duplicate_delivery(self):
        poll = next(poll for poll in self.find_calls("poll", mailbox=self.source) if poll["result"])
        poll["result"].append(poll["result"][-1])
        self.assert_violation(check.check_subscriptions, "other messages")

    def test_rejects_a_message_of_a_deleted_mailbox(self):
        mailbox = self.find_calls("create")[0]["mailbox"]
        self.history.traces[mailbox, "incarnation-1"] += self.history.get_runs(mailbox, "incarnation-0", "message")
        self.assert_violation(check.check_recreation, "differs from the acknowledged")
