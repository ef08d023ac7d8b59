"""Reads of the history of a mailbox with retention."""

from collections import deque
from dataclasses import dataclass
from typing import Any

from .connection import ConnectionPool
from .subscription import Message, decode_message

# The node waits 6 s for an unreachable shard before it reports the gap.
_PAGE_TIMEOUT_MS = 20_000


@dataclass(slots=True)
class Gap:
    """Offsets that may have further matches. `reason` is "notRetained", "unreachable", "lost" or "pending"."""

    from_offset: int
    before_offset: int
    reason: str


@dataclass(slots=True)
class History:
    """Messages, oldest first. `has_more` says that the limit has left a part of the range unexamined."""

    messages: list[Message]
    gaps: list[Gap]
    has_more: bool


def read_history(pool: ConnectionPool, mailbox: str, conditions: dict[str, int | None]) -> History:
    """Follows the pages of one query."""
    query: dict[str, Any] | None = {name: value for name, value in conditions.items() if value is not None}
    limit = conditions["limit"]
    is_backward = conditions["fromOffset"] is None and conditions["fromMs"] is None
    messages: deque[Message] = deque()
    gaps: list[Gap] = []
    while query is not None:
        page = pool.call_with_retry("GET", "/v1/history", query | {"mailbox": mailbox, "timeoutMs": _PAGE_TIMEOUT_MS})
        decoded = [decode_message(item) for item in page["messages"]]
        if is_backward:
            messages.extendleft(reversed(decoded))
        else:
            messages.extend(decoded)
        gaps += [Gap(gap["fromOffset"], gap["beforeOffset"], gap["reason"]) for gap in page["gaps"]]
        query = page["next"]
        if query is not None and limit is not None:
            if len(messages) == limit:
                break
            query["limit"] = limit - len(messages)
    return History(list(messages), sorted(gaps, key=lambda gap: gap.from_offset), query is not None)
