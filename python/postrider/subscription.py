"""A durable cursor on a mailbox."""

import time
from dataclasses import dataclass
from typing import Any

from .connection import ATTEMPT_TIMEOUT_MS, ConnectionPool
from .values import decode_value

_MAX_WAIT_MS = 5000


@dataclass(slots=True)
class Message:
    """An accepted message. `sequence` counts per sender, and `offset` increases per mailbox."""

    offset: int
    sender: str
    sequence: int
    accepted_at_ms: int
    body: Any


class Subscription:
    """Reads a mailbox in order. Not thread-safe."""

    def __init__(self, pool: ConnectionPool, mailbox: str, name: str) -> None:
        self._pool = pool
        result = pool.call_with_retry("POST", "/v1/subscriptions", {"mailbox": mailbox, "name": name})
        self._key = {"mailbox": mailbox, "name": name, "mailboxId": result["mailboxId"]}
        self._next_offset: int = result["nextOffset"]

    def poll(self, timeout_seconds: float = 1) -> list[Message]:
        """Returns the messages after those already returned, or an empty list after `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            wait_ms = int(max(0, min(_MAX_WAIT_MS, 1000 * (deadline - time.monotonic()))))
            query = {"fromOffset": self._next_offset, "waitMs": wait_ms, "timeoutMs": wait_ms + ATTEMPT_TIMEOUT_MS}
            result = self._pool.call_with_retry("GET", "/v1/subscriptions/messages", self._key | query)
            messages = [
                Message(
                    item["offset"], item["sender"], item["sequence"], item["acceptedAtMs"], decode_value(item["body"])
                )
                for item in result["messages"]
            ]
            self._next_offset = result["nextOffset"]
            if messages or time.monotonic() >= deadline:
                return messages

    def acknowledge(self, offset: int) -> None:
        """Releases the messages up to and including `offset`. A later instance resumes after them."""
        self._pool.call_with_retry("POST", "/v1/subscriptions/acknowledgements", self._key | {"offset": offset})

    def delete(self) -> None:
        """Deletes the subscription, so that the mailbox no longer retains messages for it."""
        self._pool.call_with_retry("DELETE", "/v1/subscriptions", self._key)
