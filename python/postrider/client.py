"""The entry point of the package."""

import json
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .connection import ConnectionPool
from .discovery import NodeDiscovery
from .exclusive import ExclusiveSubscription
from .history import History, read_history
from .node_cache import NodeCache
from .nodes import NodeRotation, format_url, is_loopback
from .sender import Sender
from .subscription import Subscription
from .values import decode_value


class Client:
    """A thread-safe client of one cluster. Calls are retried for `timeout_seconds` without progress."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        certificate: str | None = None,
        timeout_seconds: float = 60,
        discover_nodes: bool = False,
        _cache: NodeCache | None = None,
    ) -> None:
        if not urls:
            raise ValueError("urls is empty")
        for url in urls:
            if not url.startswith("https://") and not (url.startswith("http://") and is_loopback(url)):
                raise ValueError(f"URL {url!r} must start with https://, or with http:// for a loopback host")
        nodes = NodeRotation(urls, [format_url(address) for address in _cache.addresses] if _cache else [])
        if nodes.known.preferred_urls:
            nodes.select_reachable()
        self._pool = ConnectionPool(nodes, token, certificate, timeout_seconds, discover_nodes)
        self._discovery = NodeDiscovery(self._pool, _cache) if discover_nodes else None

    def open_sender(self, name: str, site: str = "") -> Sender:
        """Fences the earlier instance of `name` and continues its numbering. `site` labels the traffic."""
        if self._discovery:
            self._discovery.declare_site(site)
        return Sender(self._pool, name, site)

    def open_subscription(self, mailbox: str, name: str) -> Subscription:
        """Creates the subscription, or resumes after its last acknowledged message."""
        subscription = Subscription(self._pool, mailbox, name)
        self._pool.on_mailbox_used(mailbox)
        return subscription

    def open_exclusive_subscription(self, selector: str | Sequence[str], name: str) -> ExclusiveSubscription:
        """Joins the readers that share the mailboxes of `selector`, which is a name, a glob or a list of them."""
        return ExclusiveSubscription(self._pool, selector, name)

    def get_briefcase(self, mailbox: str, group: str) -> Any:
        """Returns the committed briefcase. Needs the operator role."""
        result = self._pool.call_with_retry("GET", "/v1/briefcase", {"mailbox": mailbox, "group": group})
        return decode_value(result["briefcase"])

    def read_messages(
        self,
        mailbox: str,
        *,
        from_offset: int | None = None,
        before_offset: int | None = None,
        from_ms: int | None = None,
        to_ms: int | None = None,
        limit: int | None = None,
    ) -> History:
        """Reads a mailbox's history. Without a start, `limit` keeps the last messages. Needs the operator role."""
        offsets = {"fromOffset": from_offset, "beforeOffset": before_offset}
        return read_history(self._pool, mailbox, offsets | {"fromMs": from_ms, "toMs": to_ms, "limit": limit})

    def get_node_url(self) -> str:
        """Returns the node that gets the next request."""
        return self._pool.get_node_url()

    def close(self) -> None:
        """Closes the idle connections. Close senders first."""
        if self._discovery:
            self._discovery.close()
        self._pool.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def connect(cluster_file: str | os.PathLike[str] | None = None, timeout_seconds: float = 60) -> Client:
    """Returns a client for `cluster_file`, by default the file that POSTRIDER_CLUSTER names."""
    path = cluster_file or os.environ.get("POSTRIDER_CLUSTER")
    if not path:
        raise ValueError("cluster_file or POSTRIDER_CLUSTER is required")
    try:
        cluster = json.loads(Path(path).read_bytes())
        if cluster["formatVersion"] != 1:
            raise ValueError(f"formatVersion is {json.dumps(cluster['formatVersion'])}; expected the number 1")
        urls = [format_url(seed) for seed in cluster["seeds"]]
        cache = NodeCache(cluster.get("clusterId", ""), cluster["seeds"])
        return Client(urls, cluster["token"], cluster["certificate"], timeout_seconds, True, cache)
    except KeyError as error:
        raise ValueError(f"{path} is invalid: the field {error} is missing") from error
    except (ValueError, TypeError) as error:
        raise ValueError(f"{path} is invalid: {error}") from error
