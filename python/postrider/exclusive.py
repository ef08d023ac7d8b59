"""One of the readers that share the mailboxes of a selector."""

import json
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from .connection import ATTEMPT_TIMEOUT_MS, ConnectionPool, compute_retry_delay
from .errors import PostriderError, parse_error
from .subscription import Message
from .values import decode_value

_MAX_WAIT_MS = 5000
# Opening or deleting changes every mailbox of the selector.
_BULK_TIMEOUT_MS = 20_000
# The first attempt may reach a node that is cut off. Each failed one doubles it.
_FIRST_OPENING_TIMEOUT_MS = 4000
_MAX_ACKNOWLEDGEMENT_COUNT = 2000


@dataclass(slots=True)
class LeasedMessage(Message):
    """A message that can be acknowledged while `lease_id` is the lease of `mailbox`."""

    mailbox: str
    lease_id: int


def _decode_message(item: dict[str, Any]) -> LeasedMessage:
    fields = item["offset"], item["sender"], item["sequence"], item["acceptedAtMs"], decode_value(item["body"])
    return LeasedMessage(*fields, item["mailbox"], item["leaseId"])


@dataclass(slots=True)
class _Reader:
    """The state of a reader on one node."""

    node: ConnectionPool
    reader_id: str
    next_index: int = 0


class ExclusiveSubscription:
    """Each mailbox is leased to one reader at a time. Not thread-safe, and not for use after a fork."""

    def __init__(self, pool: ConnectionPool, selector: str | Sequence[str], name: str) -> None:
        self._pool = pool
        self._name = name
        self._opening = json.dumps({"selector": selector if isinstance(selector, str) else [*selector], "name": name})
        self._is_closed = False
        self._reader: _Reader | None = None
        self._opening_timeout_ms = _FIRST_OPENING_TIMEOUT_MS
        self._pool.run_with_retry(self._get_reader)

    def __enter__(self) -> "ExclusiveSubscription":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def poll(self, timeout_seconds: float = 1) -> list[LeasedMessage]:
        """Returns the next messages, in order for each mailbox, or an empty list after `timeout_seconds`."""
        if self._is_closed:
            raise PostriderError("CANCELLED", f"subscription {self._name!r} is closed")
        deadline = time.monotonic() + timeout_seconds
        while True:
            reader, page = self._pool.run_with_retry(lambda: self._fetch_page(deadline))
            messages = [_decode_message(item) for item in page["messages"]]
            if messages or time.monotonic() >= deadline:
                reader.next_index = page["nextIndex"]
                return messages

    def acknowledge(self, messages: Iterable[LeasedMessage]) -> None:
        """Moves the cursor of each mailbox past its last of `messages`. Raises LEASE_LOST if a lease has ended."""
        last_messages = {message.mailbox: message for message in sorted(messages, key=lambda message: message.offset)}
        items = [
            {"mailbox": message.mailbox, "name": self._name, "leaseId": message.lease_id, "offset": message.offset}
            for message in last_messages.values()
        ]
        refusals: list[PostriderError] = []
        for start in range(0, len(items), _MAX_ACKNOWLEDGEMENT_COUNT):
            batch = items[start : start + _MAX_ACKNOWLEDGEMENT_COUNT]
            self._pool.run_with_retry(lambda: self._acknowledge_batch(batch, refusals))
        if refusals:
            raise refusals[0]

    def close(self) -> None:
        """Passes the leases to the other readers. If the node does not answer, they expire instead."""
        self._is_closed = True
        reader, self._reader = self._reader, None
        if reader:
            with suppress(PostriderError):
                reader.node.call_once("DELETE", "/v1/readers", {"readerId": reader.reader_id})
            reader.node.close()

    def delete(self) -> None:
        """Closes this reader and removes the cursors. A reader that is still open creates them again."""
        query = {"timeoutMs": _BULK_TIMEOUT_MS}
        self._pool.run_with_retry(lambda: self._call_reader("DELETE", "/v1/readers/subscription", query))
        self.close()

    def _get_reader(self) -> _Reader:
        if self._reader is None:
            self._pool.adopt_primary()
            node = self._pool.create_pinned_copy(self._pool.get_node_url())
            try:
                result = node.call_once("POST", "/v1/readers", {"timeoutMs": self._opening_timeout_ms}, self._opening)
            except PostriderError as error:
                node.close()
                if error.retryable:
                    self._opening_timeout_ms = min(2 * self._opening_timeout_ms, _BULK_TIMEOUT_MS)
                    self._pool.switch_node()
                raise
            self._opening_timeout_ms = _FIRST_OPENING_TIMEOUT_MS
            self._reader = _Reader(node, result["readerId"])
        return self._reader

    def _fetch_page(self, deadline: float) -> tuple[_Reader, Any]:
        reader = self._get_reader()
        wait_ms = int(max(0, min(_MAX_WAIT_MS, 1000 * (deadline - time.monotonic()))))
        query = {"fromIndex": reader.next_index, "waitMs": wait_ms, "timeoutMs": wait_ms + ATTEMPT_TIMEOUT_MS}
        return reader, self._call_reader("GET", "/v1/readers/messages", query)

    def _call_reader(self, method: str, path: str, query: dict[str, Any]) -> Any:
        """Tries the reader's node twice, because a broken connection must not cost the leases."""
        reader = self._get_reader()
        for is_last_attempt in (False, True):
            try:
                return reader.node.call_once(method, path, query | {"readerId": reader.reader_id})
            except PostriderError as error:
                if not error.retryable and error.code != "SUBSCRIPTION_NOT_FOUND":
                    raise
                if is_last_attempt:
                    self._reader = None
                    reader.node.close()
                    if error.retryable and reader.node.get_node_url() == self._pool.get_node_url():
                        self._pool.switch_node()
                    error.retryable = True
                    raise
            time.sleep(compute_retry_delay(0))

    def _acknowledge_batch(self, batch: list[dict[str, Any]], refusals: list[PostriderError]) -> None:
        """Leaves the items that need another attempt in `batch`, and then raises."""
        results = self._pool.call_once("POST", "/v1/readers/acknowledgements", {}, json.dumps(batch))
        errors = [(item, parse_error(result["error"])) for item, result in zip(batch, results) if "error" in result]
        refusals += [error for _, error in errors if not error.retryable]
        batch[:] = [item for item, error in errors if error.retryable]
        for _, error in errors:
            if error.retryable:
                self._pool.switch_node()
                raise error
