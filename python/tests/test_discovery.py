"""Tests of the client's choice of nodes."""

import json
import os
import socket
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from unittest import mock
from urllib.parse import urlsplit

import postrider
from postrider.connection import ConnectionPool
from postrider.node_cache import NodeCache
from postrider.nodes import NodeRotation
from proxy import Proxy


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError("the condition is still false after 60 s")
        time.sleep(0.02)


class DiscoveryTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)
        environment = mock.patch.dict(os.environ, XDG_CACHE_HOME=directory.name)
        environment.start()
        self.addCleanup(environment.stop)

    def test_later_client_starts_without_its_seed(self) -> None:
        cluster = json.loads(Path(os.environ["POSTRIDER_CLUSTER"]).read_bytes())
        seed = Proxy(f"http://{cluster['seeds'][0]}")
        path = self.directory / "device.json"
        path.write_text(json.dumps(cluster | {"seeds": [urlsplit(seed.url).netloc]}))
        with postrider.connect(path) as client, client.open_sender("cached") as sender:
            sender.send("python/mixed", 1)
            wait_until(lambda: client.get_node_url() != seed.url)
        seed.close()
        with postrider.connect(path) as client, client.open_sender("cached") as sender:
            self.assertEqual(sender.get_last_sequence("python/mixed"), 1)

    def test_client_changes_and_returns_to_the_node_of_its_site(self) -> None:
        with postrider.connect() as client, client.open_sender("sited", site="site-1") as sender:
            pool: ConnectionPool = vars(client)["_pool"]
            listing = pool.call_with_retry("GET", "/v1/nodes", {"site": "site-1"})
            [url] = [f"http://{address}" for address in listing["siteAddresses"]]
            sender.send("python/mixed", 1)
            wait_until(lambda: client.get_node_url() == url)
            pool.switch_node()
            wait_until(lambda: client.get_node_url() == url)

    def test_rotation_reaches_the_seeds_and_every_preferred_node(self) -> None:
        nodes = NodeRotation(["seed"], ["first", "second", "third"])
        urls: list[str] = []
        for _ in range(5):
            urls.append(nodes.url)
            nodes.select_next()
        self.assertEqual(urls, ["first", "second", "third", "seed", "first"])

    def test_rotation_continues_with_a_seed_if_no_preferred_node_has_answered(self) -> None:
        nodes = NodeRotation(["seed"], ["first", "second"])
        nodes.url = "seed"
        nodes.record_response("")
        urls: list[str] = []
        for _ in range(3):
            nodes.select_next()
            urls.append(nodes.url)
        self.assertEqual(urls, ["seed", "first", "second"])

    def test_client_does_not_start_at_an_unreachable_saved_address(self) -> None:
        cluster = json.loads(Path(os.environ["POSTRIDER_CLUSTER"]).read_bytes())
        with socket.socket() as unreachable:
            unreachable.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{unreachable.getsockname()[1]}"
            NodeCache(cluster["clusterId"], cluster["seeds"]).save_addresses([address])
            with postrider.connect() as client:
                self.assertIn(urlsplit(client.get_node_url()).netloc, cluster["seeds"])

    def test_cache_ignores_corruption_and_other_clusters(self) -> None:
        NodeCache("a", ["seed"]).save_addresses(["lab-7:7400", "[fd00::1]:7401"])
        self.assertEqual(NodeCache("a", ["seed"]).addresses, ["lab-7:7400", "[fd00::1]:7401"])
        self.assertEqual(NodeCache("b", ["seed"]).addresses, [])
        [path] = (self.directory / "postrider").iterdir()
        path.write_bytes(b"\0\xff\nlab-7:99999\n[:]:1\n..:1\nlab-8:7400\nlab-9:")
        self.assertEqual(NodeCache("a", ["seed"]).addresses, ["lab-8:7400"])

    def test_cache_ignores_an_unwritable_directory(self) -> None:
        (self.directory / "postrider").touch()
        NodeCache("a", ["seed"]).save_addresses(["lab-7:7400"])
        self.assertEqual(NodeCache("a", ["seed"]).addresses, [])
