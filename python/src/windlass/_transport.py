"""Sends a call to one node after another, until it has an answer or its time is up."""

import json
import logging
import os
import random
import re
import ssl
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

import urllib3
from urllib3 import BaseHTTPResponse

from ._nodes import Node, Nodes
from .errors import NoAnswer, Refused, WindlassError

T = TypeVar("T")
log = logging.getLogger("windlass")

CLUSTER_HEADER = "Windlass-Cluster"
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

    def target(self) -> str:
        query = {name: _spelled(value) for name, value in self.query.items() if value is not None}
        return self.path + ("?" + urlencode(query, doseq=True, quote_via=quote) if query else "")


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

    def __init__(self, urls: Iterable[str], token: str | None, ca: str | None, patience: float) -> None:
        if token is not None and not re.fullmatch("[!-~]+", token):
            raise ValueError("A token is one word of ASCII, and this one is not")
        self.patience = patience
        self.nodes = Nodes(urls, self._answers_probe)
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._tls = ssl.create_default_context(cafile=ca) if ca else None
        self._next_listing_at = 0.0
        self._lock = threading.Lock()
        self._open()

    def _open(self) -> None:
        self._process = os.getpid()
        self._pools = urllib3.PoolManager(num_pools=1_000, maxsize=MOST_CONNECTIONS_KEPT, ssl_context=self._tls)
        self._lookups = ThreadPoolExecutor(MOST_LOOKUPS_AT_ONCE, "windlass-lookup")

    def _leave_parent(self) -> None:
        """A forked process has none of its parent's threads, and must not read the replies on its connections."""
        if self._process != os.getpid():
            self._open()

    def close(self) -> None:
        """Frees the connections and threads. A later call opens new ones."""
        pools, lookups = self._pools, self._lookups
        self._open()
        lookups.shutdown(wait=False)
        pools.clear()

    def json(self, call: Call, patience: float | None = None) -> Any:
        return self.exchange(call, read_json, patience)

    def each(self, calls: Iterable[Call], read: Callable[[BaseHTTPResponse], T], at_once: int) -> Iterator[T]:
        """Makes several calls at a time, and yields their answers in order. A failure or an interrupt stops them all."""
        stop = threading.Event()
        under_way: deque[Future[T]] = deque()
        callers = ThreadPoolExecutor(at_once, "windlass-call")
        try:
            for call in calls:
                if len(under_way) == at_once:
                    yield under_way.popleft().result()
                under_way.append(callers.submit(self.exchange, call, read, stop=stop))
            while under_way:
                yield under_way.popleft().result()
        finally:
            stop.set()
            callers.shutdown(wait=False)

    def exchange(
        self,
        call: Call,
        read: Callable[[BaseHTTPResponse], T],
        patience: float | None = None,
        stop: threading.Event | None = None,
    ) -> T:
        """Returns what `read` makes of the first good reply. If `read` raises AttemptFailed, the call is repeated."""
        self._leave_parent()
        gives_up_at = time.monotonic() + (self.patience if patience is None else patience)
        has_key = "Idempotency-Key" in call.headers
        change, number, timeouts = uuid.uuid4(), 1, 0
        pause, may_be_stored = FIRST_PAUSE_SECONDS, False
        node = self.nodes.choose()
        while True:
            headers = {"Windlass-Attempt": f"{change}/{number}"} if call.numbers_attempts else {}
            # Windows wait for a call with a key, so it never gets longer to answer.
            timeout = call.timeout * 2 ** (0 if has_key else min(timeouts, MOST_TIMEOUT_DOUBLINGS))
            try:
                return self._attempt(node, call, headers, timeout, read)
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
            if (stop or threading.Event()).wait(random.uniform(pause / 2, pause)):
                raise NoAnswer(f"The call to {call.path} was given up")
            pause = min(2 * pause, LONGEST_PAUSE_SECONDS)
            node = self.nodes.choose(tried=[node])

    def json_by_deadline(self, call: Call, seconds: float) -> Any:
        """Asks a further node whenever one has failed or a third of the time has passed. The first answer counts."""
        if not seconds > 0:
            raise ValueError("deadline must be a number of seconds above 0")
        self._leave_parent()
        deadline = time.monotonic() + seconds
        attempts: dict[Future[Any], Node] = {}
        tried: list[Node] = []
        next_attempt_at, cause = 0.0, "no node has answered"

        def attempt(node: Node) -> Any:
            left = deadline - time.monotonic()
            if left <= 0:
                raise AttemptFailed("this program has too many lookups under way")
            return self._attempt(node, call, {}, left, read_json)

        while (now := time.monotonic()) < deadline:
            if now >= next_attempt_at:
                for slow in attempts.values():
                    slow.is_silent = True
                tried.append(self.nodes.choose(tried))
                attempts[self._lookups.submit(attempt, tried[-1])] = tried[-1]
                next_attempt_at = now + min(seconds / 3, ATTEMPT_SECONDS)
            left = min(next_attempt_at, deadline) - now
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
        self, node: Node, call: Call, headers: Mapping[str, str], timeout: float, read: Callable[[BaseHTTPResponse], T]
    ) -> T:
        try:
            response = self._pools.request(
                call.method,
                node.url + call.target(),
                body=call.body,
                headers={"Content-Type": "application/json", **self._headers, **call.headers, **headers},
                timeout=timeout,
                retries=False,
                preload_content=False,
            )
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
            raise AttemptFailed(str(error), timed_out=isinstance(error, urllib3.exceptions.ReadTimeoutError)) from error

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

    def status(self, patience: float | None = None) -> dict[str, Any]:
        status: dict[str, Any] = self.json(Call("GET", "/v1/status", {"recent": True}), patience)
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
            threading.Thread(target=list_nodes, name="windlass-nodes", daemon=True).start()

    def _answers_probe(self, url: str) -> bool:
        try:
            return self._pools.request("GET", url + "/health", timeout=PROBE_SECONDS, retries=False).status == 200
        except urllib3.exceptions.HTTPError:
            return False


def _spelled(value: object) -> object:
    return str(value).lower() if isinstance(value, bool) else value


def _detail_of(response: BaseHTTPResponse) -> str:
    try:
        return str(json.loads(response.read(MOST_PROBLEM_BYTES))["detail"])
    except (ValueError, KeyError, TypeError):
        return f"A reply with the status {response.status} is not from a Windlass node"
