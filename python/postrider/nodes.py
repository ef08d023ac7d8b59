"""The URLs of a cluster's nodes, and the order in which a client tries them."""

import ipaddress
import random
from collections.abc import Sequence
from urllib.parse import urlsplit

_DEFAULT_PORT = 7400


class NodeRotation:
    """Alternates between the seeds and the discovered nodes, because either group may be unreachable as a whole."""

    def __init__(self, seed_urls: Sequence[str]) -> None:
        self.seed_urls = random.sample(seed_urls, len(seed_urls))
        self.url = self.seed_urls[0]
        self._discovered_addresses = [""]  # Copies share the list.
        self._seed_index = 0
        self._uses_seed = True
        self._has_responded = True

    def record_response(self, discovered_addresses: str) -> None:
        """`discovered_addresses` is a comma-separated list, or empty."""
        self._has_responded = True
        self._discovered_addresses[0] = discovered_addresses or self._discovered_addresses[0]

    def select_next(self) -> None:
        urls = {format_url(address) for address in self._discovered_addresses[0].split(",") if address} - {self.url}
        if not self._has_responded:
            self._uses_seed = not self._uses_seed
        self._has_responded = False
        if (self._uses_seed and self.seed_urls != [self.url]) or urls.issubset(self.seed_urls):
            self._seed_index += 1
            self.url = self.seed_urls[self._seed_index % len(self.seed_urls)]
        else:
            self.url = random.choice(list(urls))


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
