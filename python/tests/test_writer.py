"""What a writer tells the cluster while its program makes calls. The cluster is a stand-in, with windows of 100 ms."""

import json
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pandas as pd
import pytest
from clusters import PATIENCE_SECONDS, wait_until

from windlass import Client, Link, Refused, _transport

WINDOW = 100
DAY = 86_400_000
MARKS_TO_WATCH = 8
PAYMENTS = pd.DataFrame({"payer": ["ann"], "time": [5]})


def now() -> int:
    return time.time_ns() // 1_000_000


@dataclass
class Request:
    path: str
    headers: dict[str, str]
    body: bytes


class StandIn:
    """Records the marks and all other requests. `status_of` may refuse those, or take its time."""

    def __init__(self) -> None:
        self.url = ""
        self.clock, self.is_replaying = "wall", False
        self.marks: list[int] = []
        self.rejected: list[dict[str, Any]] = []
        self.requests: list[Request] = []
        self.status_of: Callable[[Request], int] = lambda _: 200

    def answer(self, request: Request) -> tuple[int, dict[str, Any]]:
        reply = {
            **{"clock": self.clock, "replaying": self.is_replaying, "nodes": [], "time": now(), "cluster_time": now()},
            **{"window_ms": WINDOW, "grace_ms": 0, "first_open_window": 0, "promised_from_window": 0},
            **{"registered": False, "tags": [], "window": 0, "as_of": 0, "results": [], "rejected": self.rejected},
            "accepted": request.body.count(b"\n") - 1,
        }
        if request.path.startswith("/v1/writers/"):
            self.marks += [json.loads(request.body)["mark"]] if request.body else []
        elif request.path != "/v1/status":
            self.requests.append(request)
            return self.status_of(request), reply
        return 200, reply

    def mark_after_a_while(self) -> int:
        count = len(self.marks)
        wait_until(lambda: len(self.marks) > count + MARKS_TO_WATCH, "more marks")
        return max(self.marks)

    def batches(self) -> list[Request]:
        return [request for request in self.requests if request.path == "/v1/links"]


@pytest.fixture
def node() -> Iterator[StandIn]:
    stand_in = StandIn()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            # A client may have given its attempt up.
            with suppress(OSError):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, reply = stand_in.answer(Request(self.path.split("?")[0], dict(self.headers), body))
                self.send_response(status)
                self.end_headers()
                self.wfile.write(json.dumps(reply).encode())

        do_POST = do_DELETE = do_GET

        def log_message(self, *_: Any) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        stand_in.url = f"http://127.0.0.1:{server.server_port}"
        yield stand_in
        server.shutdown()


@contextmanager
def delayed(node: StandIn, path: str, call: Callable[[Client], object], on_writing_thread: bool) -> Iterator[int]:
    """Keeps refusing a call of a client that has a writer. Yields a time at which the call had begun."""
    is_over = threading.Event()
    node.status_of = lambda request: 200 if not request.path.startswith(path) else 400 if is_over.is_set() else 503
    with Client(node.url) as client, ThreadPoolExecutor(1) as thread:
        thread.submit(client.writer).result() if on_writing_thread else client.writer()
        outcome = thread.submit(call, client)
        try:
            wait_until(lambda: any(request.path.startswith(path) for request in node.requests), "the call")
            yield now()
        finally:
            is_over.set()
        assert isinstance(outcome.exception(), Refused)


@pytest.mark.parametrize(
    "path, call",
    [
        ("/v1/lookup", lambda client: client.lookup(["ann"], deadline=PATIENCE_SECONDS)),
        ("/v1/near", lambda client: client.near("ann", deadline=PATIENCE_SECONDS)),
        ("/v1/tags", lambda client: client.lookup_frame(PAYMENTS, "payer")),
        ("/v1/lookup-each", lambda client: client.lookup_frame(PAYMENTS, "payer")),
        ("/v1/near-each", lambda client: client.near_frame(PAYMENTS, "payer")),
        ("/v1/tags", lambda client: client.tag("fraud", ["ann"])),
        ("/v1/windows", lambda client: client.window()),
    ],
)
def test_windows_wait_for_a_call_that_scores_on_any_thread(node: StandIn, path: str, call: Any) -> None:
    with delayed(node, path, call, on_writing_thread=False) as began:
        assert node.mark_after_a_while() <= began


@pytest.mark.parametrize(
    "path, call",
    [
        ("/v1/path", lambda client: client.get("/v1/path")),
        ("/v1/retractions", lambda client: client.retract(accounts=["ann"])),
        ("/v1/labels", lambda client: list(client.export_rows("labels", 0))),
        ("/v1/links", lambda client: client.writer().send([("ann", "bob", now())])),
    ],
)
def test_windows_wait_for_any_call_of_a_thread_that_writes(node: StandIn, path: str, call: Any) -> None:
    with delayed(node, path, call, on_writing_thread=True) as began:
        assert node.mark_after_a_while() <= began


@pytest.mark.parametrize(
    "on_writing_thread, call",
    [
        (True, lambda client: client.window(7, wait=PATIENCE_SECONDS)),
        (True, lambda client: client.get("/v1/windows/7", {"wait": "1s"})),
        (False, lambda client: client.export_frame("links", 7)),
    ],
)
def test_no_window_waits_for_itself_or_for_a_reader_s_export(node: StandIn, on_writing_thread: bool, call: Any) -> None:
    with delayed(node, "/v1/windows", call, on_writing_thread) as began:
        wait_until(lambda: node.marks[-1] > began + WINDOW, "a later mark")


