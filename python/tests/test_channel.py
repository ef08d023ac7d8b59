"""Tests of a channel's batches, stamps and promises."""

import json
import threading
import unittest
from unittest import mock

from postrider.channel import Channel, SendQueue
from postrider.clock import ClusterTimeBound, Producer, read_clock_ms
from postrider.errors import PostriderError


class ChannelTest(unittest.TestCase):
    def test_batches_grow_although_a_request_takes_630_ms(self) -> None:
        channel = Channel("rig")
        for _ in range(2000):
            channel.add_body("1" * 1000, Producer())
        queue = SendQueue(threading.Condition())
        byte_count = 0
        for _ in range(10):
            queue.channels.append(channel)
            byte_count = sum(map(len, queue.take_runs(byte_count / 0.63)[channel]))
        self.assertGreater(byte_count, 1_000_000)

    def test_default_time_ignores_steps_of_the_wall_clock(self) -> None:
        for step_seconds in (-120, 10):
            with (
                self.subTest(step_seconds),
                mock.patch("time.time", return_value=2_000_000_000) as get_wall_time,
                mock.patch("time.monotonic", return_value=0) as get_time,
            ):
                channel, cluster_time = Channel("rig"), ClusterTimeBound()
                channel.advance_time("sent_at_ms", 2_000_000_000_000, cluster_time)
                get_time.return_value += 1
                get_wall_time.return_value += 1 + step_seconds
                channel.advance_time("sent_at_ms", None, cluster_time)
                self.assertEqual(channel.supplied_time_ms, 2_000_000_001_000)

    def test_attempt_after_a_timeout_gets_more_time(self) -> None:
        channel = Channel("rig")
        channel.add_body("1", Producer())
        self.assertEqual(channel.get_attempt_timeout_ms(), 2000)
        channel.apply_result(["1"], PostriderError("TIMEOUT", "", retryable=True, outcome="unknown"))
        self.assertEqual(channel.get_attempt_timeout_ms(), 4000)
        channel.apply_result(["1"], {})
        self.assertEqual(channel.get_attempt_timeout_ms(), 2000)

    def test_message_has_its_send_time_and_the_blocked_time_of_its_thread(self) -> None:
        channel, producer = Channel("rig"), Producer()
        with mock.patch("time.monotonic", return_value=0) as get_time:
            start_ms = read_clock_ms()
            channel.add_body("1", producer)
            get_time.return_value = 5
            producer.blocked_seconds += 2
            channel.add_body("2", producer)
        item = json.loads(channel.format_item(channel.bodies))
        self.assertEqual((item["stampsMs"], item["blockedMs"]), ([start_ms, start_ms + 5000], [0, 2000]))

        self.assertEqual(channel.create_promise(start_ms + 9000), {"promiseMs": start_ms, "blockedMs": 0})
        channel.apply_result(["1"], {})
        self.assertEqual(channel.create_promise(start_ms + 9000), {"promiseMs": start_ms + 5000, "blockedMs": 2000})
        channel.apply_result(["2"], {})
        producer.blocked_seconds += 1
        self.assertEqual(channel.create_promise(start_ms + 9000), {"promiseMs": start_ms + 9000, "blockedMs": 1000})

    def test_only_a_delivery_confirms_the_wait_for_a_reply(self) -> None:
        for has_messages, expected_seconds in [(True, 2.9), (False, 0)]:
            producer = Producer()
            with mock.patch("time.monotonic", return_value=0) as get_time:
                producer.expect_reply(lambda: False)
                producer.start_poll()
                get_time.return_value = 3
                self.assertAlmostEqual(producer.measure_blocked_seconds(), 2.9)
                producer.end_poll(has_messages)
                get_time.return_value = 9
                producer.expect_reply(None)
                self.assertAlmostEqual(producer.measure_blocked_seconds(), expected_seconds)
