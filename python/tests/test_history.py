"""Reads of history. PythonClientTest starts the cluster and creates the mailbox."""

import os
import unittest

import postrider

MAILBOX = "python/history"


class HistoryTest(unittest.TestCase):
    def test_pages_join_in_both_directions_and_need_the_operator(self) -> None:
        device = postrider.connect()
        self.addCleanup(device.close)
        with device.open_sender("probe") as sender:
            for index in range(3000):
                sender.send(MAILBOX, [index, bytes(1000)])
        with self.assertRaises(postrider.PostriderError) as raised:
            device.read_messages(MAILBOX)
        self.assertEqual(raised.exception.code, "UNAUTHORIZED")

        operator = postrider.Client([device.get_node_url()], os.environ["OPERATOR_TOKEN"])
        self.addCleanup(operator.close)
        history = operator.read_messages(MAILBOX)
        self.assertEqual(
            [message.body for message in history.messages], [[index, bytes(1000)] for index in range(3000)]
        )
        self.assertEqual((history.gaps, history.has_more), ([], False))
        last = operator.read_messages(MAILBOX, limit=2500)
        self.assertEqual((last.messages, last.has_more), (history.messages[500:], True))
        first = operator.read_messages(MAILBOX, from_offset=history.messages[10].offset, limit=2500)
        self.assertEqual(first.messages, history.messages[10:2510])
