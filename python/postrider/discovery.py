"""Keeps a client on the nodes of its site, and saves their addresses."""

import os
import threading
import weakref
from contextlib import suppress
from typing import Any

from .connection import ConnectionPool
from .errors import PostriderError
from .node_cache import NodeCache
from .nodes import format_url

_INITIAL_INTERVAL_SECONDS = 5.0
_ATTEMPT_COUNT = 3
_CLOSE_TIMEOUT_SECONDS = 1.0
_MAX_SAVED_COUNT = 32


class NodeDiscovery:
    """The client's site is the first one that it declares, or else that of its first mailbox.

    A random key gives each client its own order of the site's nodes. It returns to the first that can serve it, so the
    clients of a site stay spread evenly after restarts.
    """

    def __init__(self, pool: ConnectionPool, cache: NodeCache | None) -> None:
        # A client that was never closed must remain collectable.
        self._pool_reference = weakref.ref(pool)
        self._cache = cache
        self._key = int.from_bytes(os.urandom(6), "little")
        self._declared_site = os.environ.get("POSTRIDER_SITE", "")
        self._site = ""
        self._mailbox = ""
        self._interval_seconds = _INITIAL_INTERVAL_SECONDS
        self._wakeup = threading.Event()
        self._is_closed = False
        self._has_saved = threading.Event()
        self._has_saved.set()
        pool.on_mailbox_used = self.record_mailbox
        threading.Thread(target=self._run_rounds, name="postrider-discovery", daemon=True).start()

    def declare_site(self, site: str) -> None:
        if site and not self._declared_site:
            self._declared_site = site
            self._site = ""

    def record_mailbox(self, mailbox: str) -> None:
        if not self._mailbox:
            self._mailbox = mailbox
            if self._cache and not self._cache.addresses:
                self._has_saved.clear()
            self._wakeup.set()

    def close(self) -> None:
        """The first process on a machine waits briefly for the addresses that its successors need."""
        self._has_saved.wait(_CLOSE_TIMEOUT_SECONDS)
        self._is_closed = True
        self._wakeup.set()

    def _run_rounds(self) -> None:
        while True:
            self._wakeup.wait(self._interval_seconds)
            self._wakeup.clear()
            if self._is_closed or not (pool := self._pool_reference()):
                return
            if self._list_nodes(pool):
                self._select_primary(pool)
            del pool

    def _list_nodes(self, pool: ConnectionPool) -> bool:
        """Returns whether a node has answered."""
        for _ in range(_ATTEMPT_COUNT):
            with suppress(PostriderError):
                query = {"site": self._site or self._declared_site, "key": self._key}
                listing = pool.call_once("GET", "/v1/nodes", query)
                if not listing["site"] and self._mailbox:
                    listing = self._probe_node(pool, pool.get_node_url()) or listing
                self._adopt_listing(pool, listing)
                return True
        return False

    def _adopt_listing(self, pool: ConnectionPool, listing: dict[str, Any]) -> None:
        self._interval_seconds = listing["pollIntervalMs"] / 1000
        self._site = listing["site"]
        site_addresses = listing["siteAddresses"]
        if site_addresses:
            pool.known_nodes.preferred_urls = [format_url(address) for address in site_addresses]
        # The other addresses are a random sample, which is no reason to write the file again.
        if self._cache and (not self._cache.addresses or not self._starts_with(self._cache.addresses, site_addresses)):
            addresses = dict.fromkeys([*site_addresses, *listing["addresses"], *self._cache.addresses])
            self._cache.save_addresses(list(addresses)[:_MAX_SAVED_COUNT])
        self._has_saved.set()

    @staticmethod
    def _starts_with(addresses: list[str], prefix: list[str]) -> bool:
        return set(addresses[: len(prefix)]) == set(prefix)

    def _select_primary(self, pool: ConnectionPool) -> None:
        known = pool.known_nodes
        for url in known.preferred_urls[:_ATTEMPT_COUNT] if self._site else []:
            if url == pool.get_node_url() and not known.has_failed_over:
                return
            if self._probe_node(pool, url):
                known.primary_url = url
                known.primary_version += 1
                known.has_failed_over = False
                pool.adopt_primary()
                return

    def _probe_node(self, pool: ConnectionPool, url: str) -> Any:
        """Returns the listing of `url`, or None unless that node reaches the client's first mailbox."""
        query = {"site": self._declared_site, "key": self._key} | ({"mailbox": self._mailbox} if self._mailbox else {})
        probe = pool.create_pinned_copy(url)
        try:
            return probe.call_once("GET", "/v1/nodes", query)
        except PostriderError:
            return None
        finally:
            probe.close()
