"""Converts between Python values and Postrider's JSON, in which an object with one type key stands for another type."""

import base64
import json
import math
from collections.abc import Callable
from dataclasses import dataclass, fields, is_dataclass
from datetime import datetime, timezone
from decimal import Decimal
from enum import Enum
from typing import Any, cast


@dataclass
class JsMap:
    """A JavaScript Map. Unlike those of a dict, its keys may be unhashable, and 1 differs from True."""

    entries: list[tuple[Any, Any]]


@dataclass
class JsSet:
    """A JavaScript Set, in insertion order."""

    elements: list[Any]


@dataclass
class JsDate:
    """A JavaScript Date outside the years 1 to 9999, which `datetime` cannot hold."""

    iso_text: str


@dataclass
class JsValue:
    """A typed array, an Error, a graph or a reference in its JSON form, such as `JsValue("$Float64Array", [0.5])`."""

    type_key: str
    content: Any


_ELEMENT_TYPES = "Int8 Uint8 Uint8Clamped Int16 Uint16 Int32 Uint32 Float16 Float32 Float64 BigInt64 BigUint64".split()
_JS_VALUE_KEYS = {
    "$error",
    "$graph",
    "$unreadable",
    "$ArrayBuffer",
    "$DataView",
    *(f"${name}Array" for name in _ELEMENT_TYPES),
}


def _decode_date(text: str) -> datetime | JsDate:
    try:
        return datetime.fromisoformat(text.replace("Z", "+00:00"))
    except ValueError:
        return JsDate(text)


_DECODERS: dict[str, Callable[[Any], Any]] = {
    "$number": float,
    # Conversions between int and str are limited to 4,300 digits.
    "$bigint": lambda text: int(Decimal(text)),
    "$bytes": base64.b64decode,
    "$date": _decode_date,
    "$set": lambda elements: JsSet(decode_value(elements)),
    "$map": lambda pairs: JsMap([(decode_value(key), decode_value(value)) for key, value in pairs]),
    "$object": lambda members: {key: decode_value(value) for key, value in members.items()},
}


def _convert_to_builtin(value: Any) -> Any:
    """Converts the outermost level of a numpy value, Decimal, enum or dataclass."""
    if isinstance(value, Enum):
        return value.value
    if isinstance(value, Decimal):
        return int(value) if value.is_finite() and value == value.to_integral_value() else float(value)
    if is_dataclass(value) and not isinstance(value, (type, JsDate, JsMap, JsSet, JsValue)):
        return {field.name: getattr(value, field.name) for field in fields(value)}
    # For numpy's dates and durations, tolist drops the time zone or the unit.
    if getattr(getattr(value, "dtype", None), "kind", None) in tuple("biufSUO"):
        return cast(Any, value).tolist()
    raise TypeError(f"cannot encode a value of type {type(value).__name__}")


# A node's JSON parser refuses longer numbers.
_LONG_NUMBER = b"0" * 1000
_DIGITS_TO_ZERO = bytes.maketrans(b"123456789", b"0" * 9)
_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False, check_circular=False, default=_convert_to_builtin)


def _may_have_long_number(text: str) -> bool:
    return len(text) >= len(_LONG_NUMBER) and _LONG_NUMBER in text.encode().translate(_DIGITS_TO_ZERO)


def encode_value(value: Any) -> str:
    """Returns ASCII JSON. Raises TypeError for an unsupported type and RecursionError for a cycle."""
    try:
        text = _ENCODER.encode(value)
        if "$" not in text and not _may_have_long_number(text):
            return text
    except (TypeError, ValueError):
        pass  # The value needs type keys, which the slower conversion adds.
    return _ENCODER.encode(_add_type_keys(value))


def decode_value(value: Any) -> Any:
    """Replaces the type keys in parsed JSON."""
    if isinstance(value, list):
        return [decode_value(element) for element in cast(list[Any], value)]
    if not isinstance(value, dict):
        return value
    members = cast(dict[str, Any], value)
    if _has_type_key(members):
        [(key, content)] = members.items()
        return _DECODERS[key](content) if key in _DECODERS else JsValue(key, decode_value(content))
    return _DECODERS["$object"](members)


def _has_type_key(members: dict[str, Any]) -> bool:
    if len(members) != 1:
        return False
    [(key, content)] = members.items()
    return key in _DECODERS or key in _JS_VALUE_KEYS or (key == "$ref" and type(content) is int)


def _add_type_keys(value: Any) -> Any:
    if isinstance(value, dict):
        members = {key: _add_type_keys(member) for key, member in cast(dict[str, Any], value).items()}
        return {"$object": members} if _has_type_key(members) else members
    if isinstance(value, (list, tuple)):
        return [_add_type_keys(element) for element in cast(list[Any], value)]
    if isinstance(value, float) and not math.isfinite(value):
        return {"$number": json.dumps(value)}
    if isinstance(value, (bytes, bytearray)):
        return {"$bytes": base64.b64encode(value).decode()}
    if isinstance(value, datetime):
        return {"$date": value.astimezone(timezone.utc).isoformat(timespec="milliseconds")}
    if isinstance(value, (set, frozenset)):
        return {"$set": _add_type_keys(list(cast(set[Any], value)))}
    if isinstance(value, JsSet):
        return {"$set": _add_type_keys(value.elements)}
    if isinstance(value, JsMap):
        return {"$map": _add_type_keys(value.entries)}
    if isinstance(value, JsValue):
        return {value.type_key: _add_type_keys(value.content)}
    if isinstance(value, JsDate):
        return {"$date": value.iso_text}
    if isinstance(value, int) and value.bit_length() > 53:
        return {"$bigint": str(Decimal(value))}
    if value is None or isinstance(value, (str, int, float)):
        return value
    return _add_type_keys(_convert_to_builtin(value))
