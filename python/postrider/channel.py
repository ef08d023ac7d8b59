"""The buffers of a sender. The sender's lock guards all of them."""

import math
import threading
import time
from collections import deque
from typing import Any

from .connection import ATTEMPT_TIMEOUT_MS
from .errors import PostriderError
from .stalls import Deferral

BATCH_BYTES = 1 << 20
CONTENT_ERROR_CODES = ("LIMIT_EXCEEDED", "INVALID_ARGUMENT")
_MIN_BATCH_BYTES = 32 << 10
# Batches grow only while a request's latency, which includes two commits, is below this.
_BATCH_SECONDS = 1
_ITEM_OVERHEAD_BYTES = 256
_MIN_SILENCE_SECONDS = 0.2
_MAX_SILENCE_SECONDS = 2e6
# Only the first message that the mailbox lacks matters, and it is among the oldest.
_MAX_SILENCE_COUNT = 4
# The answer to a query while timers must wait for messages that have no sequence yet. The owner asks again.
OPEN_SEQUENCE = (1 << 53) - 1
# Replaces it after 30 s of blocked time, if the channel has no unacknowledged message.
BLOCKED_SEQUENCE = OPEN_SEQUENCE - 1
# Plus the milliseconds since the application began to wait for a deferred message. Only timers due after that wait.
DEFERRED_SEQUENCE = 2**52
# Replaces it if the earlier timers may expire only because of such waits.
UNCERTAIN_SEQUENCE = DEFERRED_SEQUENCE + 2**51
# Replaces a sequence that is acknowledged, because a forced recovery or a restore may have lost its message.
ACKNOWLEDGED_SEQUENCE = -2
_MIN_DELAY_SECONDS = 0.1
_RESUME_DELAY_SECONDS = 0.25
_MAX_BLOCKED_SECONDS = 30
_MAX_QUERY_INTERVAL_SECONDS = 1


