"""Tests of a channel's answers to the queries of timers."""

import json
import threading
import unittest
from collections.abc import Sequence
from unittest import mock

from postrider.channel import (
    ACKNOWLEDGED_SEQUENCE,
    BLOCKED_SEQUENCE,
    DEFERRED_SEQUENCE,
    OPEN_SEQUENCE,
    UNCERTAIN_SEQUENCE,
    Channel,
    SendQueue,
)
from postrider.errors import PostriderError
from postrider.stalls import Deferral


class ChannelTest(unittest.TestCase):
    def test_batches_grow_although_a_request_takes_630_ms(self) -> None:
        channel = Channel("rig")
        for _ in range(2000):
            channel.add_body("1" * 1000, 0, 0)
        queue = SendQueue(threading.Condition())
        byte_count = 0
        for _ in range(10):
            queue.channels.append(channel)
            byte_count = sum(map(len, queue.take_runs(byte_count / 0.63)[channel]))
        self.assertGreater(byte_count, 1_000_000)

    def test_attempt_after_a_timeout_gets_more_time(self) -> None:
        channel = Channel("rig")
        channel.add_body("1", 0, 0)
        self.assertEqual(channel.get_attempt_timeout_ms(), 2000)
        channel.apply_result(["1"], PostriderError("TIMEOUT", "", retryable=True, outcome="unknown"))
        self.assertEqual(channel.get_attempt_timeout_ms(), 4000)
        channel.apply_result(["1"], {})
        self.assertEqual(channel.get_attempt_timeout_ms(), 2000)

    def test_short_stall_does_not_hide_a_long_silence(self) -> None:
        channel = Channel("rig")
        with mock.patch("time.monotonic", return_value=0) as get_time:
            channel.add_body("1", stalled_seconds=3, blocked_seconds=0)
            get_time.return_value = 4
            channel.add_body("2", stalled_seconds=3.5, blocked_seconds=0)
        silence = json.loads(channel.format_item(channel.bodies, 4))["silences"][-1]
        self.assertEqual(silence, {"sequence": 2, "durationMs": 3500, "ageMs": 500})

    def test_timers_do_not_wait_for_an_acknowledged_message(self) -> None:
        channel = Channel("rig")
        channel.add_body("1", 0, 0)
        self.assertEqual(channel.report_sequence(0), 1)
        channel.apply_result(["1"], {})
        self.assertEqual(channel.report_sequence(0), ACKNOWLEDGED_SEQUENCE)

    def test_timers_wait_while_another_channel_is_deferred(self) -> None:
        answers = [(5, DEFERRED_SEQUENCE + 3000), (6, DEFERRED_SEQUENCE + 4000), (7, 0)]
        self.check_answers(Deferral(2, 5, silence_end_time=2, total_seconds=3), answers)

    def test_timers_wait_from_the_first_of_two_deferrals(self) -> None:
        self.check_answers(Deferral(5, 7, silence_end_time=2, total_seconds=5), [(7, DEFERRED_SEQUENCE + 5000)])

    def test_timers_for_which_the_second_message_waits_are_uncertain(self) -> None:
        self.check_answers(Deferral(5, 7, silence_end_time=5, total_seconds=5), [(7, UNCERTAIN_SEQUENCE + 2000)])

    def test_timers_are_uncertain_until_the_shifted_message_is_due(self) -> None:
        answers = [(11, UNCERTAIN_SEQUENCE), (12.5, 0)]
        self.check_answers(Deferral(1, 3, silence_end_time=1, total_seconds=2), answers, send_interval=9)

    def check_answers(self, deferral: Deferral, answers: Sequence[tuple[float, int]], send_interval: float = 1) -> None:
        """Checks the answer at each time, for an idle channel whose last message was at 1 s."""
        channel = Channel("rig")
        with mock.patch("time.monotonic") as get_time:
            for now in (1 - send_interval, 1):
                get_time.return_value = now
                channel.add_body("1", 0, 0)
            channel.bodies.clear()
            channel.covered_deferred_seconds = 0
            for now, expected in answers:
                get_time.return_value = now
                self.assertEqual(channel.report_sequence(0, deferral), expected)

    def test_timers_wait_until_30_seconds_after_a_long_stall(self) -> None:
        channel = Channel("rig")
        with mock.patch("time.monotonic", return_value=0) as get_time:
            channel.add_body("1", 0, blocked_seconds=0)
            channel.bodies.clear()
            for now, expected in [
                (3, OPEN_SEQUENCE),
                (32, OPEN_SEQUENCE),
                (33, BLOCKED_SEQUENCE),
                (129, BLOCKED_SEQUENCE),
                (130, UNCERTAIN_SEQUENCE),
                (302, UNCERTAIN_SEQUENCE),
                (303, 0),
            ]:
                get_time.return_value = now
                stall_time = min(now, 100)
                self.assertEqual(channel.report_sequence(200 + stall_time, long_stall_time=stall_time), expected)

    def test_timers_wait_for_the_send_interval_after_a_long_stall(self) -> None:
        channel = Channel("rig")
        with mock.patch("time.monotonic") as get_time:
            for send_time in (-50, 0):
                get_time.return_value = send_time
                channel.add_body("1", 0, blocked_seconds=0)
            channel.bodies.clear()
            for now, expected in [(60, OPEN_SEQUENCE), (179, BLOCKED_SEQUENCE), (180, UNCERTAIN_SEQUENCE), (260, 0)]:
                get_time.return_value = now
                self.assertEqual(channel.report_sequence(200, long_stall_time=100), expected)

    def test_unacknowledged_message_keeps_the_answer_open_during_a_long_stall(self) -> None:
        channel = Channel("rig")
        with mock.patch("time.monotonic", return_value=0) as get_time:
            channel.add_body("1", 0, blocked_seconds=0)
            for now, expected in [(3, OPEN_SEQUENCE), (33, OPEN_SEQUENCE), (129, OPEN_SEQUENCE), (130, 1)]:
                get_time.return_value = now
                stall_time = min(now, 100)
                self.assertEqual(channel.report_sequence(200 + stall_time, long_stall_time=stall_time), expected)

    def test_timers_wait_for_as_long_as_the_application_was_blocked(self) -> None:
        channel = Channel("rig")
        with mock.patch("time.monotonic", return_value=0) as get_time:
            channel.add_body("1", 0, blocked_seconds=2)
            for now, expected in [(10, OPEN_SEQUENCE), (14, OPEN_SEQUENCE), (15, 1), (16, 1)]:
                get_time.return_value = now
                self.assertEqual(channel.report_sequence(total_blocked_seconds=7), expected)
            self.assertEqual(channel.report_sequence(total_blocked_seconds=8), OPEN_SEQUENCE)
            channel.add_body("2", 0, blocked_seconds=8)
            self.assertEqual(channel.report_sequence(total_blocked_seconds=9), 2)
