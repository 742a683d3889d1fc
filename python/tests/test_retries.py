"""How calls meet nodes that refuse, fall silent or cut a reply short. The nodes are stand-ins."""

import json
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest
from clusters import wait_until

from windlass import Client, NoAnswer, Refused, WindlassError

LOOKUP = b'{"window": 3, "as_of": 4, "results": []}'
RETRACTION = b'{"id": "r-1", "state": "pending", "until": 1, "window": null}'
SILENT, BROKEN = 0, 1


@dataclass
class StandIn:
    """Gives its replies in turn, and then repeats the last. In a body, END stands for the end mark."""

    replies: list[tuple[int, bytes]]
    url: str = ""
    cluster: str = "one"
    is_healthy: bool = False
    requests: list[tuple[dict[str, str], bytes]] = field(default_factory=list)


Start = Callable[..., StandIn]


@pytest.fixture
def start() -> Iterator[Start]:
    servers: list[ThreadingHTTPServer] = []
    ended = threading.Event()

    def start_node(*replies: tuple[int, bytes]) -> StandIn:
        node = StandIn(list(replies))

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if self.path in ("/health", "/live") or self.path.startswith("/v1/status"):
                    status, reply = (200 if node.is_healthy else 503), b'{"nodes": []}'
                else:
                    node.requests.append((dict(self.headers), body))
                    status, reply = node.replies.pop(0) if len(node.replies) > 1 else node.replies[0]
                if status == SILENT:
                    ended.wait()
                elif status != BROKEN:
                    self.send_response(status)
                    self.send_header("Windlass-Cluster", node.cluster)
                    self.end_headers()
                    self.wfile.write(reply.replace(b"END", f"{self.headers['Windlass-End-Mark']}\n".encode()))

            do_POST = do_GET

            def log_message(self, *_: Any) -> None:
                pass

        servers.append(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, args=[0.01]).start()
        node.url = f"http://127.0.0.1:{servers[-1].server_port}"
        return node

    yield start_node
    ended.set()
    for server in servers:
        server.shutdown()
        server.server_close()


def problem(status: int, detail: str = "not now") -> tuple[int, bytes]:
    return status, json.dumps({"detail": detail}).encode()


def test_every_attempt_has_the_same_key_and_body(start: Start) -> None:
    node = start((BROKEN, b""), problem(503), problem(429), (502, b"<html>"), (202, b'{"id"'), (202, RETRACTION))
    assert Client(node.url).retract(accounts=["a"]).id == "r-1"
    assert len(node.requests) >= 6
    assert len({(headers["Idempotency-Key"], body) for headers, body in node.requests}) == 1


def test_a_refusal_is_raised_with_its_cause(start: Start) -> None:
    with pytest.raises(Refused, match="no such kind") as raised:
        Client(start(problem(400, "no such kind")).url).retract(accounts=["a"])
    assert raised.value.status == 400


def test_a_refused_token_after_a_lost_reply_is_no_proof_that_nothing_happened(start: Start) -> None:
    with pytest.raises(NoAnswer, match="may have been accepted"):
        Client(start((BROKEN, b""), problem(401)).url).retract(accounts=["a"])


def test_patience_ends_with_the_last_cause(start: Start) -> None:
    with pytest.raises(NoAnswer, match="short of disk"):
        Client(start(problem(503, "short of disk")).url, patience=0.1).retract(accounts=["a"])


def test_a_silent_node_is_avoided_until_it_is_healthy(start: Start) -> None:
    silent, good = start((SILENT, b""), (200, LOOKUP)), start((200, LOOKUP))
    client = Client([silent.url, good.url])
    for _ in range(10):
        assert client.lookup([], deadline=60).window == 3
    assert len(silent.requests) == 1

    silent.is_healthy = True
    wait_until(lambda: client.lookup([], deadline=60) and len(silent.requests) > 1, "the node's return")


def test_a_lookup_ends_at_its_deadline(start: Start) -> None:
    with pytest.raises(NoAnswer, match="within 0.05 s"):
        Client(start((SILENT, b"")).url).lookup(["a"], deadline=0.05)


def test_a_client_keeps_to_its_cluster(start: Start) -> None:
    node = start((200, b"{}"))
    client = Client(node.url)
    client.get("/v1/tags")
    node.cluster = "another"
    with pytest.raises(Refused, match="another cluster"):
        client.get("/v1/tags")
    assert node.requests[-1][0]["Windlass-Cluster"] == "one"


@pytest.mark.parametrize("cut", [b"", b"account,label\n1,1\n", b"account,label\n1,1\n2,1"])
def test_an_export_that_a_proxy_has_cut_never_looks_whole(start: Start, cut: bytes) -> None:
    replies = (200, cut), (200, b"account,label\n1,1\n2,12\nEND")
    assert list(Client(start(*replies).url).export_frame("labels", 0)["label"]) == ["1", "12"]

    seen: list[dict[str, Any]] = []
    with pytest.raises(WindlassError, match="cut short"):
        seen.extend(Client(start(*replies).url).export_rows("labels", 0))
    assert all(row["account"] == "1" for row in seen)


def test_an_export_leaves_a_silent_node(start: Start) -> None:
    silent, good = start((SILENT, b"")), start((200, b"account,label\n1,1\nEND"))
    rows = Client([silent.url, good.url], patience=50).export_rows("labels", 0)
    assert list(rows) == [{"account": "1", "label": "1"}]


@pytest.mark.parametrize("url", ["127.0.0.1:7400", "", "ftp://127.0.0.1", "http://ann:secret@127.0.0.1"])
def test_a_wrong_url_is_refused_at_once(url: str) -> None:
    with pytest.raises(ValueError, match="URL") as raised:
        Client(url)
    assert "secret" not in str(raised.value)
