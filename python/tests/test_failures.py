"""A live feed on four real nodes, while they are paused and killed."""

import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clusters import PATIENCE_SECONDS, cluster_in, wait_until

from windlass import Client, Link

GRACE_SECONDS = 4
MILLIS_BETWEEN_LINKS = 10


def now() -> int:
    return time.time_ns() // 1_000_000


def test_no_link_of_a_queue_is_late_or_counts_twice(tmp_path: Path) -> None:
    options = "--window", "1s", "--grace", f"{GRACE_SECONDS}s", "--max-retry-wait", "0s"
    # The client is given only the node that will be killed, and must learn of the others.
    with cluster_in(tmp_path, 4, *options) as cluster, Client(cluster.urls[0], patience=PATIENCE_SECONDS) as client:
        sent: list[int] = []
        stop = threading.Event()

        def feed() -> None:
            """Links fall due by a timetable, so they queue up while a call waits. The queue is sent bit by bit."""
            with client.writer("feed", timeout=PATIENCE_SECONDS) as writer:
                due = now()
                while not stop.wait(MILLIS_BETWEEN_LINKS / 1_000):
                    times = range(due, now(), MILLIS_BETWEEN_LINKS)[:100]
                    assert writer.send(Link(stamp, "hub", stamp) for stamp in times).rejected == []
                    sent.extend(times)
                    due += len(times) * MILLIS_BETWEEN_LINKS

        def await_fresh_links() -> None:
            since = now()
            wait_until(lambda: feeding.done() or (sent and sent[-1] > since + 1_000), "the feed")

        with ThreadPoolExecutor() as threads:
            feeding = threads.submit(feed)
            try:
                await_fresh_links()
                try:
                    cluster.signal(1, signal.SIGSTOP)
                    cluster.signal(2, signal.SIGSTOP)
                    time.sleep(2 * GRACE_SECONDS)
                finally:
                    cluster.signal(1, signal.SIGCONT)
                    cluster.signal(2, signal.SIGCONT)
                await_fresh_links()
                wait_until(lambda: client.status()["fully_replicated"], "all copies")
                cluster.signal(0, signal.SIGKILL)
                await_fresh_links()
                # The writer is still there, and its marks let windows close.
                client.publish(now())
            finally:
                stop.set()
            feeding.result()

        assert client.get("/v1/writers")["writers"] == []
        client.publish(sent[-1])
        expected = Counter(stamp // 1_000 for stamp in sent)
        assert {window: client.window(window).links for window in expected} == expected
        assert client.lookup(["hub"], deadline=PATIENCE_SECONDS).accounts[0].size == len(sent) + 1
