"""The time for which an application has waited for the cluster, and so could not send."""

import math
import threading
import weakref
from typing import NamedTuple

_MIN_LONG_STALL_SECONDS = 10


class Deferral(NamedTuple):
    """The last wait for a deferred message. It waits only for timers that are due before `silence_end_time`."""

    start_time: float
    end_time: float
    silence_end_time: float
    # Of this wait and all earlier ones.
    total_seconds: float


class StallTimes:
    """The waits within one sender, and those of the thread that last used it within any other sender."""

    def __init__(self) -> None:
        self.thread: threading.Thread | None = None
        self.stalled_seconds = 0.0
        self.blocked_seconds = 0.0
        self.deferral = Deferral(-math.inf, -math.inf, -math.inf, 0)
        self.long_stall_time = -math.inf
        self._blocked_seconds_at_send = 0.0
        self._stall_time = -math.inf
        _references.add(weakref.ref(self, _references.discard))

    def record_send(self) -> None:
        self.thread = threading.current_thread()
        self._blocked_seconds_at_send = self.blocked_seconds

    def record_wait(self, start_time: float, step_time: float, now: float, silence_end_time: float | None) -> float:
        """Records the step from `step_time` of a wait from `start_time`, and returns its new seconds.

        `silence_end_time` is None unless the awaited message is deferred.
        """
        for reference in _references.copy():
            other = reference()
            if other is not None and other is not self and other.thread is threading.current_thread():
                other._add_step(start_time, step_time, now, silence_end_time)
        return self._add_step(start_time, step_time, now, silence_end_time)

    def _add_step(self, start_time: float, step_time: float, now: float, silence_end_time: float | None) -> float:
        elapsed_seconds = max(0, now - max(self._stall_time, step_time))
        self._stall_time = now
        self.stalled_seconds += elapsed_seconds
        # Two clients whose messages wait for timers would otherwise wait for each other.
        if silence_end_time is not None:
            self.deferral = Deferral(start_time, now, silence_end_time, self.deferral.total_seconds + elapsed_seconds)
        else:
            self.blocked_seconds += elapsed_seconds
            if self.blocked_seconds - self._blocked_seconds_at_send >= _MIN_LONG_STALL_SECONDS:
                self.long_stall_time = now
        return elapsed_seconds


# Unlike a WeakSet, this can be copied while other threads add to it.
_references: set[weakref.ref[StallTimes]] = set()
