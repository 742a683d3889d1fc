"""Sends a call to one node after another, until it has an answer or its time is up."""

import json
import logging
import os
import random
import re
import socket
import ssl
import struct
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import AbstractContextManager, ExitStack
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal, Protocol, TypeAlias, TypeVar
from urllib.parse import quote, urlencode

import urllib3
from urllib3 import BaseHTTPResponse

from . import _threads
from ._nodes import Node, Nodes
from .errors import NoAnswer, Refused, WindlassError

T = TypeVar("T")
Role: TypeAlias = Literal["scoring", "other", "wait for a window", "mark"]
log = logging.getLogger("windlass")

CLUSTER_HEADER = "Windlass-Cluster"
HOLDING_HEADER = "Windlass-Holding"
OTHER_CLUSTER = 412
OVERLOADED = 429
# 408 ends a body that came too slowly. 502 and 504 come from a proxy whose node is gone.
ASK_AGAIN = {408, OVERLOADED, 502, 503, 504}
# These say nothing about an earlier attempt: a token may have ended since, or another node may have had more memory.
ABOUT_ONE_ATTEMPT = {401, 403, 413}

ATTEMPT_SECONDS = 4.0
PROBE_SECONDS = 1.0
FIRST_PAUSE_SECONDS = 0.01
LONGEST_PAUSE_SECONDS = 1.0
REST_AFTER_REFUSAL_SECONDS = 5.0
SECONDS_BETWEEN_LISTINGS = 60.0
MOST_TIMEOUT_DOUBLINGS = 3
MOST_CONNECTIONS_KEPT = 64
MOST_LOOKUPS_AT_ONCE = 256
MOST_PROBLEM_BYTES = 1 << 16
LARGE_BODY_BYTES = 1 << 16
SOCKET_OPTIONS = [
    *urllib3.connection.HTTPConnection.default_socket_options,
    # Otherwise the body of an attempt that was given up would go on travelling, and slow the next attempt.
    (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)),
]


@dataclass(frozen=True)
class Call:
    method: str
    path: str
    query: Mapping[str, object] = field(default_factory=dict)
    body: bytes | None = None
    headers: Mapping[str, str] = field(default_factory=dict)
    timeout: float = ATTEMPT_SECONDS
    """How long a node may be silent in the first attempt."""
    numbers_attempts: bool = False
    """For a change without a key, so that an attempt which was given up cannot take effect after a later one."""

    role: Role = "other"
    """Tells the `Watcher` whether links may queue up behind the call."""
    stream_timeout: float | None = None
    """Takes the place of `timeout` once the reply has begun, for a body that cannot be asked for again."""

    def is_large(self) -> bool:
        return len(self.body or b"") >= LARGE_BODY_BYTES

    def target(self) -> str:
        query = {name: _spelled(value) for name, value in self.query.items() if value is not None}
        return self.path + ("?" + urlencode(query, doseq=True, quote_via=quote) if query else "")


class Watcher(Protocol):
    """Hears of the program's calls, since windows must wait for the links that queue up behind them."""

    def waiting(self, call: Call) -> AbstractContextManager[object]:
        """Surrounds a call. It is entered on the program's own thread."""

    def held_time(self, call: Call) -> int | None:
        """Returns the earliest time whose window the program may keep open until the call is answered."""


class AttemptFailed(Exception):
    """Another attempt may succeed."""

    def __init__(self, cause: str, status: int | None = None, timed_out: bool = False) -> None:
        super().__init__(cause)
        self.status = status
        self.timed_out = timed_out


def json_bytes(value: object) -> bytes:
    return json.dumps(value, separators=(",", ":"), ensure_ascii=False).encode()


def segment(name: str) -> str:
    """Escapes a name for a path."""
    if name in ("", ".", ".."):
        raise ValueError(f"{name!r} cannot be a name")
    return quote(name, safe="")


def new_key() -> str:
    return str(uuid.uuid4())


def read_json(response: BaseHTTPResponse) -> Any:
    try:
        return json.loads(response.read())
    except ValueError as error:
        raise AttemptFailed("the reply is cut short, or is not from a Windlass node") from error


