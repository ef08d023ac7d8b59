"""Closes the open senders when the process ends, and makes its exit status 1 if that loses messages."""

import atexit
import gc
import io
import multiprocessing.util
import os
import sys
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
        # A multiprocessing child does not run atexit callbacks.
        multiprocessing.util.Finalize(None, _ExitCallback(process_id), exitpriority=-100)
    else:
        atexit.register(_ExitCallback(process_id))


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
