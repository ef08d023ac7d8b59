"""A durable cursor on a mailbox."""

import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from .connection import ATTEMPT_TIMEOUT_MS, ConnectionPool
from .values import decode_value

_MAX_WAIT_MS = 5000
# Prefetching pages of few, large messages measured slower.
_MIN_PREFETCH_MESSAGE_COUNT = 100
_MESSAGES_PATH = "/v1/subscriptions/messages"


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
        self._executor = ThreadPoolExecutor(1, "postrider-prefetch")
        self._next_page: Future[Any] | None = None

    def poll(self, timeout_seconds: float = 1) -> list[Message]:
        """Returns the messages after those already returned, or an empty list after `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            wait_ms = int(max(0, min(_MAX_WAIT_MS, 1000 * (deadline - time.monotonic()))))
            result = self._fetch_page(wait_ms)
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

    def _fetch_page(self, wait_ms: int) -> Any:
        prefetch, self._next_page = self._next_page, None
        if prefetch and prefetch.exception() is None and prefetch.result()["messages"]:
            page = prefetch.result()
        else:
            query = {"fromOffset": self._next_offset, "waitMs": wait_ms, "timeoutMs": wait_ms + ATTEMPT_TIMEOUT_MS}
            page = self._pool.call_with_retry("GET", _MESSAGES_PATH, self._key | query)
        if len(page["messages"]) >= _MIN_PREFETCH_MESSAGE_COUNT:
            # The node converts the next page while the caller processes this one.
            next_query = self._key | {"fromOffset": page["nextOffset"]}
            self._next_page = self._executor.submit(self._pool.call_once, "GET", _MESSAGES_PATH, next_query)
        return page