class Channel:
    """The unacknowledged messages for one mailbox, as JSON. The first has the sequence after `last_sequence`."""

    def __init__(self, mailbox: str) -> None:
        self.mailbox = mailbox
        self.handle: str | None = None
        self.id = ""
        self.location = ""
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
        self._send_time = -math.inf
        self._stalled_at_send = 0.0
        self._send_interval = 0.0
        # The sender's deferred time at the last message, or at its last deferral.
        self.covered_deferred_seconds = math.inf
        # The application's wait for this channel since its last message.
        self.own_stall_seconds = 0.0
        # The sender's blocked time at the last message, or when timers last finished waiting for it.
        self._covered_blocked_seconds = math.inf
        self._timer_wait_start_time = math.inf
        # Until then, timers have stopped waiting for blocked time that may still delay the next message.
        self._uncertain_until_time = -math.inf
        # The index of the message that ended each, the duration and the end.
        self._silences: list[tuple[int, float, float]] = []

    def add_body(self, text: str, stalled_seconds: float, blocked_seconds: float) -> None:
        """`stalled_seconds` is the application's total wait for the cluster, which is no silence of its own."""
        now = time.monotonic()
        if now - self._send_time >= _MIN_SILENCE_SECONDS and len(self._silences) < _MAX_SILENCE_COUNT:
            duration = min(
                max(0, now - self._send_time - (stalled_seconds - self._stalled_at_send)), _MAX_SILENCE_SECONDS
            )
            # Without the waits for other mailboxes, the application might have sent that much earlier.
            delay = (
                stalled_seconds - self._stalled_at_send - self.own_stall_seconds if self._send_time > -math.inf else 0
            )
            self._silences.append((self.acknowledged_count + len(self.bodies), duration, now - max(0, delay)))
        self._stalled_at_send = stalled_seconds
        self.own_stall_seconds = 0.0
        self._send_interval = now - self._send_time if self._send_time > -math.inf else 0
        self._send_time = now
        self._covered_blocked_seconds = blocked_seconds
        self._uncertain_until_time = -math.inf
        self.bodies.append(text)
        self.buffered_bytes += len(text)

    def format_item(self, bodies: list[str], request_time: float) -> str:
        """Returns the item of POST /v1/messages for the first `bodies`."""
        first_sequence = self.last_sequence + 1
        silences = ",".join(
            f'{{"sequence":{first_sequence + index - self.acknowledged_count},"durationMs":{int(duration * 1000)},'
            f'"ageMs":{math.ceil((request_time - end_time) * 1000)}}}'
            for index, duration, end_time in self._silences
            if index < self.acknowledged_count + len(bodies)
        )
        members = f'"channel":"{self.handle}","firstSequence":{first_sequence},"silences":[{silences}]'
        return f'{{{members},"location":"{self.location}","bodies":[{",".join(bodies)}]}}'

    def report_sequence(
        self,
        total_blocked_seconds: float,
        deferral: Deferral | None = None,
        long_stall_time: float = -math.inf,
    ) -> int:
        """Returns the answer to a timer's query.

        An application that was blocked by the cluster sends its next message that much later, so the answer stays open
        for as long, or until that message.
        Short stalls add up in an idle channel, so the answer closes 30 s after its first query, or after the
        message that the channel's last interval lets one expect after `long_stall_time`.
        """
        now = time.monotonic()
        blocked_seconds = total_blocked_seconds - self._covered_blocked_seconds
        has_sent = self._send_time >= self._timer_wait_start_time
        if blocked_seconds > 0 and not (has_sent and now - self._send_time < _MAX_QUERY_INTERVAL_SECONDS):
            self._timer_wait_start_time = now if has_sent else min(self._timer_wait_start_time, now)
            next_send_time = long_stall_time + (self._send_interval if long_stall_time > self._send_time else 0)
            limit_time = max(self._timer_wait_start_time, next_send_time) + _MAX_BLOCKED_SECONDS
            if now - self._timer_wait_start_time < blocked_seconds and now < limit_time:
                is_long = now - self._timer_wait_start_time >= _MAX_BLOCKED_SECONDS
                return BLOCKED_SEQUENCE if is_long and not self.bodies else OPEN_SEQUENCE
            self._uncertain_until_time = self._timer_wait_start_time + blocked_seconds
            is_exhausted = blocked_seconds >= _MAX_BLOCKED_SECONDS
            self._covered_blocked_seconds = math.inf if is_exhausted else total_blocked_seconds
        self._timer_wait_start_time = math.inf
        if self.bodies:
            return self.last_sequence + len(self.bodies)
        if deferral and (answer := self._report_deferral(deferral, now)):
            return answer
        if now < self._uncertain_until_time:
            return UNCERTAIN_SEQUENCE
        return ACKNOWLEDGED_SEQUENCE if self.last_sequence else 0

    def _report_deferral(self, deferral: Deferral, now: float) -> int:
        """Returns 0 unless waits for the deferred messages of other channels may still delay the next message."""
        delay = deferral.total_seconds - self.covered_deferred_seconds
        if delay < _MIN_DELAY_SECONDS or self._send_time > deferral.start_time:
            return 0
        # Without its predecessors, the last wait would have begun then.
        undelayed_start_time = min(deferral.start_time, deferral.end_time - delay)
        # The timers for which the deferred message waits must not wait for this client.
        start_time = min(deferral.start_time, max(deferral.silence_end_time, undelayed_start_time))
        if now >= deferral.end_time + _RESUME_DELAY_SECONDS + min(self._send_interval, deferral.end_time - start_time):
            next_send_time = self._send_time + self._send_interval + delay
            return UNCERTAIN_SEQUENCE if now < next_send_time + _RESUME_DELAY_SECONDS else 0
        is_uncertain = start_time - undelayed_start_time > _MIN_DELAY_SECONDS
        return (UNCERTAIN_SEQUENCE if is_uncertain else DEFERRED_SEQUENCE) + int((now - start_time) * 1000)

    def find_silence_end_time(self, now: float) -> float:
        """Returns the latest end of a silence among the unacknowledged messages, or `now`."""
        return max((end_time for _, _, end_time in self._silences), default=now)

    def get_attempt_timeout_ms(self) -> int:
        """The two commits of a send to a distant owner can exceed the usual timeout."""
        return ATTEMPT_TIMEOUT_MS * (2 if self.error and self.error.code == "TIMEOUT" else 1)

    def is_opening(self) -> bool:
        """Returns whether messages wait for the channel's id."""
        return self.handle is None and bool(self.bodies) and not self.has_failed()

    def is_deferred(self) -> bool:
        return self.error is not None and self.error.code == "TIMER_DUE"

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
        del self.bodies[: len(sent_bodies)]
        self.buffered_bytes -= sum(map(len, sent_bodies))
        self.acknowledged_count += len(sent_bodies)
        self._silences = [silence for silence in self._silences if silence[0] >= self.acknowledged_count]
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
        self.error = PostriderError(
            error.code, f"sending to {self.mailbox!r}: {error.message}", error.retryable, outcome
        )
        # The node has already waited, and a timer's wait says nothing about the path to the mailbox.
        self.failure_count = 0 if self.is_deferred() else self.failure_count + 1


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
