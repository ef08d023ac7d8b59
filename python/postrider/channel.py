"""The buffers of a sender. The sender's lock guards all of them."""

import math
import threading
import time
from collections import deque
from typing import Any

from .clock import ClusterTimeBound, Producer, read_clock_ms
from .connection import ATTEMPT_TIMEOUT_MS
from .errors import PostriderError

BATCH_BYTES = 1 << 20
CONTENT_ERROR_CODES = ("LIMIT_EXCEEDED", "INVALID_ARGUMENT")
_MIN_BATCH_BYTES = 32 << 10
# Batches grow only while a request's latency, which includes two commits, is below this.
_BATCH_SECONDS = 1
_ITEM_OVERHEAD_BYTES = 256
_MAX_LEAD_MS = 60_000
_MAX_AGE_MS = 20 * 86_400_000


class Channel:
    """The unacknowledged messages for one mailbox, as JSON. The first has the sequence after `last_sequence`."""

    def __init__(self, mailbox: str) -> None:
        self.mailbox = mailbox
        self.handle: str | None = None
        self.id = ""
        self.location = ""
        # Whether a request for its opening has named the sender's client id.
        self.has_client = False
        self.last_sequence = 0
        self.bodies: list[str] = []
        self.buffered_bytes = 0
        self.acknowledged_count = 0
        self.progress_time = 0.0
        self.failure_count = 0
        self.is_scheduled = False
        self.error: PostriderError | None = None
        self.max_run_length = BATCH_BYTES
        self._in_doubt_sequence = 0
        # For each body, its send time and the blocked time since the previous one.
        self._stamps_ms: list[int] = []
        self._blocks_ms: list[int] = []
        # The last supplied time or promise. While it is 0, the stamps come from the clock of this process.
        self.supplied_time_ms = 0
        # Converts monotonic time to the default time of a message, which a step of the wall clock must not change.
        self._default_time_offset_ms = 0
        # The thread of the last message, and its blocked time then.
        self._producer = Producer()
        self._producer_blocked_seconds = 0.0

    def add_body(self, text: str, producer: Producer) -> None:
        blocked_ms = int((self._producer.blocked_seconds - self._producer_blocked_seconds) * 1000)
        self.bodies.append(text)
        self.buffered_bytes += len(text)
        self.stamp_bodies(blocked_ms)
        self._producer = producer
        self._producer_blocked_seconds = producer.blocked_seconds

    def advance_time(self, name: str, time_ms: float | None, cluster_time: ClusterTimeBound) -> None:
        """Checks and records a supplied time. None stands for the present."""
        now_ms, monotonic_ms = int(time.time() * 1000), read_clock_ms()
        if time_ms is None and self.supplied_time_ms:
            self.supplied_time_ms = max(monotonic_ms + self._default_time_offset_ms, self.supplied_time_ms)
            return
        time_ms = now_ms if time_ms is None else math.floor(time_ms)
        if not self.supplied_time_ms and (self.bodies or self.acknowledged_count):
            problem = f"not possible, because this sender's first message to {self.mailbox!r} had no sent_at_ms"
        elif time_ms < now_ms - _MAX_AGE_MS:
            problem = f"over 20 days before the present {now_ms}; expected milliseconds since the Unix epoch"
        elif time_ms > now_ms + _MAX_LEAD_MS:
            problem = f"{time_ms - now_ms} ms in the future; the limit is {_MAX_LEAD_MS}"
        elif (lead_ms := time_ms - cluster_time.read_time_ms()) > _MAX_LEAD_MS:
            problem = f"{lead_ms:.0f} ms ahead of the cluster's clock; the limit is {_MAX_LEAD_MS}"
        elif time_ms < self.supplied_time_ms:
            problem = f"before the time {self.supplied_time_ms} of this channel's previous message or promise"
        else:
            # A supplied time that follows a forward step takes the default along, which would otherwise stand still.
            offset_ms = max(self._default_time_offset_ms, min(time_ms, now_ms) - monotonic_ms)
            self._default_time_offset_ms = offset_ms if self.supplied_time_ms else now_ms - monotonic_ms
            self.supplied_time_ms = time_ms
            return
        raise PostriderError("INVALID_ARGUMENT", f"{name} {time_ms} is {problem}")

    def stamp_bodies(self, blocked_ms: int = 0) -> None:
        """Stamps each body that has no stamp. A signal handler can interrupt `add_body`."""
        self._blocks_ms += [blocked_ms] * (len(self.bodies) - len(self._blocks_ms))
        self._stamps_ms += [self.supplied_time_ms or read_clock_ms()] * (len(self.bodies) - len(self._stamps_ms))

    def format_item(self, bodies: list[str]) -> str:
        """Returns the item of POST /v1/messages for the first `bodies`."""
        blocks_ms = self._blocks_ms[: len(bodies)]
        members = f'"channel":"{self.handle}","firstSequence":{self.last_sequence + 1},"location":"{self.location}"'
        times = f'"{"sentAtMs" if self.supplied_time_ms else "stampsMs"}":{self._stamps_ms[: len(bodies)]}'
        times += f',"blockedMs":{blocks_ms}' if any(blocks_ms) else ""
        return f'{{{members},{times},"bodies":[{",".join(bodies)}]}}'

    def create_promise(self, now_ms: int) -> dict[str, int]:
        """Returns the time before which all messages are acknowledged, and the blocked time since the last of them."""
        if self._stamps_ms and not self.has_failed():
            return {"promiseMs": min(self._stamps_ms[0], now_ms), "blockedMs": self._blocks_ms[0]}
        blocked_seconds = self._producer.measure_blocked_seconds() - self._producer_blocked_seconds
        return {"promiseMs": now_ms, "blockedMs": max(0, int(blocked_seconds * 1000))}

    def get_attempt_timeout_ms(self) -> int:
        """The two commits of a send to a distant owner can exceed the usual timeout."""
        return ATTEMPT_TIMEOUT_MS * (2 if self.error and self.error.code == "TIMEOUT" else 1)

    def is_opening(self) -> bool:
        """Returns whether messages wait for the channel's id."""
        return self.handle is None and bool(self.bodies) and not self.has_failed()

    def has_failed(self) -> bool:
        return self.error is not None and not self.error.retryable

    def describe_failure(self) -> PostriderError | None:
        if not (self.error and self.has_failed()):
            return None
        suffix = f"; {len(self.bodies)} buffered messages were discarded" if self.bodies else ""
        return PostriderError(self.error.code, self.error.message + suffix, False, self.error.outcome)

    def apply_result(self, sent_bodies: list[str], result: dict[str, Any] | PostriderError) -> None:
        """Records the result of sending `sent_bodies`, or of opening the channel if there are none."""
        if isinstance(result, PostriderError):
            self._apply_error(len(sent_bodies), result)
            return
        if sent_bodies:
            self.last_sequence += len(sent_bodies)
        else:
            self.handle, self.id, self.last_sequence = result["channel"], result["channelId"], result["lastSequence"]
            self._in_doubt_sequence = 0
        self.location = result.get("location", self.location)
        del self.bodies[: len(sent_bodies)], self._stamps_ms[: len(sent_bodies)], self._blocks_ms[: len(sent_bodies)]
        self.buffered_bytes -= sum(map(len, sent_bodies))
        self.acknowledged_count += len(sent_bodies)
        self.progress_time = time.monotonic()
        self.failure_count = 0
        self.error = None

    def _apply_error(self, sent_count: int, error: PostriderError) -> None:
        if error.outcome == "unknown":
            self._in_doubt_sequence = max(self._in_doubt_sequence, self.last_sequence + sent_count)
        if sent_count > 1 and error.code in CONTENT_ERROR_CODES:
            # One invalid body fails the whole run. Bisection saves the messages before it.
            self.max_run_length = sent_count // 2
            return
        outcome = "unknown" if self._in_doubt_sequence > self.last_sequence else "notApplied"
        if error.has_template and outcome == "notApplied" and not self.supplied_time_ms:
            self.handle, self.id, self.location, self.error = None, "", "", None
            self.has_client = False
            return
        self.error = PostriderError(
            error.code, f"sending to {self.mailbox!r}: {error.message}", error.retryable, outcome
        )
        self.failure_count += 1


Runs = dict[Channel, list[str]]


class SendQueue:
    """The channels that wait for one sending thread, in round-robin order."""

    def __init__(self, ready: threading.Condition) -> None:
        self.ready = ready
        self.channels: deque[Channel] = deque()

    def take_runs(self, bytes_per_second: float) -> Runs:
        """Removes the channels of one request. It exceeds its target size by one message at most."""
        runs: Runs = {}
        remaining_bytes = min(BATCH_BYTES, max(_MIN_BATCH_BYTES, int(bytes_per_second * _BATCH_SECONDS)))
        while self.channels and remaining_bytes > 0:
            channel = self.channels.popleft()
            channel.stamp_bodies()
            if channel.buffered_bytes <= remaining_bytes:
                body_count = len(channel.bodies)
                remaining_bytes -= channel.buffered_bytes + _ITEM_OVERHEAD_BYTES
            elif runs:
                # A large run travels alone, so that a refusal of its request fails no other channel.
                self.channels.appendleft(channel)
                break
            else:
                body_count = 0
                while remaining_bytes > 0:
                    remaining_bytes -= len(channel.bodies[body_count])
                    body_count += 1
            runs[channel] = channel.bodies[: min(body_count, channel.max_run_length)]
        return runs
