"""Runs tasks beside the calling thread.

The pools of `concurrent.futures` take no task once the main thread has returned, though other threads may go on for long.
"""

# Pyarrow loads this module when it first reads a frame, and it cannot be loaded after the main thread has returned.
import concurrent.futures.thread  # noqa: F401
import os
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from typing import TypeAlias, TypeVar

T = TypeVar("T")
Inbox: TypeAlias = SimpleQueue[Callable[[], None]]

MOST_IDLE_THREADS = 64

# Threads are used again, since starting one costs half as much as a whole lookup.
_idle: list[Inbox] = []
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_idle.clear)


def start(task: Callable[[], T]) -> Future[T]:
    """Runs a task on a thread that does not keep the program from ending. If there can be none, it runs on this one."""
    result: Future[T] = Future()

    def run() -> None:
        try:
            result.set_result(task())
        except Exception as error:
            result.set_exception(error)

    inbox = None if sys.is_finalizing() else _free_thread()
    if inbox is None:
        run()
    else:
        inbox.put(run)
    return result


def _free_thread() -> Inbox | None:
    try:
        return _idle.pop()
    except IndexError:
        inbox: Inbox = SimpleQueue()
    try:
        threading.Thread(target=_work, args=[inbox], name="windlass-call", daemon=True).start()
    except RuntimeError:
        # The system has too many threads, or this is an early Python 3.12 whose main thread has returned.
        return None
    return inbox


def _work(inbox: Inbox) -> None:
    inbox.get()()
    while len(_idle) < MOST_IDLE_THREADS:
        _idle.append(inbox)
        inbox.get()()
