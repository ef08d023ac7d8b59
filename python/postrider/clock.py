"""The clock of messages, and the time for which the cluster blocks each thread. That time is no silence."""

import math
import threading
import time
from collections.abc import Callable

# A shorter wait is ordinary latency.
MIN_BLOCK_SECONDS = 0.1
_EPOCH_OFFSET_SECONDS = time.time() - time.monotonic()
_local = threading.local()


def read_clock_ms() -> int:
    """Returns a monotonic time near the wall clock's."""
    return int((time.monotonic() + _EPOCH_OFFSET_SECONDS) * 1000)


class ClusterTimeBound:
    """An upper bound of the cluster's wall clock. Create it before the request whose response has a node's time."""

    def __init__(self) -> None:
        self.node_time_ms = math.inf
        self._start_time = time.monotonic()
        self._start_wall_time = time.time()

    def read_time_ms(self) -> float:
        """The monotonic clock stops while this machine is suspended, and the wall clock can step back."""
        return self.node_time_ms + 1000 * max(time.monotonic() - self._start_time, time.time() - self._start_wall_time)


class Producer:
    """One thread that sends. Only that thread changes the state."""

    def __init__(self) -> None:
        self.blocked_seconds = 0.0
        # Returns whether the last message is handled. It is None once no reply to that message can be on its way.
        self.is_handled: Callable[[], bool] | None = None
        # The time in polls for such a reply. Only a delivery shows that the thread was waiting for it.
        self._pending_seconds = 0.0
        self._poll_start_time = math.inf

    def measure_blocked_seconds(self) -> float:
        """Includes the time that is not confirmed yet."""
        return self.blocked_seconds + self._measure_pending_seconds()

    def expect_reply(self, is_handled: Callable[[], bool] | None) -> None:
        """Discards the unconfirmed time."""
        self.is_handled = is_handled
        self._pending_seconds = -MIN_BLOCK_SECONDS
        self._poll_start_time = math.inf

    def start_poll(self) -> None:
        if self.is_handled:
            self._poll_start_time = time.monotonic()

    def end_poll(self, has_messages: bool) -> None:
        pending_seconds = self._pending_seconds + max(0, time.monotonic() - self._poll_start_time)
        self._poll_start_time = math.inf
        if has_messages:
            self.blocked_seconds += max(0, pending_seconds)
        self._pending_seconds = min(0, pending_seconds) if has_messages else pending_seconds

    def awaits_reply(self) -> bool:
        """Returns whether polls for a reply have taken longer than ordinary latency."""
        return self._measure_pending_seconds() > 0

    def _measure_pending_seconds(self) -> float:
        return max(0, self._pending_seconds + max(0, time.monotonic() - self._poll_start_time))


def get_producer() -> Producer:
    try:
        return _local.producer
    except AttributeError:
        _local.producer = Producer()
        return _local.producer
