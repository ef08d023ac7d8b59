"""Tells the owners of mailboxes up to which time a sender's messages are saved, so that their timers can expire."""

import threading
from collections.abc import Callable
from contextlib import suppress
from json import dumps
from typing import Any

from .connection import ConnectionPool, compute_retry_delay
from .errors import PostriderError

# A poll is held for 1 s, and the cluster gives up on a sender after 6 s without one. Several nodes must fit in between.
_POLL_TIMEOUT_MS = 1250
_SILENCE_SECONDS = 0.75
_MAX_RETRY_SECONDS = 0.25


class PromiseReporter:
    """Polls for queries on a connection of its own, which no stalled send can block."""

    def __init__(self, pool: ConnectionPool, create_promises: Callable[[list[str]], dict[str, Any]]) -> None:
        self.client_id = ""
        self._pool = pool.create_copy(_SILENCE_SECONDS)
        self._query: dict[str, Any] = {}
        self._create_promises = create_promises
        self._started = threading.Event()
        self._closed = threading.Event()
        # The first channel may open during the flush at exit, when some interpreters start no thread.
        threading.Thread(target=self._answer_queries, name="postrider-reporter", daemon=True).start()

    def start_polling(self, pool: ConnectionPool, client_id: str) -> None:
        """Starts at the node of `pool`."""
        self._pool = pool.create_copy(_SILENCE_SECONDS)
        self._query = {"clientId": client_id, "timeoutMs": _POLL_TIMEOUT_MS}
        self.client_id = client_id
        self._started.set()

    def close(self) -> None:
        """If the request fails, timers wait until the sender has timed out."""
        if not self._closed.is_set():
            self._closed.set()
            self._started.set()
            if self.client_id:
                with suppress(PostriderError):
                    self._pool.call_once("DELETE", "/v1/clients", self._query)
            self._pool.close()

    def _answer_queries(self) -> None:
        self._started.wait()
        answers: list[dict[str, Any]] = []
        failure_count = 0
        while not self._closed.is_set():
            try:
                result = self._pool.call_once("POST", "/v1/clients/promises", self._query, dumps({"answers": answers}))
            except PostriderError as error:
                if not error.retryable:
                    break
                failure_count += 1
                self._closed.wait(min(_MAX_RETRY_SECONDS, compute_retry_delay(failure_count)))
            else:
                failure_count = 0
                answers = [
                    {"id": query["id"]} | self._create_promises(query["channelIds"]) for query in result["queries"]
                ]
        self._pool.close()
