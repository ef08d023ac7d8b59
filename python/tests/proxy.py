"""A TCP proxy on loopback in front of one node."""

import math
import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit


class Proxy:
    def __init__(self, node_url: str, upload_bytes_per_second: float = math.inf) -> None:
        self._node_url = urlsplit(node_url)
        self._upload_bytes_per_second = upload_bytes_per_second
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets = [self._listener]
        self.forwarding = threading.Event()
        self.forwarding.set()
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self) -> None:
        for connection in self._sockets:
            with connection, suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                node = socket.create_connection((self._node_url.hostname, self._node_url.port or 0))
                self._sockets += [client, node]
                for arguments in [(client, node, self._upload_bytes_per_second), (node, client, math.inf)]:
                    threading.Thread(target=self._forward_bytes, args=arguments, daemon=True).start()

    def _forward_bytes(self, source: socket.socket, destination: socket.socket, bytes_per_second: float) -> None:
        with suppress(OSError):
            while data := source.recv(4096):
                time.sleep(len(data) / bytes_per_second)
                self.forwarding.wait()
                destination.sendall(data)
