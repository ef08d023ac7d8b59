"""HTTP calls that fail over between the nodes of a cluster."""

import http.client
import json
import random
import ssl
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any
from urllib.parse import urlencode, urlsplit

from .errors import PostriderError, parse_error

ATTEMPT_TIMEOUT_MS = 2000
# How long a node may stay silent after a request's own timeout before the next node is tried.
_SILENCE_SECONDS = 3.0
# Applies once a node has answered in half this time. After a false alarm, the retry gets the longer time again.
_FAST_NODE_SILENCE_SECONDS = 0.5


def compute_retry_delay(failure_count: int) -> float:
    """Returns seconds, with exponential backoff and jitter."""
    return min(1.0, 0.01 * 2 ** min(failure_count, 10)) * random.uniform(0.5, 1.0)


class ConnectionPool:
    """Keep-alive connections to one node at a time. Thread-safe."""

    def __init__(self, urls: Sequence[str], token: str, certificate: str | None, timeout_seconds: float) -> None:
        self.timeout_seconds = timeout_seconds
        self._urls = random.sample(urls, len(urls))
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._tls_context = ssl.create_default_context(cadata=certificate)
        self._lock = threading.Lock()
        self._url_index = 0
        self._fast_url_index = -1
        self._idle_connections: list[http.client.HTTPConnection] = []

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
        url_index, connection = self._acquire_connection()
        silence_seconds = _FAST_NODE_SILENCE_SECONDS if url_index == self._fast_url_index else _SILENCE_SECONDS
        start_time = time.monotonic()
        try:
            if connection.sock is None:
                connection.connect()
            assert connection.sock is not None
            connection.sock.settimeout(query["timeoutMs"] / 1000 + silence_seconds)
            connection.request(method, f"{path}?{urlencode(query)}", body, self._headers)
            on_sent()
            response = connection.getresponse()
            result = json.loads(response.read())
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as cause:
            self._release_connection(url_index, connection, failed=True)
            message = f"{connection.host}:{connection.port}: {cause!r}"
            if isinstance(cause, ssl.SSLCertVerificationError):
                raise PostriderError("UNAUTHORIZED", message) from cause
            raise PostriderError("UNAVAILABLE", message, retryable=True, outcome="unknown") from cause
        if time.monotonic() - start_time < _FAST_NODE_SILENCE_SECONDS / 2:
            self._fast_url_index = url_index
        error = None if response.status == 200 else parse_error(result)
        self._release_connection(url_index, connection, failed=error is not None and error.retryable)
        if error:
            raise error
        return result

    def call_with_retry(self, method: str, path: str, query: Mapping[str, Any]) -> Any:
        """Repeats the call after retryable errors for up to `timeout_seconds`."""
        deadline = time.monotonic() + self.timeout_seconds
        failure_count = 0
        in_doubt = False
        while True:
            try:
                return self.call_once(method, path, query)
            except PostriderError as error:
                in_doubt = in_doubt or error.outcome == "unknown"
                if not error.retryable or time.monotonic() > deadline:
                    error.outcome = "unknown" if in_doubt else error.outcome
                    raise
            time.sleep(compute_retry_delay(failure_count))
            failure_count += 1

    def get_node_url(self) -> str:
        return self._urls[self._url_index % len(self._urls)]

    def switch_node(self) -> None:
        """Closes the idle connections, and sends later calls to the next node."""
        with self._lock:
            self._url_index += 1
            while self._idle_connections:
                self._idle_connections.pop().close()

    def _acquire_connection(self) -> tuple[int, http.client.HTTPConnection]:
        with self._lock:
            if self._idle_connections:
                return self._url_index, self._idle_connections.pop()
            url = urlsplit(self.get_node_url())
            if url.scheme == "http":
                return self._url_index, http.client.HTTPConnection(url.netloc, timeout=_SILENCE_SECONDS)
            connection = http.client.HTTPSConnection(url.netloc, timeout=_SILENCE_SECONDS, context=self._tls_context)
            return self._url_index, connection

    def _release_connection(self, url_index: int, connection: http.client.HTTPConnection, failed: bool) -> None:
        with self._lock:
            is_current = url_index == self._url_index
            if is_current and not failed:
                self._idle_connections.append(connection)
                return
        connection.close()
        if is_current:
            self.switch_node()
