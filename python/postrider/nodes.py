"""The URLs of a cluster's nodes, and the order in which a client tries them."""

import ipaddress
import queue
import random
import socket
import threading
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from urllib.parse import urlsplit

_DEFAULT_PORT = 7400
# Of this many successive attempts, one goes to another node than the preferred ones.
_ATTEMPT_CYCLE_LENGTH = 3
_HEDGE_DELAY_SECONDS = 0.3
_HEDGE_TIMEOUT_SECONDS = 3.0


@dataclass
class KnownNodes:
    """What all pools of a client share."""

    # The nodes of the client's site in its own order, or those that an earlier process has saved.
    preferred_urls: list[str] = field(default_factory=list[str])
    discovered_addresses: str = ""
    # Each pool returns to `primary_url` once per `primary_version`.
    primary_url: str = ""
    primary_version: int = 0
    has_failed_over: bool = False


class NodeRotation:
    """Alternates between the preferred nodes, the seeds and the discovered nodes: any group may be unreachable."""

    def __init__(self, seed_urls: Sequence[str], preferred_urls: Sequence[str] = ()) -> None:
        self.seed_urls = random.sample(seed_urls, len(seed_urls))
        self.url = [*preferred_urls, *self.seed_urls][0]
        self.known = KnownNodes(list(preferred_urls))
        self._primary_version = 0
        self._failure_count = 0
        self._preferred_index = 0
        self._seed_index = 0
        self._uses_seed = True
        self._has_responded = True

    def select_reachable(self) -> None:
        """Starts at the first node that accepts a connection, because saved addresses may be silent."""
        preferred_urls = self.known.preferred_urls
        reachable_urls = queue.SimpleQueue[str]()
        for url in dict.fromkeys([*preferred_urls[:2], self.seed_urls[0], *preferred_urls[2:4], *self.seed_urls[1:2]]):
            threading.Thread(target=_report_if_reachable, args=(url, reachable_urls), daemon=True).start()
            with suppress(queue.Empty):
                self.url = reachable_urls.get(timeout=_HEDGE_DELAY_SECONDS)
                return

    def record_response(self, discovered_addresses: str) -> None:
        """`discovered_addresses` is a comma-separated list, or empty."""
        self._has_responded = True
        self._preferred_index = 0
        # A client that reaches only its seeds, as through a forwarded port, must not try the preferred nodes first.
        self._failure_count = 0 if self.url in self.known.preferred_urls else _ATTEMPT_CYCLE_LENGTH - 1
        self.known.discovered_addresses = discovered_addresses or self.known.discovered_addresses

    def adopt_primary(self) -> bool:
        """Returns whether the URL has changed."""
        previous_url = self.url
        if self._primary_version != self.known.primary_version:
            self._primary_version = self.known.primary_version
            self.url = self.known.primary_url
        return self.url != previous_url

    def select_next(self) -> None:
        self.known.has_failed_over = True
        self._failure_count += 1
        preferred_urls = self.known.preferred_urls
        if self._failure_count % _ATTEMPT_CYCLE_LENGTH != 0:
            for _ in preferred_urls:
                url = preferred_urls[self._preferred_index % len(preferred_urls)]
                self._preferred_index += 1
                if url != self.url:
                    self.url = url
                    return
        urls = {format_url(address) for address in self.known.discovered_addresses.split(",") if address} - {self.url}
        if not self._has_responded:
            self._uses_seed = not self._uses_seed
        self._has_responded = False
        if (self._uses_seed and self.seed_urls != [self.url]) or urls.issubset(self.seed_urls):
            self._seed_index += 1
            self.url = self.seed_urls[self._seed_index % len(self.seed_urls)]
        else:
            self.url = random.choice(list(urls))


def _report_if_reachable(url: str, reachable_urls: queue.SimpleQueue[str]) -> None:
    parts = urlsplit(url)
    with suppress(OSError), socket.create_connection((parts.hostname, parts.port or 0), _HEDGE_TIMEOUT_SECONDS):
        reachable_urls.put(url)


def format_url(address: str) -> str:
    authority = f"//[{address}]" if address.count(":") > 1 and not address.startswith("[") else f"//{address}"
    scheme = "http" if is_loopback(authority) else "https"
    return f"{scheme}:{authority}" if urlsplit(authority).port else f"{scheme}:{authority}:{_DEFAULT_PORT}"


def is_loopback(url: str) -> bool:
    host = urlsplit(url).hostname or ""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
