"""Runs tasks beside the calling thread.

The pools of `concurrent.futures` take no task once the main thread has returned, though other threads may go on for long.
"""

# Pyarrow loads this module when it first reads a frame, and it cannot be loaded after the main thread has returned.
import concurrent.futures.thread  # noqa: F401
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")


def start(name: str, task: Callable[[], T]) -> Future[T]:
    """Runs a task on a thread that does not keep the program from ending. If none can start, it runs on this one."""
    result: Future[T] = Future()

    def run() -> None:
        try:
            result.set_result(task())
        except Exception as error:
            result.set_exception(error)

    try:
        threading.Thread(target=run, name=f"windlass-{name}", daemon=True).start()
    except RuntimeError:
        # The system has too many threads, or this is an early Python 3.12 whose main thread has returned.
        run()
    return result
