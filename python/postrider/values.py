"""Converts between Python values and Postrider's JSON, in which an object with one type key stands for another type."""

import base64
import json
import math
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime, timezone
from typing import Any, cast


@dataclass
class JsMap:
    """A JavaScript Map. Unlike those of a dict, its keys may be unhashable, and 1 differs from True."""

    entries: list[tuple[Any, Any]]


@dataclass
class JsSet:
    """A JavaScript Set, in insertion order."""

    elements: list[Any]


_DECODERS: dict[str, Callable[[Any], Any]] = {
    "$number": float,
    "$bigint": int,
    "$bytes": base64.b64decode,
    "$date": lambda text: datetime.fromisoformat(text.replace("Z", "+00:00")),
    "$set": lambda elements: JsSet(decode_value(elements)),
    "$map": lambda pairs: JsMap([(decode_value(key), decode_value(value)) for key, value in pairs]),
    "$object": lambda members: {key: decode_value(value) for key, value in members.items()},
}
_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False, check_circular=False)


def encode_value(value: Any) -> str:
    """Returns ASCII JSON. Raises TypeError for an unsupported type and RecursionError for a cycle."""
    try:
        text = _ENCODER.encode(value)
        if "$" not in text:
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
        return _DECODERS[key](content)
    return _DECODERS["$object"](members)


def _has_type_key(members: dict[str, Any]) -> bool:
    return len(members) == 1 and next(iter(members)) in _DECODERS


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
    return value