def test_windows_wait_from_a_call_s_first_link_while_the_rest_are_read(node: StandIn) -> None:
    def links() -> Iterator[Link]:
        began = now()
        wait_until(lambda: node.marks[-1] > began, "a later mark")
        yield Link("ann", "bob", now())
        began = now()
        assert node.mark_after_a_while() <= began
        yield Link("bob", "cy", began)

    with Client(node.url) as client:
        assert client.writer().send(links()).accepted == 2


@pytest.mark.parametrize("is_replaying", [False, True])
def test_a_change_asks_for_the_room_of_the_window_that_it_holds(node: StandIn, is_replaying: bool) -> None:
    node.is_replaying = is_replaying
    node.status_of = lambda request: 200 if "Windlass-Holding" in request.headers else 429
    with Client(node.url, patience=30) as client:
        client.writer().replayed_until(77)
        client.tag("fraud", ["ann"])
    assert int(node.requests[0].headers["Windlass-Holding"]) in node.marks


@pytest.mark.parametrize("key", [None, "monday"])
@pytest.mark.parametrize("is_replaying", [False, True])
def test_history_closes_the_windows_before_a_batch_that_needs_their_room(
    node: StandIn, is_replaying: bool, key: str | None
) -> None:
    def status_of(request: Request) -> int:
        if request.path == "/v1/watermark":
            node.marks.append(json.loads(request.body)["time"])
            return 200
        reached = max(mark for mark in node.marks if mark < 1_000 * DAY)
        oldest = int(request.body.splitlines()[1].split(b",")[2])
        assert reached <= oldest or request.headers["Idempotency-Key"] in accepted
        if reached < oldest:
            return 429
        accepted.add(request.headers["Idempotency-Key"])
        return 200

    accepted: set[str] = set()
    node.clock, node.is_replaying, node.status_of = "manual", is_replaying, status_of
    frame = pd.DataFrame({"src": "ann", "dst": "bob", "time": [day * DAY for day in (9, 5, 7) for _ in range(10_000)]})
    with Client(node.url, patience=30) as client:
        assert client.writer().send_frame(frame, in_order=True, key=key, time_unit="ms").accepted == len(frame)


def test_a_replaying_program_that_sends_fresh_links_is_told_to_say_so(
    node: StandIn, caplog: pytest.LogCaptureFixture
) -> None:
    node.is_replaying = True
    with Client(node.url) as client, client.writer() as writer:
        for _ in range(2):
            writer.send([("ann", "bob", now() + DAY)])
        assert max(node.marks) == 0
        assert caplog.text.count("caught_up()") == 1
        writer.caught_up()
        assert node.marks[-1] > 0


def test_the_same_links_under_a_key_make_the_same_batches(node: StandIn) -> None:
    frame = pd.DataFrame({"src": range(25_000), "dst": -7, "time": now()})
    with Client(node.url) as client, client.writer() as writer:
        writer.send_frame(frame, key="monday")
        writer.send_frame(frame.astype({"src": str}), key="monday")
        writer.send(frame.itertuples(index=False), key="monday")
        writer.send_frame(frame[::-1], key="monday")
        writer.send(frame[::-1].itertuples(index=False), key="monday")
    assert len({(batch.headers["Idempotency-Key"], batch.body) for batch in node.batches()}) == 3


def test_a_rejection_under_a_key_has_the_link_s_own_position(node: StandIn) -> None:
    node.rejected = [{"index": 0, "reason": "late"}]
    frame = pd.DataFrame({"src": ["b", "c", "a"], "dst": "z", "time": 5})
    with Client(node.url) as client, client.writer() as writer:
        assert writer.send_frame(frame, key="monday").rejected[0].index == 2
        assert writer.send(frame.itertuples(index=False), key="monday").rejected[0].index == 2


def test_a_key_that_was_used_for_other_links_adds_none(node: StandIn) -> None:
    node.status_of = lambda request: 422 if request.headers["Idempotency-Key"] == "monday/0" else 200
    with Client(node.url) as client, pytest.raises(Refused):
        client.writer().send([(number, 7, 5) for number in range(40_000)], key="monday")
    assert {batch.headers["Idempotency-Key"] for batch in node.batches()} == {"monday/0"}


def test_a_large_batch_gets_as_long_as_its_line_needs(node: StandIn) -> None:
    def arrives_slowly(_: Request) -> int:
        time.sleep(1.25 * _transport.ATTEMPT_SECONDS)
        return 200

    node.status_of = arrives_slowly
    with Client(node.url, patience=60) as client:
        assert client.writer().send([(number, 7, 5) for number in range(10_000)]).accepted == 10_000


def test_threads_go_on_after_the_main_thread_has_returned(node: StandIn) -> None:
    program = """
import sys, threading, pandas, windlass
client = windlass.Client(sys.argv[1])
writer = client.writer()
def go_on():
    threading.main_thread().join()
    print(writer.send([(1, 2, 3)]).accepted, client.lookup([1], deadline=60).window)
    print(writer.send_frame(pandas.DataFrame({"src": ["a"], "dst": "b", "time": 3})).accepted)
threading.Thread(target=go_on).start()
"""
    assert subprocess.check_output([sys.executable, "-c", program, node.url], text=True) == "1 0\n1\n"


@pytest.mark.parametrize(
    "call",
    [
        lambda client: client.retract(accounts=["ann"], seen=(0, DAY)),
        lambda client: client.retract(links=[("ann", "bob")], seen=(0, DAY)),
        lambda client: client.retract(accounts=["ann"], kind="card"),
        lambda client: client.publish(now() + DAY),
    ],
)
def test_a_likely_mistake_that_cannot_be_undone_is_not_sent(node: StandIn, call: Any) -> None:
    node.clock, node.status_of = "manual", lambda _: 400
    with Client(node.url) as client, pytest.raises(ValueError):
        call(client)
    assert node.requests == []
