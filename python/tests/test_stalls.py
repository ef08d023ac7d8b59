"""Tests of the attribution of waits to senders."""

import unittest
from concurrent.futures import ThreadPoolExecutor

from postrider.stalls import StallTimes


class StallTimesTest(unittest.TestCase):
    def test_wait_counts_for_the_senders_of_its_thread_only(self) -> None:
        blocked, same_thread, other_thread = StallTimes(), StallTimes(), StallTimes()
        blocked.record_send()
        same_thread.record_send()
        with ThreadPoolExecutor(1) as executor:
            executor.submit(other_thread.record_send).result()

        self.assertEqual(blocked.record_wait(10, 11, 13, None), 2)

        self.assertEqual([times.blocked_seconds for times in (blocked, same_thread, other_thread)], [2, 2, 0])
