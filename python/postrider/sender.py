"""A named sender that batches, retries and keeps each message until it is acknowledged."""

import json
import os
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any, NamedTuple, NoReturn

from .channel import BATCH_BYTES, CONTENT_ERROR_CODES, Channel, Runs, SendQueue
from .clock import ClusterTimeBound, MIN_BLOCK_SECONDS, get_producer, read_clock_ms
from .connection import ConnectionPool, compute_retry_delay
from .errors import PostriderError, parse_error
from .reporter import PromiseReporter
from .shutdown import register_close, unregister_close
from .values import encode_value

_MAX_BUFFER_BYTES = 4 << 20
_REPLY_WAIT_MS = 500
_CLOSE_BATCH_SIZE = 1000
_CLOSE_ATTEMPT_COUNT = 3


class _Opening(NamedTuple):
    handle: str
    channel_id: str


class Sender:
    """Sends in order and exactly once to any number of mailboxes. Thread-safe.

    One thread sends for the channels whose last request succeeded, and another for the rest. A full or unreachable
    mailbox therefore delays the others for one request at most.
    """

    def __init__(self, pool: ConnectionPool, name: str, site: str) -> None:
        self._cluster_time = ClusterTimeBound()
        result = pool.call_with_retry("POST", "/v1/senders", {"sender": name})
        self._cluster_time.node_time_ms = result["wallClockMs"]
        self._pool = pool
        self._identity = {"sender": name, "site": site, "generation": result["generation"]}
        self._max_body_bytes: int = result["maxRequestBytes"] - 4 * BATCH_BYTES
        self._lock = threading.RLock()
        self._progress = threading.Condition(self._lock)
        self._channels: dict[str, Channel] = {}
        self._channels_by_id: dict[str, Channel] = {}
        # The latest result of POST /v1/channels for each mailbox. It outlasts a failed channel.
        self._openings: dict[str, _Opening] = {}
        self._process_id = os.getpid()
        self._reporter = PromiseReporter(pool, self._create_promises)
        self._queues = [SendQueue(threading.Condition(self._lock)) for _ in range(2)]
        self._is_closing = False
        self._is_closed = False
        for queue in self._queues:
            threading.Thread(target=self._run_queue, args=(queue,), name=f"postrider-{name}", daemon=True).start()
        register_close(self.close)

    def send(self, mailbox: str, body: Any, *, sent_at_ms: float | None = None) -> None:
        """Buffers a copy of `body`. Blocks only while the buffer of `mailbox` is full.

        If the first message to `mailbox` has `sent_at_ms`, its timers follow this sender's times and promises.
        """
        self._buffer_body(mailbox, body, sent_at_ms, block=True)

    def try_send(self, mailbox: str, body: Any, *, sent_at_ms: float | None = None) -> bool:
        """Like `send`, but returns False instead of blocking."""
        return self._buffer_body(mailbox, body, sent_at_ms, block=False)

    def promise_time(self, mailbox: str, until_ms: float) -> None:
        """Declares that no further message to `mailbox` has an earlier `sent_at_ms`, so that timers can expire."""
        self._check_process()
        with self._lock:
            channel = self._get_channel(mailbox)
            channel.advance_time("until_ms", until_ms, self._cluster_time)
            count = channel.acknowledged_count + len(channel.bodies)
            self._schedule_channel(channel)
            self._wait_or_raise(channel, lambda: channel.handle is not None and channel.acknowledged_count >= count)
            query = {"channel": channel.handle, "location": channel.location, "untilMs": int(until_ms)}
        self._pool.call_with_retry("POST", "/v1/channels/promises", query)

    def flush(self) -> None:
        """Waits until all earlier messages are saved. Raises the first error after waiting for every mailbox."""
        self._check_process()
        with self._lock:
            counts = {channel: channel.acknowledged_count + len(channel.bodies) for channel in self._channels.values()}
            errors: dict[Channel, PostriderError] = {}
            start_time = time.monotonic()
            for channel, count in counts.items():
                if error := self._wait_until(channel, lambda: channel.acknowledged_count >= count, start_time):
                    errors[channel] = error
            if errors:
                self._report_error(
                    _combine_errors(list(errors.values())),
                    [channel for channel, error in errors.items() if not error.retryable],
                )

    def get_last_sequence(self, mailbox: str) -> int:
        """Returns the last sequence that `mailbox` has confirmed for this sender name, over all its instances."""
        return self.get_last_sequences([mailbox])[mailbox]

    def get_last_sequences(self, mailboxes: Iterable[str]) -> dict[str, int]:
        """Like `get_last_sequence`, with thousands of mailboxes per request."""
        if isinstance(mailboxes, str):
            raise TypeError(f"mailboxes is the str {mailboxes!r}; expected an iterable of names")
        self._check_process()
        with self._lock:
            channels = [self._get_channel(mailbox) for mailbox in mailboxes]
            for channel in channels:
                if not channel.bodies:
                    # The mailbox may have been created again. With buffered messages, the channel then fails.
                    self._schedule_channel(channel)
                    channel.handle = None
            for channel in channels:
                self._wait_or_raise(channel, lambda: channel.handle is not None)
            return {channel.mailbox: channel.last_sequence for channel in channels}

    def close(self) -> None:
        """Flushes and stops the threads. It also runs when the interpreter exits."""
        if os.getpid() != self._process_id:
            return  # The buffered messages are those of the parent process, which sends them.
        with self._lock:
            self._is_closing = True
        # After any other exception, such as KeyboardInterrupt, a later close or the exit finishes the flush.
        try:
            self.flush()
        except PostriderError as error:
            try:
                self._release_resources()
            finally:
                raise error
        self._release_resources()

    def __enter__(self) -> "Sender":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _buffer_body(self, mailbox: str, body: Any, sent_at_ms: float | None, block: bool) -> bool:
        text = encode_value(body)
        if len(text) > self._max_body_bytes:
            message = f"body has {len(text)} bytes of JSON; the limit is {self._max_body_bytes}"
            raise PostriderError("LIMIT_EXCEEDED", message)
        self._check_process()
        with self._lock:
            channel = self._get_channel(mailbox)
            if channel.buffered_bytes >= _MAX_BUFFER_BYTES:
                if not block:
                    return False
                self._wait_or_raise(
                    channel, lambda: channel.buffered_bytes < _MAX_BUFFER_BYTES and not channel.has_failed()
                )
                self._check_open()
            if sent_at_ms is not None or channel.supplied_time_ms:
                channel.advance_time("sent_at_ms", sent_at_ms, self._cluster_time)
            self._schedule_channel(channel)
            producer = get_producer()
            channel.add_body(text, producer)
            producer.expect_reply(lambda: self._is_handled(channel))
            # A signal handler of this thread may have called flush or close in between, which releases the lock.
            if channel.bodies and (self._is_closed or self._channels.get(mailbox) is not channel):
                message = f"the channel to {mailbox!r} was closed during the send"
                self._report_error(PostriderError("CANCELLED", message, outcome="unknown"), [channel])
            self._schedule_channel(channel)
        return True

    def _check_process(self) -> None:
        if os.getpid() != self._process_id:
            message = f"the sender belongs to process {self._process_id}; open another sender after a fork"
            raise PostriderError("INVALID_ARGUMENT", message)

    def _check_open(self) -> None:
        if self._is_closing:
            raise PostriderError("INVALID_ARGUMENT", "the sender is closed")

    def _release_resources(self) -> None:
        unregister_close(self.close)
        with self._lock:
            items = [] if self._is_closed else [self._format_close(opening) for opening in self._openings.values()]
            self._is_closed = True
            for queue in self._queues:
                queue.ready.notify()
        # Until a channel is closed, the reporter must tell its mailbox about its blocked time.
        try:
            for index in range(0, len(items), _CLOSE_BATCH_SIZE):
                if not self._try_close_channels(items[index : index + _CLOSE_BATCH_SIZE]):
                    break  # The remaining channels expire when idle.
        finally:
            self._reporter.close()

    def _format_close(self, opening: _Opening) -> dict[str, Any]:
        item: dict[str, Any] = {"channel": opening.handle}
        channel = self._channels_by_id.get(opening.channel_id)
        if channel and channel.location:
            item["location"] = channel.location
        if channel and not channel.bodies and (blocked_ms := channel.create_promise(0)["blockedMs"]):
            item.update(lastSequence=channel.last_sequence, blockedMs=blocked_ms)
        return item

    def _try_close_channels(self, items: list[dict[str, Any]]) -> bool:
        for _ in range(_CLOSE_ATTEMPT_COUNT):
            with suppress(PostriderError):
                results = self._pool.call_once("DELETE", "/v1/channels", {}, json.dumps(items))
                if not any("error" in result and result["error"]["retryable"] for result in results):
                    return True
        return False

    def _get_channel(self, mailbox: str) -> Channel:
        self._check_open()
        channel = self._channels.get(mailbox)
        if channel is None or (not channel.bodies and channel.has_failed()):
            if not isinstance(mailbox, str):  # pyright: ignore[reportUnnecessaryIsInstance]
                raise TypeError(f"mailbox is {mailbox!r}; expected a str")
            channel = self._channels[mailbox] = Channel(mailbox)
        elif channel.error and (error := channel.describe_failure()):
            self._report_error(error, [channel])
        return channel

    def _report_error(self, error: PostriderError, failed_channels: list[Channel]) -> NoReturn:
        """Only after the error of a failed channel is raised does a send to its mailbox open a new one."""
        for channel in failed_channels:
            if self._channels.get(channel.mailbox) is channel:
                del self._channels[channel.mailbox]
        raise error

    def _schedule_channel(self, channel: Channel) -> None:
        if not channel.is_scheduled:
            queue = self._queues[1 if channel.failure_count else 0]
            queue.ready.notify()
            channel.is_scheduled = True
            queue.channels.append(channel)
            # An interrupt may prevent this notification, and a signal handler's flush may have used up the first.
            queue.ready.notify()

    def _wait_or_raise(self, channel: Channel, predicate: Callable[[], bool]) -> None:
        if error := self._wait_until(channel, predicate, time.monotonic()):
            self._report_error(error, [] if error.retryable else [channel])

    def _wait_until(self, channel: Channel, predicate: Callable[[], bool], start_time: float) -> PostriderError | None:
        """Returns the failure of `channel` or a timeout, if either precedes `predicate`."""
        while not predicate():
            if error := channel.describe_failure():
                return error
            if self._is_closed:
                message = f"the sender was closed with {len(channel.bodies)} buffered messages for {channel.mailbox!r}"
                return PostriderError("CANCELLED", message, outcome="unknown")
            timeout_seconds = self._pool.timeout_seconds
            remaining_seconds = max(start_time, channel.progress_time) + timeout_seconds - time.monotonic()
            if remaining_seconds <= 0:
                message = (
                    f"no progress for mailbox {channel.mailbox!r} in {timeout_seconds} s; last error: {channel.error}"
                )
                return PostriderError("TIMEOUT", message, retryable=True, outcome="unknown")
            wait_time = time.monotonic()
            self._await_progress(min(remaining_seconds, MIN_BLOCK_SECONDS))
            # A late wake-up follows a pause of this process, which is a silence.
            now = time.monotonic()
            if now < wait_time + 2 * MIN_BLOCK_SECONDS:
                get_producer().blocked_seconds += max(0, now - max(wait_time, start_time + MIN_BLOCK_SECONDS))
        return None

    def _await_progress(self, timeout_seconds: float) -> None:
        try:
            self._progress.wait(timeout_seconds)
        except BaseException:
            # A signal handler can raise inside `wait` before that has acquired the lock again.
            try:
                self._progress.notify(0)
            except RuntimeError:
                self._lock.acquire()
            raise

    def _run_queue(self, queue: SendQueue) -> None:
        pool = self._pool
        while True:
            with self._lock:
                queue.ready.wait_for(lambda: queue.channels or self._is_closed)
                if self._is_closed:
                    break
                runs = queue.take_runs(pool.get_upload_rate())
            if queue is self._queues[1] and (pool is self._pool or all(channel.failure_count == 1 for channel in runs)):
                # The search for a node that reaches these mailboxes must not take the others away from a working one.
                self._close_copy(pool)
                pool = self._pool.create_copy()
            unopened: Runs = {channel: [] for channel in runs if channel.handle is None}
            self._post_items(pool, unopened, self._open_channels)
            opened = {channel: bodies for channel, bodies in runs.items() if channel.handle and bodies}
            self._post_items(pool, opened, self._send_runs)
            failure_count = min(channel.failure_count for channel in runs)
            if failure_count and queue is self._queues[1]:
                time.sleep(compute_retry_delay(failure_count))
            with self._lock:
                for channel in runs:
                    channel.is_scheduled = False
                    if (channel.bodies or channel.handle is None) and not channel.has_failed():
                        self._schedule_channel(channel)
        self._close_copy(pool)

    def _close_copy(self, pool: ConnectionPool) -> None:
        if pool is not self._pool:
            pool.close()

    def _open_channels(self, pool: ConnectionPool, runs: Runs) -> Any:
        items = [self._identity | {"mailbox": channel.mailbox} for channel in runs]
        for channel, item in zip(runs, items):
            opening = self._openings.get(channel.mailbox)
            if opening and opening.channel_id != channel.id:
                # A node may still hold a request of the failed predecessor, which must not take the new sequences.
                item["replacedChannelId"] = opening.channel_id
            elif opening and channel.has_client:
                item.update(channel=opening.handle, location=channel.location)  # The node then needs no directory.
        query = {"clientId": self._reporter.client_id} if self._reporter.client_id else {}
        results = pool.call_once("POST", "/v1/channels", query, json.dumps(items))
        for channel, result in zip(runs, results):
            channel.has_client |= bool(query) and "error" not in result
        return results

    def _send_runs(self, pool: ConnectionPool, runs: Runs) -> Any:
        query: dict[str, Any] = {"clientId": self._reporter.client_id}
        query["timeoutMs"] = max(channel.get_attempt_timeout_ms() for channel in runs)
        body = f"[{','.join(channel.format_item(bodies) for channel, bodies in runs.items())}]"
        query["clockMs"] = read_clock_ms()
        return pool.call_once("POST", "/v1/messages", query, body, self._notify_waiters)

    def _create_promises(self, channel_ids: list[str]) -> dict[str, Any]:
        with self._lock:
            now_ms = read_clock_ms()
            channels = list(map(self._channels_by_id.get, channel_ids))
            # A query can overtake the response that names a new channel.
            is_opening = None in channels and any(channel.is_opening() for channel in self._channels.values())
            unknown = {"promiseMs": 0 if is_opening else now_ms}
            promises = [channel.create_promise(now_ms) if channel and channel.id else unknown for channel in channels]
            return {"clockMs": now_ms, "promises": promises}

    def _is_handled(self, channel: Channel) -> bool:
        if channel.has_failed() or self._is_closed:
            return True
        try:
            query = {"channel": channel.handle, "waitMs": _REPLY_WAIT_MS}
            return not channel.bodies and self._pool.call_once("GET", "/v1/channels/outputs", query)["isComplete"]
        except PostriderError as error:
            return not error.retryable

    def _post_items(self, pool: ConnectionPool, runs: Runs, post: Callable[[ConnectionPool, Runs], Any]) -> None:
        if not runs or self._is_closed:
            return
        try:
            response = post(pool, runs)
            results = [parse_error(result["error"]) if "error" in result else result for result in response]
            if any(isinstance(result, PostriderError) and result.code == "TIMEOUT" for result in results):
                pool.switch_node()  # This node may be partitioned from the mailbox.
        except PostriderError as error:
            if len(runs) > 1 and error.code in CONTENT_ERROR_CODES:
                # One item can fail the parsing of the whole request.
                items = list(runs.items())
                self._post_items(pool, dict(items[: len(items) // 2]), post)
                self._post_items(pool, dict(items[len(items) // 2 :]), post)
                return
            results = [error] * len(runs)
        with self._lock:
            for (channel, bodies), result in zip(runs.items(), results):
                channel.apply_result(bodies, result)
                if channel.has_failed() and channel.id:
                    self._channels_by_id[channel.id] = Channel(channel.mailbox)  # It reports no message.
                elif not bodies and not isinstance(result, PostriderError) and not self._is_closed:
                    self._record_opening(pool, channel, result)
            # A producer holds the interpreter lock while it encodes. If a full request is ready, it is written before
            # the producer wakes, so that encoding overlaps with the node's work.
            if any(channel.error or channel.buffered_bytes < BATCH_BYTES for channel in runs):
                self._progress.notify_all()

    def _record_opening(self, pool: ConnectionPool, channel: Channel, result: dict[str, Any]) -> None:
        if previous := self._openings.get(channel.mailbox):
            self._channels_by_id.pop(previous.channel_id, None)
        self._openings[channel.mailbox] = _Opening(result["channel"], channel.id)
        self._channels_by_id[channel.id] = channel
        if not self._reporter.client_id:
            self._reporter.start_polling(pool, result["clientId"])
            pool.on_mailbox_used(channel.mailbox)
        if not channel.has_client and not channel.bodies:
            channel.handle = None  # Timers await the first message only if the opening has named the client.

    def _notify_waiters(self) -> None:
        with self._lock:
            self._progress.notify_all()


def _combine_errors(errors: list[PostriderError]) -> PostriderError:
    """A timeout must not hide the error of a channel that has discarded messages, which is reported only once."""
    first, *others = sorted(errors, key=lambda error: error.retryable)
    suffix = f"; sends to {len(others)} more mailboxes failed" if others else ""
    outcome = "unknown" if any(error.outcome == "unknown" for error in errors) else "notApplied"
    return PostriderError(first.code, first.message + suffix, first.retryable, outcome)
