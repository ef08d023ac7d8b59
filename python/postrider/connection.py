"""HTTP calls that fail over between the nodes of a cluster."""

import copy
import http.client
import json
import os
import random
import ssl
import threading
import time
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from typing import Any, TypeVar
from urllib.parse import urlencode, urlsplit

from .errors import PostriderError, parse_error
from .nodes import NodeRotation

ATTEMPT_TIMEOUT_MS = 2000
# How long a node may stay silent after a request's own timeout before the next node is tried.
_SILENCE_SECONDS = 3.0
# Applies once a node has answered in half this time. After a false alarm, the retry gets the longer time again.
_FAST_NODE_SILENCE_SECONDS = 0.5
_MIN_CHUNK_BYTES = 256 << 10
_INITIAL_UPLOAD_RATE = 4e6
# The duration of a smaller request says little about the link.
_MIN_SAMPLE_BYTES = 16 << 10

_Result = TypeVar("_Result")


def compute_retry_delay(failure_count: int) -> float:
    """Returns seconds, with exponential backoff and jitter."""
    return min(1.0, 0.01 * 2 ** min(failure_count, 10)) * random.uniform(0.5, 1.0)


class ConnectionPool:
    """Keep-alive connections to one node at a time. Thread-safe."""

    def __init__(
        self, nodes: NodeRotation, token: str, certificate: str | None, timeout_seconds: float, discover_nodes: bool
    ) -> None:
        self.timeout_seconds = timeout_seconds
        self.known_nodes = nodes.known
        self.on_mailbox_used: Callable[[str], None] = lambda _: None
        self._nodes = nodes
        self._discovers_nodes = discover_nodes
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._tls_context = ssl.create_default_context(cadata=certificate)
        self._locks_by_process: dict[int, threading.Lock] = {}
        self._process_id = os.getpid()
        self._abandoned_request_ids: dict[tuple[int, str, str], dict[str, Any]] = {}
        self._url_index = 0
        self._fast_url_index = -1
        self._upload_rate = 0.0
        self._untrusted_urls: set[str] = set()
        self._failed_urls: set[str] = set()
        self._idle_connections: list[http.client.HTTPConnection] = []
        self._response_time = 0.0
        self._silence_seconds = _SILENCE_SECONDS

    def create_copy(self, silence_seconds: float = _SILENCE_SECONDS) -> "ConnectionPool":
        """Returns a pool that starts at the same node, and changes nodes independently."""
        pool = copy.copy(self)
        pool._nodes = copy.copy(self._nodes)
        pool._idle_connections = []
        pool._silence_seconds = silence_seconds
        return pool

    def create_pinned_copy(self, url: str) -> "ConnectionPool":
        """Returns a pool that calls only `url`, and whose failures do not concern this one."""
        pool = self.create_copy()
        pool._nodes = NodeRotation([url])
        pool._fast_url_index = -1
        return pool

    def call_once(
        self,
        method: str,
        path: str,
        query: Mapping[str, Any],
        body: str | None = None,
        on_sent: Callable[[], None] = lambda: None,
    ) -> Any:
        """Returns the parsed response, or raises PostriderError. `on_sent` runs once the request is written."""
        query = {"timeoutMs": ATTEMPT_TIMEOUT_MS, **query}
        content = (body or "").encode()
        url_index, url, connection = self._acquire_connection()
        silence_seconds = _FAST_NODE_SILENCE_SECONDS if url_index == self._fast_url_index else self._silence_seconds
        # Socket buffers and routers may still hold the whole request when the last write returns.
        upload_seconds = 2 * len(content) / (self._upload_rate or _INITIAL_UPLOAD_RATE)
        start_time = time.monotonic()
        try:
            if connection.sock is None:
                connection.connect()
            assert connection.sock is not None
            connection.sock.settimeout(query["timeoutMs"] / 1000 + silence_seconds + upload_seconds)
            # The timeout applies to each write as a whole, so only small writes make it a timeout on progress.
            # A fast link gets one write, because each has to take the interpreter lock again.
            chunk_bytes = max(_MIN_CHUNK_BYTES, int(self._upload_rate))
            chunks = (content[index : index + chunk_bytes] for index in range(0, len(content), chunk_bytes))
            headers = self._headers | {"Content-Length": str(len(content))}
            connection.request(method, f"{path}?{urlencode(query)}", chunks, headers)
            on_sent()
            response = connection.getresponse()
            result = json.loads(response.read())
            error = None if response.status == 200 else parse_error(result["error"])
        except (OSError, http.client.HTTPException, ValueError, LookupError, TypeError) as cause:
            if isinstance(cause, TimeoutError):
                self._record_upload(len(content), start_time)
            self._release_connection(url_index, connection, failed=True)
            self._failed_urls.add(url)
            raise self._convert_exception(url, cause) from cause
        if error and response.status == 401 and "is revoked" not in error.message:
            # The address may now belong to another cluster. The token is at fault only if no seed has accepted it.
            self._release_connection(url_index, connection, failed=True)
            self._failed_urls.add(url)
            is_final = not self._response_time and self._failed_urls.issuperset(self._nodes.seed_urls)
            raise PostriderError(error.code, f"{url}: {error.message}", retryable=not is_final)
        self._record_upload(len(content), start_time)
        self._response_time = time.monotonic()
        if error is None:
            self._nodes.record_response(response.getheader("Postrider-Nodes", "") if self._discovers_nodes else "")
        if time.monotonic() - start_time < _FAST_NODE_SILENCE_SECONDS / 2:
            self._fast_url_index = url_index
        self._release_connection(url_index, connection, failed=error is not None and error.retryable)
        if error:
            raise error
        return result

    def change_subscription(self, method: str, query: Mapping[str, Any]) -> Any:
        """Opens or deletes once. After a failed call, the next one continues its session and so supersedes it."""
        key = (os.getpid(), query["mailbox"], query["name"])
        request_id = self._abandoned_request_ids.pop(key, {"sessionId": os.urandom(16).hex(), "requestSequence": 0})
        request_id["requestSequence"] += 1
        try:
            return self.call_with_retry(method, "/v1/subscriptions", query, request_id)
        except BaseException as error:
            if not isinstance(error, PostriderError) or error.outcome == "unknown":
                self._abandoned_request_ids[key] = request_id
            raise

    def call_with_retry(
        self, method: str, path: str, query: Mapping[str, Any], request_id: dict[str, Any] | None = None
    ) -> Any:
        def attempt_call() -> Any:
            try:
                return self.call_once(method, path, {**query, **(request_id or {})})
            except PostriderError as error:
                if request_id and error.outcome == "notApplied":
                    request_id["requestSequence"] += 1  # The mailbox would repeat its refusal.
                raise

        return self.run_with_retry(attempt_call)

    def run_with_retry(self, attempt: Callable[[], _Result]) -> _Result:
        """Repeats `attempt` after retryable errors for up to `timeout_seconds`."""
        deadline = time.monotonic() + self.timeout_seconds
        failure_count = 0
        in_doubt = False
        while True:
            try:
                return attempt()
            except PostriderError as error:
                in_doubt = in_doubt or error.outcome == "unknown"
                if not error.retryable or time.monotonic() > deadline:
                    error.outcome = "unknown" if in_doubt else error.outcome
                    raise
            time.sleep(compute_retry_delay(failure_count))
            failure_count += 1

    def get_node_url(self) -> str:
        return self._nodes.url

    def get_upload_rate(self) -> float:
        """Returns the bytes per second of the last large request, or 0."""
        return self._upload_rate

    def close(self) -> None:
        with self._lock_connections():
            self._url_index += 1
            self._close_idle_connections()

    def switch_node(self) -> None:
        """Closes the idle connections, and sends later calls to the next node."""
        with self._lock_connections():
            self._url_index += 1
            self._nodes.select_next()
            self._close_idle_connections()

    def adopt_primary(self) -> None:
        """Changes to the node that the discovery has selected since the last call, if any."""
        with self._lock_connections():
            if self._nodes.adopt_primary():
                self._url_index += 1
                self._close_idle_connections()

    def _lock_connections(self) -> AbstractContextManager[bool]:
        """A forked process shares the sockets of its parent, and inherits locks that no thread will release."""
        process_id = os.getpid()
        lock = self._locks_by_process.setdefault(process_id, threading.Lock())
        with lock:
            if process_id != self._process_id:
                self._close_idle_connections()
                self._process_id = process_id
        return lock  # A context manager written in Python could be interrupted before it releases the lock.

    def _close_idle_connections(self) -> None:
        while self._idle_connections:
            self._idle_connections.pop().close()

    def _record_upload(self, byte_count: int, start_time: float) -> None:
        if byte_count >= _MIN_SAMPLE_BYTES:
            elapsed_seconds = min(time.monotonic() - start_time, self.timeout_seconds / 4)
            self._upload_rate = byte_count / max(elapsed_seconds, 0.001)

    def _convert_exception(self, url: str, cause: Exception) -> PostriderError:
        message = f"{url}: {cause!r}"
        if not isinstance(cause, ssl.SSLCertVerificationError):
            return PostriderError("UNAVAILABLE", message, retryable=True, outcome="unknown")
        # The cluster file is at fault only if no node has ever been trusted.
        self._untrusted_urls.add(url)
        is_final = not self._response_time and self._untrusted_urls.issuperset(self._nodes.seed_urls)
        return PostriderError("UNAUTHORIZED", message, retryable=not is_final)

    def _acquire_connection(self) -> tuple[int, str, http.client.HTTPConnection]:
        self.adopt_primary()
        with self._lock_connections():
            url = urlsplit(self._nodes.url)
            if self._idle_connections:
                connection = self._idle_connections.pop()
            elif url.scheme == "http":
                connection = http.client.HTTPConnection(url.netloc, timeout=self._silence_seconds)
            else:
                connection = http.client.HTTPSConnection(
                    url.netloc, timeout=self._silence_seconds, context=self._tls_context
                )
            return self._url_index, self._nodes.url, connection

    def _release_connection(self, url_index: int, connection: http.client.HTTPConnection, failed: bool) -> None:
        with self._lock_connections():
            is_current = url_index == self._url_index
            if is_current and not failed:
                self._idle_connections.append(connection)
                return
        connection.close()
        if is_current:
            self.switch_node()
