"""Tests of a channel's answers to the queries of timers."""

import math
import unittest
from unittest import mock

from postrider.channel import OPEN_SEQUENCE, Channel


class ChannelTest(unittest.TestCase):
    def test_timers_wait_for_as_long_as_the_application_was_blocked(self) -> None:
        channel = Channel("rig")
        with mock.patch("time.monotonic", return_value=0) as get_time:
            channel.add_body("1", -math.inf, blocked_seconds=2)
            for now, expected in [(10, OPEN_SEQUENCE), (14, OPEN_SEQUENCE), (15, 1), (16, 1)]:
                get_time.return_value = now
                self.assertEqual(channel.report_sequence(total_blocked_seconds=7), expected)
            self.assertEqual(channel.report_sequence(total_blocked_seconds=8), OPEN_SEQUENCE)
            channel.add_body("2", -math.inf, blocked_seconds=8)
            self.assertEqual(channel.report_sequence(total_blocked_seconds=9), 2)
