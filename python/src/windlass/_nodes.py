"""The nodes that a client knows, and which of them to ask next."""

import threading
import time
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from functools import partial
from urllib.parse import urlsplit

from . import _threads

SECONDS_BETWEEN_PROBES = 0.5


@dataclass(eq=False)
class Node:
    url: str
    is_silent: bool = False
    rests_until: float = 0.0
    next_probe_at: float = 0.0


class Nodes:
    """Takes the nodes in turn. One that has fallen silent is avoided until it answers a probe. Safe for many threads."""

    def __init__(self, urls: Iterable[str], answers_probe: Callable[[str], bool]) -> None:
        self._given = [_checked(url) for url in urls]
        if not self._given:
            raise ValueError("A client needs the URL of at least one node")
        self._answers_probe = answers_probe
        self._lock = threading.Lock()
        # The node that was chosen longest ago comes first.
        self._nodes = [Node(url) for url in dict.fromkeys(self._given)]

    def __len__(self) -> int:
        return len(self._nodes)

    def choose(self, tried: Collection[Node] = ()) -> Node:
        """Prefers a node that answers, then one that this call has not tried, then one that has asked for no pause."""
        now = time.monotonic()
        with self._lock:
            due = [node for node in self._nodes if node.is_silent and now >= node.next_probe_at]
            for node in due:
                node.next_probe_at = float("inf")
            best = min(self._nodes, key=lambda node: (node.is_silent, node in tried, max(now, node.rests_until)))
            self._nodes.remove(best)
            self._nodes.append(best)
        for node in due:
            _threads.start(partial(self._probe, node))
        return best

    def learn(self, listed: Collection[str]) -> None:
        """Adopts the cluster's own list. If that has none of the given URLs, a proxy is in between, and it is ignored."""
        with self._lock:
            known = {node.url: node for node in self._nodes}
            if not known.keys().isdisjoint(listed):
                self._nodes = [known.get(url) or Node(url) for url in dict.fromkeys([*self._given, *listed])]

    def forget(self, node: Node) -> bool:
        """Drops a node that the cluster once listed, and tells whether it could. The given ones stay."""
        if node.url in self._given:
            return False
        with self._lock:
            self._nodes = [other for other in self._nodes if other is not node]
        return True

    def _probe(self, node: Node) -> None:
        if self._answers_probe(node.url):
            node.is_silent = False
        node.next_probe_at = time.monotonic() + SECONDS_BETWEEN_PROBES


def _checked(url: str) -> str:
    parts = urlsplit(url.strip())
    if parts.username is not None:
        raise ValueError("A node's URL cannot hold a user or a password. Give a token instead")
    if parts.scheme not in ("http", "https") or not parts.hostname or parts.query or parts.fragment or parts.port == 0:
        raise ValueError(f"{url!r} is not a node's URL, such as http://127.0.0.1:7400")
    return parts.geturl().rstrip("/")
