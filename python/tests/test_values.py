"""Tests that need no cluster."""

import json
import math
import tempfile
import unittest
from dataclasses import make_dataclass
from datetime import datetime, timezone
from decimal import Decimal
from enum import Enum
from importlib import import_module
from importlib.util import find_spec
from typing import Any

from postrider import Client, JsDate, JsMap, JsSet, JsValue, connect
from postrider.nodes import NodeRotation
from postrider.values import decode_value, encode_value

SAMPLE_VALUES: list[Any] = [
    None,
    {"text": "é😀$", "numbers": [1, -2.5, 2**70, math.inf], "flag": True},
    b"\x00\xff",
    datetime(2027, 1, 2, 3, 4, 5, 6000, timezone.utc),
    JsMap([(1, JsSet([b"a", [2]])), (True, None)]),
    JsSet([{"celsius": 90}, {"celsius": 90}]),
    JsMap([([1], "a"), ([1], "b")]),
    JsValue("$Float64Array", [0.5, math.inf]),
    [{"$error": "text"}, {"$ref": 0}, {"$ref": "#/a"}],
    JsDate("+57000-01-01T00:00:00Z"),
    -(10**5000),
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

    def test_dataclasses_enums_and_decimals_are_converted(self) -> None:
        reading = make_dataclass("Reading", ["phase", "volts", "trace"])
        phase = list(Enum("Phase", {"HEATING": "heating"}))[0]
        for trace, expected in [(1, "1"), (b"a", '{"$bytes":"YQ=="}')]:
            actual = encode_value(reading(phase, Decimal("3.70"), trace))
            self.assertEqual(actual, '{"phase":"heating","volts":3.7,"trace":' + expected + "}")

    @unittest.skipUnless(find_spec("numpy"), "numpy is not installed")
    def test_numpy_values_are_converted(self) -> None:
        numpy = import_module("numpy")
        values = [numpy.float32(1.5), numpy.int64(2), numpy.bool_(True), numpy.array([[1, 2]])]
        self.assertEqual(encode_value(values), "[1.5,2,true,[[1,2]]]")
        self.assertEqual(encode_value(numpy.array([math.nan], "float32")), '[{"$number":"NaN"}]')
        self.assertRaisesRegex(TypeError, "datetime64", encode_value, numpy.datetime64("2027-01-01"))

    def test_invalid_cluster_file_is_named(self) -> None:
        for content, expected in [("{", "line 1"), ('{"formatVersion": "1"}', 'is "1"'), ("{}", "is missing")]:
            with tempfile.NamedTemporaryFile("w") as file:
                print(content, end="", file=file, flush=True)
                self.assertRaisesRegex(ValueError, f"{file.name} is invalid.*{expected}", connect, file.name)

    def test_only_seed_is_not_retried_before_a_discovered_node(self) -> None:
        nodes = NodeRotation(["http://127.0.0.1:1"])
        nodes.record_response("127.0.0.1:1,127.0.0.1:2")
        nodes.select_next()
        self.assertEqual(nodes.url, "http://127.0.0.1:2")

    def test_token_is_never_sent_unencrypted_off_loopback(self) -> None:
        self.assertRaisesRegex(ValueError, "https://", Client, ["http://node.invalid:7400"], "token")
