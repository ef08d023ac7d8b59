"""Tests of forks, interrupts, threads and repeated requests. PythonClientTest provides the cluster."""

import itertools
import multiprocessing
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from types import FrameType
from typing import Any
from unittest import mock

import postrider
from postrider.channel import Channel
from postrider.connection import ConnectionPool
from test_cluster import ClientTestCase, read_messages


def intercept_sends(interceptor: Callable[[Callable[[], Any]], Any]) -> Any:
    """Passes each POST /v1/messages to `interceptor`, as a function that performs it."""
    call_once = ConnectionPool.call_once

    def call_intercepted(pool: ConnectionPool, method: str, path: str, *arguments: Any) -> Any:
        def send_request() -> Any:
            return call_once(pool, method, path, *arguments)

        return interceptor(send_request) if path == "/v1/messages" else send_request()

    return mock.patch.object(ConnectionPool, "call_once", call_intercepted)


def run_forked(function: Callable[[], object]) -> int | None:
    """Returns the exit status."""
    child = multiprocessing.get_context("fork").Process(target=function, daemon=True)
    child.start()
    child.join(60)
    return child.exitcode


class FailureTest(ClientTestCase):
    def read_bodies(self, mailbox: str, message_count: int) -> list[Any]:
        subscription = self.client.open_subscription(mailbox, "reader")
        return [message.body for message in read_messages(subscription, message_count)]

    def open_backlog(self) -> postrider.Subscription:
        """Returns a subscription at the start of several pages."""
        with self.client.open_sender("backlog") as sender:
            for _ in range(sender.get_last_sequence("python/failure/backlog"), 1500):
                sender.send("python/failure/backlog", "x" * 1000)
        return self.client.open_subscription("python/failure/backlog", "reader")

    def test_forked_process_opens_its_own_connection(self) -> None:
        def open_subscription() -> None:
            events: list[str] = []
            sys.addaudithook(lambda event, _: events.append(event))
            self.client.open_subscription("python/failure/fork", "child")
            self.assertIn("socket.connect", events)

        self.client.open_subscription("python/failure/fork", "parent")
        self.assertEqual(run_forked(open_subscription), 0)

    def test_inherited_sender_refuses_messages(self) -> None:
        def use_sender() -> None:
            self.assertRaisesRegex(postrider.PostriderError, "fork", sender.send, "python/failure/fork", 1)
            sender.close()

        with self.client.open_sender("parent") as sender:
            self.assertEqual(run_forked(use_sender), 0)
            sender.send("python/failure/fork", 1)

    def test_interrupted_poll_skips_nothing(self) -> None:
        subscription = self.open_backlog()
        with mock.patch("postrider.subscription.decode_value", side_effect=KeyboardInterrupt):
            self.assertRaises(KeyboardInterrupt, subscription.poll, 60)
        self.assertEqual(subscription.poll(60)[0].sequence, 1)

    def test_interrupt_at_any_call_releases_the_connection_lock(self) -> None:
        def interrupt_call(*_: object) -> None:
            if next(call_indexes) == interrupted_index:
                raise KeyboardInterrupt

        pool = self.client._pool.create_copy()  # pyright: ignore[reportPrivateUsage]
        for interrupted_index in itertools.count():
            call_indexes = itertools.count()
            sys.settrace(interrupt_call)
            try:
                pool.switch_node()
                break
            except KeyboardInterrupt:
                thread = threading.Thread(target=pool.switch_node, daemon=True)
                thread.start()
                thread.join(30)
                self.assertFalse(thread.is_alive())
            finally:
                sys.settrace(None)
        pool.close()

    def test_reading_and_flushing_need_no_new_thread_at_exit(self) -> None:
        self.open_backlog()
        prelude = """
import postrider, threading
client = postrider.connect(timeout_seconds=30)
sender = client.open_sender("exiting")
def refuse_thread(_):
    raise RuntimeError("can't create new thread at interpreter shutdown")
threading.Thread.start = refuse_thread
"""
        for statement in [
            "assert client.open_subscription('python/failure/backlog', 'reader').poll(60)",
            "sender.send('python/failure/fork', 1)",
        ]:
            with self.subTest(statement):
                result = subprocess.run([sys.executable, "-B", "-c", prelude + statement], capture_output=True)
                self.assertEqual(result.returncode, 0, result.stderr)

    def test_send_during_close_is_refused(self) -> None:
        def flush_and_send() -> None:
            postrider.Sender.flush(sender)
            self.assertRaisesRegex(postrider.PostriderError, "closed", sender.send, "python/failure/close", 1)

        sender = self.client.open_sender("closing")
        with mock.patch.object(sender, "flush", flush_and_send):
            sender.close()

    def test_signal_handler_that_flushes_or_closes_within_a_send_loses_nothing(self) -> None:
        def run_handler_and_add(channel: Channel, *arguments: Any) -> None:
            handler()
            add_body(channel, *arguments)

        add_body = Channel.add_body
        with self.client.open_sender("signalled") as sender:
            sender.send("python/failure/flush", 1)
            with mock.patch.object(Channel, "add_body", run_handler_and_add):
                handler = sender.flush
                sender.send("python/failure/flush", 2)
            sender.flush()
            self.assertEqual(sender.get_last_sequence("python/failure/flush"), 2)
            with mock.patch.object(Channel, "add_body", run_handler_and_add):
                handler = sender.close
                self.assertRaisesRegex(postrider.PostriderError, "closed", sender.send, "python/failure/flush", 3)

    def test_signal_handler_that_flushes_after_the_notification_of_a_send_loses_nothing(self) -> None:
        def notify_and_run_handler(condition: threading.Condition, count: int = 1) -> None:
            notify(condition, count)
            if threading.current_thread() is threading.main_thread() and next(call_counts) == 0:
                sender.send("python/failure/fork", 1)
                sender.flush()

        notify = threading.Condition.notify
        call_counts = itertools.count()
        with self.client.open_sender("notified") as sender:
            sender.get_last_sequences(["python/failure/flush", "python/failure/fork"])
            with mock.patch.object(threading.Condition, "notify", notify_and_run_handler):
                sender.send("python/failure/flush", 1)
            sender.flush()
            self.assertEqual(sender.get_last_sequence("python/failure/flush"), 1)

    def test_blocked_flush_is_no_silence_of_another_sender_of_its_thread(self) -> None:
        with self.client.open_sender("blocked") as blocked, self.client.open_sender("watched") as watched:
            blocked.get_last_sequence("python/failure/flush")
            watched.send("python/failure/watched", "first")
            watched.flush()
            with intercept_sends(lambda send_request: time.sleep(4) or send_request()):
                blocked.send("python/failure/flush", 1)
                blocked.flush()
            watched.send("python/failure/watched", "last")
        self.assertEqual(self.read_bodies("python/failure/alarms", 1), ["last"])

    def test_interrupted_flush_or_close_keeps_its_errors(self) -> None:
        def interrupt_main_thread(condition: threading.Condition, timeout: float | None = None) -> bool:
            if threading.current_thread() is threading.main_thread():
                raise KeyboardInterrupt
            return wait(condition, timeout)

        wait = threading.Condition.wait
        for method in [postrider.Sender.flush, postrider.Sender.close]:
            sender = self.client.open_sender("interrupted")
            sender.send("python/failure/missing", 1)
            sender.get_last_sequence("python/failure/flush")
            released = threading.Event()
            with intercept_sends(lambda send_request: released.wait() and send_request()):
                sender.send("python/failure/flush", 1)
                with mock.patch.object(threading.Condition, "wait", interrupt_main_thread):
                    self.assertRaises(KeyboardInterrupt, method, sender)
                released.set()
            self.assertRaisesRegex(postrider.PostriderError, "MAILBOX_NOT_FOUND.*discarded$", sender.close)

    def test_interrupt_at_any_line_of_a_wait_stays_an_interrupt(self) -> None:
        def trace_wait(frame: FrameType, event: str, _: Any) -> Any:
            if frame.f_code is not threading.Condition.wait.__code__:
                return None
            if event == "line" and next(line_counts) == interrupted_count:
                raise KeyboardInterrupt
            return trace_wait

        released = threading.Event()
        with self.client.open_sender("traced") as sender:
            with intercept_sends(lambda send_request: released.wait() and send_request()):
                sender.send("python/failure/flush", 1)
                try:
                    for interrupted_count in range(20):
                        line_counts = itertools.count()
                        sys.settrace(trace_wait)
                        self.assertRaises(KeyboardInterrupt, sender.flush)
                finally:
                    sys.settrace(None)
                    released.set()

    def test_multiprocessing_child_flushes_after_its_last_thread(self) -> None:
        program = """
import multiprocessing, sys, threading, postrider
from concurrent.futures import ThreadPoolExecutor
method, mode = sys.argv[1:]
client = postrider.connect()
status_sender = client.open_sender("status") if mode == "module" else None
executor = ThreadPoolExecutor()

def send_late(sender):
    threading.main_thread().join()
    (sender or client.open_sender(method + mode)).send("python/failure/fork", 1)

def run_child():
    executor.submit(int).result()
    if mode == "module":
        client.open_sender(method + mode).send("python/failure/fork", 1)
    else:
        sender = client.open_sender(method + mode) if mode == "early" else None
        threading.Thread(target=send_late, args=[sender]).start()

if __name__ == "__main__":
    child = multiprocessing.get_context(method).Process(target=run_child)
    child.start()
    child.join()
    print(child.exitcode, client.open_sender(method + mode).get_last_sequence("python/failure/fork"))
"""
        with tempfile.NamedTemporaryFile("w", suffix=".py") as file:
            print(program, file=file, flush=True)
            for arguments in [("fork", "early"), ("fork", "late"), ("spawn", "late"), ("forkserver", "module")]:
                with self.subTest(arguments):
                    command = [sys.executable, "-B", file.name, *arguments]
                    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
                    self.assertEqual(result.stdout, "0 1\n", result.stderr)

    def test_request_that_a_proxy_repeats_succeeds(self) -> None:
        with intercept_sends(lambda send_request: send_request() and send_request()):
            with self.client.open_sender("repeated") as sender:
                sender.send("python/failure/repeat", 1)
        self.assertEqual(self.read_bodies("python/failure/repeat", 1), [1])

    def test_late_copies_do_not_change_a_subscription(self) -> None:
        call_once = ConnectionPool.call_once
        with mock.patch.object(ConnectionPool, "call_once", autospec=True, side_effect=call_once) as recorder:
            subscription = self.client.open_subscription("python/failure/close", "late")
            subscription.delete()
        requests = {call.args[1]: call.args for call in recorder.call_args_list if call.args[2] == "/v1/subscriptions"}
        call_once(*requests["POST"])
        self.assertRaisesRegex(postrider.PostriderError, "SUBSCRIPTION_NOT_FOUND", subscription.poll, 5)
        subscription = self.client.open_subscription("python/failure/close", "late")
        call_once(*requests["DELETE"])
        self.assertEqual(subscription.poll(), [])

    def test_interrupted_delete_cannot_follow_later_calls(self) -> None:
        subscription = self.client.open_subscription("python/failure/close", "interrupted")
        with mock.patch.object(ConnectionPool, "call_once", autospec=True, side_effect=SystemExit) as recorder:
            self.assertRaises(SystemExit, subscription.delete)
        subscription.delete()
        subscription = self.client.open_subscription("python/failure/close", "interrupted")
        [arguments] = [call.args for call in recorder.call_args_list if call.args[2] == "/v1/subscriptions"]
        with suppress(postrider.PostriderError):
            ConnectionPool.call_once(*arguments)
        self.assertEqual(subscription.poll(), [])

    def test_late_request_of_a_failed_channel_saves_nothing(self) -> None:
        def hold_request(send_request: Callable[[], Any]) -> Any:
            held_requests.append(send_request)
            raise postrider.PostriderError("INTERNAL", "injected", outcome="unknown")

        held_requests: list[Callable[[], Any]] = []
        with self.client.open_sender("reopened") as sender:
            with intercept_sends(hold_request):
                sender.send("python/failure/reopen", "discarded")
                self.assertRaisesRegex(postrider.PostriderError, "injected", sender.flush)
            self.assertEqual(sender.get_last_sequence("python/failure/reopen"), 0)
            with suppress(postrider.PostriderError):
                held_requests[0]()
            sender.send("python/failure/reopen", "confirmed")
        self.assertEqual(self.read_bodies("python/failure/reopen", 1), ["confirmed"])

    def test_last_sequence_is_read_from_the_mailbox_each_time(self) -> None:
        mailbox = "python/failure/sequence"
        with self.client.open_sender("rig") as earlier, self.client.open_sender("rig") as later:
            self.assertEqual(earlier.get_last_sequence(mailbox), 0)
            later.send(mailbox, 1)
            later.flush()
            self.assertRaisesRegex(postrider.PostriderError, "SENDER_FENCED", earlier.get_last_sequence, mailbox)

    def test_unparsable_body_fails_only_its_mailbox(self) -> None:
        def hold_request(send_request: Callable[[], Any]) -> Any:
            held.set()
            released.wait()
            return send_request()

        held, released = threading.Event(), threading.Event()
        with intercept_sends(hold_request), self.client.open_sender("bodies") as sender:
            sender.send("python/failure/other", 0)
            held.wait()
            with mock.patch("postrider.sender.encode_value", return_value="[" * 1001 + "]" * 1001):
                sender.send("python/failure/body", "nested too deeply for the node's parser")
            sender.send("python/failure/other", 1 << 4096)
            released.set()
            self.assertRaisesRegex(postrider.PostriderError, "(?s)failure/body.*discarded$", sender.flush)
        self.assertEqual(self.read_bodies("python/failure/other", 2), [0, 1 << 4096])

    def test_closed_sender_of_an_operator_releases_its_name(self) -> None:
        for token in [os.environ["OPERATOR_TOKEN"], os.environ["ISSUED_TOKEN"]]:
            with postrider.Client([self.client.get_node_url()], token) as client, client.open_sender("rig") as sender:
                sender.send("python/failure/owner", 1)
