"""A durable cursor on a mailbox."""

import os
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from .clock import MIN_BLOCK_SECONDS, Producer, get_producer
from .connection import ATTEMPT_TIMEOUT_MS, ConnectionPool
from .errors import PostriderError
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


def decode_message(item: dict[str, Any]) -> Message:
    return Message(item["offset"], item["sender"], item["sequence"], item["acceptedAtMs"], decode_value(item["body"]))


class _Prefetch:
    """Fetches one page in the background. After any failure, the caller fetches it again."""

    def __init__(self, pool: ConnectionPool, key: dict[str, Any], from_offset: int) -> None:
        self._from_offset = from_offset
        self._process_id = os.getpid()
        self._page: Any = None
        self._finished = threading.Event()
        threading.Thread(target=self._fetch_page, args=(pool, key), name="postrider-prefetch", daemon=True).start()

    def wait_for_page(self, from_offset: int) -> Any:
        """Returns None unless this process has fetched messages from `from_offset`."""
        if (from_offset, os.getpid()) != (self._from_offset, self._process_id):
            return None
        self._finished.wait()
        return self._page if self._page and self._page["messages"] else None

    def _fetch_page(self, pool: ConnectionPool, key: dict[str, Any]) -> None:
        try:
            with suppress(PostriderError):
                self._page = pool.call_once("GET", _MESSAGES_PATH, key | {"fromOffset": self._from_offset})
        finally:
            self._finished.set()


class Subscription:
    """Reads a mailbox in order. Not thread-safe."""

    def __init__(self, pool: ConnectionPool, mailbox: str, name: str) -> None:
        self._pool = pool
        result = pool.change_subscription("POST", {"mailbox": mailbox, "name": name})
        self._key = {"mailbox": mailbox, "name": name, "mailboxId": result["mailboxId"], "location": result["location"]}
        self._next_offset: int = result["nextOffset"]
        self._prefetch: _Prefetch | None = None

    def poll(self, timeout_seconds: float = 1) -> list[Message]:
        """Returns the messages after those already returned, or an empty list after `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        producer = get_producer()
        while True:
            messages: list[Message] = []
            try:
                producer.start_poll()
                messages, next_offset = self._read_replies(producer, deadline)
            finally:
                producer.end_poll(bool(messages))
            if messages or time.monotonic() >= deadline:
                # A KeyboardInterrupt in any step between these two would skip the messages.
                self._next_offset = next_offset
                return messages
            self._next_offset = next_offset

    def acknowledge(self, offset: int) -> None:
        """Releases the messages up to and including `offset`. A later instance resumes after them."""
        self._pool.call_with_retry("POST", "/v1/subscriptions/acknowledgements", self._key | {"offset": offset})

    def delete(self) -> None:
        """Deletes the subscription, so that the mailbox no longer retains messages for it."""
        self._pool.change_subscription("DELETE", self._key)

    def _read_replies(self, producer: Producer, deadline: float) -> tuple[list[Message], int]:
        """The thread may be blocked until its last message is handled and a later read is empty."""
        is_handled = producer.is_handled is not None and producer.awaits_reply() and producer.is_handled()
        max_wait_ms = 0 if is_handled else 1000 * MIN_BLOCK_SECONDS if producer.is_handled else _MAX_WAIT_MS
        wait_ms = int(max(0, min(max_wait_ms, 1000 * (deadline - time.monotonic()))))
        messages, next_offset = self._read_messages(wait_ms)
        if is_handled and not messages:
            producer.expect_reply(None)
        return messages, next_offset

    def _read_messages(self, wait_ms: int) -> tuple[list[Message], int]:
        """Returns the next messages and the offset after them."""
        page = self._fetch_page(wait_ms)
        messages = [decode_message(item) for item in page["messages"]]
        return messages, page["nextOffset"]

    def _fetch_page(self, wait_ms: int) -> Any:
        prefetch, self._prefetch = self._prefetch, None
        page = prefetch.wait_for_page(self._next_offset) if prefetch else None
        if page is None:
            query = {"fromOffset": self._next_offset, "waitMs": wait_ms, "timeoutMs": wait_ms + ATTEMPT_TIMEOUT_MS}
            page = self._pool.call_with_retry("GET", _MESSAGES_PATH, self._key | query)
        self._key["location"] = page.get("location", self._key["location"])
        if len(page["messages"]) >= _MIN_PREFETCH_MESSAGE_COUNT:
            # The node converts the next page while the caller processes this one.
            with suppress(RuntimeError):  # Some interpreters start no thread after the main thread has returned.
                self._prefetch = _Prefetch(self._pool, self._key, page["nextOffset"])
        return page
