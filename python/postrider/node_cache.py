"""The addresses from which a client starts besides the seeds, saved for the next process."""

import os
import re
import tempfile
import zlib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from .nodes import format_url

_MAX_FILE_BYTES = 16 << 10
_MAX_PORT = 65535
_ADDRESS = re.compile(r"([\w.-]+|\[[0-9a-fA-F:.]+]):([1-9]\d{0,4})", re.ASCII)


class NodeCache:
    """A file with one address per line, which the Java client shares. Every failure to use it is ignored."""

    def __init__(self, cluster_id: str, seeds: Sequence[str]) -> None:
        checksum = zlib.crc32("\n".join([cluster_id, *seeds]).encode())
        name = re.sub(r"\W", "", cluster_id, flags=re.ASCII)
        cache_home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
        self._path = Path(cache_home) / "postrider" / f"nodes-{name}-{checksum:x}"
        self._seeds = set(seeds)
        self.addresses: list[str] = []
        with suppress(OSError), self._path.open("rb") as file:
            lines = file.read(_MAX_FILE_BYTES).decode("ascii", "replace").splitlines()
            self.addresses = [line for line in lines if _is_address(line)]

    def save_addresses(self, addresses: Sequence[str]) -> None:
        """Replaces the file atomically and durably, because the seeds may be unreachable after a power loss."""
        if not addresses or addresses == self.addresses or (not self.addresses and self._seeds.issuperset(addresses)):
            return
        self.addresses = list(addresses)
        with suppress(OSError):
            self._path.parent.mkdir(parents=True, exist_ok=True)
            descriptor, temporary_path = tempfile.mkstemp(".tmp", self._path.name, self._path.parent)
            try:
                with open(descriptor, "w") as file:
                    file.write("\n".join(addresses) + "\n")
                    file.flush()
                    os.fsync(descriptor)
                os.replace(temporary_path, self._path)
            except OSError:
                os.unlink(temporary_path)


def _is_address(text: str) -> bool:
    match = _ADDRESS.fullmatch(text)
    try:
        return match is not None and int(match[2]) <= _MAX_PORT and bool(format_url(text) and match[1].encode("idna"))
    except ValueError:
        return False