class Transport:
    """Safe for many threads."""

    def __init__(
        self, urls: Iterable[str], token: str | None, ca: str | None, patience: float, watcher: Watcher
    ) -> None:
        if token is not None and not re.fullmatch("[!-~]+", token):
            raise ValueError("A token is one word of ASCII, and this one is not")
        self.patience = patience
        self._watcher = watcher
        self._seconds_per_byte = 0.0
        self.nodes = Nodes(urls, self._answers_probe)
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._tls = ssl.create_default_context(cafile=ca) if ca else None
        self._next_listing_at = 0.0
        self._lock = threading.Lock()
        self._open()

    def _open(self) -> None:
        self._pools = urllib3.PoolManager(
            num_pools=1_000, maxsize=MOST_CONNECTIONS_KEPT, ssl_context=self._tls, socket_options=SOCKET_OPTIONS
        )
        self._room_for_lookups = threading.Semaphore(MOST_LOOKUPS_AT_ONCE)
        # Last, so that no other thread of a forked process goes on with the parent's connections.
        self._process = os.getpid()

    def _leave_parent(self) -> None:
        """A forked process has none of its parent's threads, and must not read the replies on its connections."""
        if self._process != os.getpid():
            self._open()

    def close(self) -> None:
        """Frees the connections. A later call opens new ones."""
        pools = self._pools
        self._open()
        pools.clear()

    def json(self, call: Call, patience: float | None = None) -> Any:
        return self.exchange(call, read_json, patience)

    def each(self, calls: Iterable[Call], read: Callable[[BaseHTTPResponse], T], at_once: int) -> Iterator[T]:
        """Makes several calls at a time, and yields their answers in order. A failure or an interrupt stops them all."""
        stop = threading.Event()
        under_way: deque[Future[T]] = deque()

        def answer_to(call: Call, waiting: ExitStack) -> T:
            with waiting:
                return self._keep_trying(call, read, None, stop)

        try:
            for call in calls:
                if len(under_way) == at_once:
                    yield under_way.popleft().result()
                waiting = ExitStack()
                waiting.enter_context(self._watcher.waiting(call))
                under_way.append(_threads.start(partial(answer_to, call, waiting)))
            while under_way:
                yield under_way.popleft().result()
        finally:
            stop.set()

    def exchange(self, call: Call, read: Callable[[BaseHTTPResponse], T], patience: float | None = None) -> T:
        """Returns what `read` makes of the first good reply. If `read` raises AttemptFailed, the call is repeated."""
        with self._watcher.waiting(call):
            return self._keep_trying(call, read, patience, threading.Event())

    def _keep_trying(
        self, call: Call, read: Callable[[BaseHTTPResponse], T], patience: float | None, stop: threading.Event
    ) -> T:
        self._leave_parent()
        gives_up_at = time.monotonic() + (self.patience if patience is None else patience)
        has_key = "Idempotency-Key" in call.headers
        change, number, timeouts = uuid.uuid4(), 1, 0
        pause, may_be_stored = FIRST_PAUSE_SECONDS, False
        node = self.nodes.choose()
        while True:
            headers = {"Windlass-Attempt": f"{change}/{number}"} if call.numbers_attempts else {}
            # Room comes free only as windows close, so a call that keeps one open must get that window's room.
            if has_key and (held_time := self._watcher.held_time(call)) is not None:
                headers[HOLDING_HEADER] = str(held_time)
            try:
                sent_at = time.monotonic()
                timeout = max(call.timeout, min(self._timeout_of(call, has_key, timeouts), gives_up_at - sent_at))
                answer = self._attempt(node, call, headers, timeout, read)
                if has_key and call.is_large():
                    self._seconds_per_byte = (time.monotonic() - sent_at) / len(call.body or b"")
                return answer
            except Refused as refusal:
                if has_key and may_be_stored and refusal.status in ABOUT_ONE_ATTEMPT:
                    raise NoAnswer(f"An earlier attempt may have been accepted, and then: {refusal}") from refusal
                raise
            except AttemptFailed as failure:
                log.debug("%s: %s", node.url, failure)
                timeouts += failure.timed_out
                number += failure.status not in (OVERLOADED, 503)
                may_be_stored |= failure.status != OVERLOADED
                # An overload is the whole cluster's, so going to another node at once would only add to it.
                pause = LONGEST_PAUSE_SECONDS if failure.status == OVERLOADED else pause
                if time.monotonic() + pause > gives_up_at:
                    raise NoAnswer(f"No answer to {call.path}. The last attempt: {node.url}: {failure}") from failure
            if stop.wait(random.uniform(pause / 2, pause)):
                raise NoAnswer(f"The call to {call.path} was given up")
            pause = min(2 * pause, LONGEST_PAUSE_SECONDS)
            node = self.nodes.choose(tried=[node])

    def _timeout_of(self, call: Call, has_key: bool, timeouts: int) -> float:
        if not has_key:
            return call.timeout * (1 << min(timeouts, MOST_TIMEOUT_DOUBLINGS))
        # Windows wait for a call with a key, so it gets longer only for a large body, which may be on a slow line.
        # The time-out runs from when the system has taken the body, and not from when that has arrived.
        if not call.is_large():
            return call.timeout
        return max(call.timeout, 2 * len(call.body or b"") * self._seconds_per_byte) * (1 << timeouts)

    def json_by_deadline(self, call: Call, seconds: float) -> Any:
        """Asks a further node whenever one has failed or a third of the time has passed. The first answer counts."""
        if not seconds > 0:
            raise ValueError("deadline must be a number of seconds above 0")
        self._leave_parent()
        with self._watcher.waiting(call):
            return self._first_answer(call, seconds)

    def _first_answer(self, call: Call, seconds: float) -> Any:
        deadline = time.monotonic() + seconds
        attempts: dict[Future[Any], Node] = {}
        tried: list[Node] = []
        next_attempt_at, cause = 0.0, "no node has answered"
        room = self._room_for_lookups

        def attempt(node: Node) -> Any:
            try:
                return self._attempt(node, call, {}, max(deadline - time.monotonic(), FIRST_PAUSE_SECONDS), read_json)
            finally:
                room.release()

        while (now := time.monotonic()) < deadline:
            if now >= next_attempt_at:
                for slow in attempts.values():
                    slow.is_silent = True
                if room.acquire(timeout=0 if attempts else deadline - now):
                    tried.append(self.nodes.choose(tried))
                    attempts[_threads.start(partial(attempt, tried[-1]))] = tried[-1]
                else:
                    cause = "this program has too many lookups under way"
                now = time.monotonic()
                next_attempt_at = now + min(seconds / 3, ATTEMPT_SECONDS)
            left = max(0.0, min(next_attempt_at, deadline) - now)
            if not attempts:
                time.sleep(left)
            for ended in wait(attempts, left, FIRST_COMPLETED).done:
                try:
                    return ended.result()
                except AttemptFailed as failure:
                    cause = f"{attempts.pop(ended).url}: {failure}"
                    rounds = len(tried) // len(self.nodes)
                    next_attempt_at = time.monotonic() + min(rounds * FIRST_PAUSE_SECONDS, LONGEST_PAUSE_SECONDS)
        raise NoAnswer(f"No answer within {seconds} s: {cause}")

    def _attempt(
        self,
        node: Node,
        call: Call,
        headers: Mapping[str, str],
        timeout: float,
        read: Callable[[BaseHTTPResponse], T],
    ) -> T:
        request = partial(
            self._pools.request,
            call.method,
            node.url + call.target(),
            body=call.body,
            headers={"Content-Type": "application/json", **self._headers, **headers, **call.headers},
            timeout=call.stream_timeout or timeout,
            retries=False,
            preload_content=False,
        )
        try:
            if (timeout if call.is_large() else call.timeout) > 2 * ATTEMPT_SECONDS:
                # A probe shares the line, so it gets longer too as the call's time-out grows.
                response = self._reply_while_alive(node, request, timeout, max(ATTEMPT_SECONDS, timeout / call.timeout))
            else:
                response = request()
            node.is_silent = False
            try:
                self._require_success(node, response)
                return read(response)
            except BaseException:
                response.close()
                raise
        except urllib3.exceptions.HTTPError as error:
            node.is_silent = True
            if error.args and isinstance(error.args[0], ssl.SSLCertVerificationError):
                distrust = WindlassError(f"{node.url} is not trusted (see WINDLASS_CA): {error}")
                raise self._stranger(node, distrust) from error
            raise AttemptFailed(str(error), timed_out=_is_timeout(error)) from error

    def _reply_while_alive(
        self, node: Node, request: Callable[[], BaseHTTPResponse], timeout: float, probe_timeout: float
    ) -> BaseHTTPResponse:
        """Waits for a reply that may take long to begin, but leaves a node that answers no probe either."""
        gives_up_at = time.monotonic() + timeout
        reply = _threads.start(request)
        while not wait([reply], PROBE_SECONDS).done:
            has_stopped = len(self.nodes) > 1 and not self._answers_probe(node.url, "/live", probe_timeout)
            if not reply.done() and (has_stopped or time.monotonic() > gives_up_at):
                node.is_silent = True
                reply.add_done_callback(lambda late: None if late.exception() else late.result().close())
                raise AttemptFailed("the node is silent", timed_out=True)
        return reply.result()

    def _require_success(self, node: Node, response: BaseHTTPResponse) -> None:
        status = response.status
        if status // 100 == 2:
            if self._is_own_cluster(response.headers.get(CLUSTER_HEADER)):
                self._list_nodes_if_due()
                return
            status = OTHER_CLUSTER
        if status == OTHER_CLUSTER:
            advice = "After a restore, make a new client, and send again what came after the backup"
            raise self._stranger(node, Refused(status, f"{node.url} is in another cluster than before. {advice}"))
        detail = _detail_of(response)
        if status in ASK_AGAIN:
            node.rests_until = time.monotonic() + REST_AFTER_REFUSAL_SECONDS
            raise AttemptFailed(detail, status)
        raise Refused(status, detail)

    def _is_own_cluster(self, cluster: str | None) -> bool:
        """Keeps to the cluster that answers first, since no other has what that one has acknowledged."""
        if cluster is None or cluster == self._headers.get(CLUSTER_HEADER):
            return True
        with self._lock:
            self._headers = {CLUSTER_HEADER: cluster, **self._headers}
            return self._headers[CLUSTER_HEADER] == cluster

    def _stranger(self, node: Node, error: WindlassError) -> Exception:
        """The address of a node that has left may have gone to another cluster. Only a given address ends the call."""
        return AttemptFailed(str(error)) if self.nodes.forget(node) else error

    def status(self, patience: float | None = None, role: Role = "other") -> dict[str, Any]:
        status: dict[str, Any] = self.json(Call("GET", "/v1/status", {"recent": True}, role=role), patience)
        self.nodes.learn([node["url"] for node in status["nodes"] if node.get("url")])
        return status

    def _list_nodes_if_due(self) -> None:
        """Learns of the other nodes in the background, so that a client which was given one can do without it."""

        def list_nodes() -> None:
            try:
                self.status(patience=ATTEMPT_SECONDS)
            except WindlassError as error:
                log.debug("The nodes were not listed: %s", error)

        if time.monotonic() >= self._next_listing_at:
            self._next_listing_at = time.monotonic() + SECONDS_BETWEEN_LISTINGS
            _threads.start(list_nodes)

    def _answers_probe(self, url: str, path: str = "/health", timeout: float = PROBE_SECONDS) -> bool:
        try:
            return self._pools.request("GET", url + path, timeout=timeout, retries=False).status == 200
        except urllib3.exceptions.HTTPError:
            return False


def _is_timeout(error: urllib3.exceptions.HTTPError) -> bool:
    """One that ends the sending of a body comes wrapped in another error."""
    is_of_sending = any(isinstance(cause, TimeoutError) for cause in error.args)
    return is_of_sending or isinstance(error, urllib3.exceptions.ReadTimeoutError)


def _spelled(value: object) -> object:
    return str(value).lower() if isinstance(value, bool) else value


def _detail_of(response: BaseHTTPResponse) -> str:
    try:
        return str(json.loads(response.read(MOST_PROBLEM_BYTES))["detail"])
    except (ValueError, KeyError, TypeError):
        return f"A reply with the status {response.status} is not from a Windlass node"
