"""Closes the open senders when the process ends, and makes its exit status 1 if that loses messages."""

import atexit
import gc
import io
import multiprocessing.util
import os
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import cache

from .errors import PostriderError

_close_functions: set[Callable[[], None]] = set()


def register_close(close: Callable[[], None]) -> None:
    _prepare_process(os.getpid())
    _close_functions.add(close)


def unregister_close(close: Callable[[], None]) -> None:
    _close_functions.discard(close)


@cache
def _prepare_process(process_id: int) -> None:
    _close_functions.clear()  # The threads of inherited senders do not survive a fork.
    if multiprocessing.parent_process():
        _prepare_child(process_id)
    else:
        callback = _ExitCallback(process_id)
        atexit.register(callback)
        # A child of a fork server has no parent_process while it imports the main module.
        multiprocessing.util.register_after_fork(callback, lambda _: _prepare_child(process_id))


def _prepare_child(process_id: int) -> None:
    """A multiprocessing child does not run atexit callbacks."""
    if os.getpid() == process_id:
        finalizer = multiprocessing.util.Finalize(None, _close_after_threads, [process_id], exitpriority=-100)
        if multiprocessing.util.is_exiting():
            finalizer()


def _close_after_threads(process_id: int) -> None:
    """Before Python 3.13, finalizers precede the end of threads. Joining those here would hang on an idle executor."""

    def join_threads() -> None:
        while threads := _list_other_threads():
            threads[0].join()
        _ExitCallback(process_id)()

    if threading.current_thread() is threading.main_thread() and not _list_other_threads():
        _ExitCallback(process_id)()
    else:
        threading.Thread(target=join_threads, name="postrider-exit", daemon=False).start()


def _list_other_threads() -> list[threading.Thread]:
    """Returns those for which the process waits."""
    current = threading.current_thread()
    return [
        thread for thread in threading.enumerate() if thread is not current and not thread.daemon and thread.is_alive()
    ]


class _ExitCallback:
    """An atexit callback cannot set the exit status. Its finalizer can, and runs after all other callbacks."""

    def __init__(self, process_id: int) -> None:
        self._process_id = process_id
        self._has_failed = False

    def __call__(self) -> None:
        while _close_functions and os.getpid() == self._process_id:
            try:
                _close_functions.pop()()
            except (PostriderError, KeyboardInterrupt) as error:
                self._has_failed = True
                print(f"postrider: the flush at exit failed: {str(error) or 'interrupted'}", file=sys.stderr)
        del self  # A traceback may keep this frame alive.

    def __del__(self) -> None:
        if self._has_failed:
            # os._exit would discard the buffers of the program's files.
            for stream in gc.get_objects():
                with suppress(Exception):
                    if isinstance(stream, io.IOBase) and stream.writable():
                        stream.flush()
            os._exit(1)
