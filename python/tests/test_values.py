"""Tests that need no cluster."""

import json
import math
import unittest
from datetime import datetime, timezone
from typing import Any

from postrider import Client, JsMap, JsSet
from postrider.values import decode_value, encode_value

SAMPLE_VALUES: list[Any] = [
    None,
    {"text": "é😀$", "numbers": [1, -2.5, 2**70, math.inf], "flag": True},
    b"\x00\xff",
    datetime(2027, 1, 2, 3, 4, 5, 6000, timezone.utc),
    JsMap([(1, JsSet([b"a", [2]])), (True, None)]),
    {"$bytes": "plain text"},
    {"$object": {"$date": b"a"}},
]


class ValuesTest(unittest.TestCase):
    def test_values_survive_a_round_trip(self) -> None:
        self.assertEqual([decode_value(json.loads(encode_value(value))) for value in SAMPLE_VALUES], SAMPLE_VALUES)

    def test_nan_is_valid_json(self) -> None:
        self.assertEqual(encode_value([math.nan]), '[{"$number":"NaN"}]')

    def test_unsupported_type_is_refused(self) -> None:
        self.assertRaises(TypeError, encode_value, object())

    def test_token_is_never_sent_unencrypted_off_loopback(self) -> None:
        self.assertRaisesRegex(ValueError, "https://", Client, ["http://node.invalid:7400"], "token")
