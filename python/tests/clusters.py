"""Starts real clusters for the tests, with the checkout's launcher."""

import functools
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PATIENCE_SECONDS = 300
# As in the Java tests' FreePorts, each process claims a block of ports by listening on the first of them.
BLOCKS = range(10_000, 32_768 - 400, 400)
PORTS_FOR_A_CLUSTER = 40


def wait_until(condition: Callable[[], object], what: str) -> None:
    gives_up_at = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        assert time.monotonic() < gives_up_at, f"Waited too long for {what}"
        time.sleep(0.05)


@dataclass
class Cluster:
    folder: Path
    urls: list[str]
    pids: list[int]

    def signal(self, node: int, number: signal.Signals) -> None:
        os.kill(self.pids[node], number)

    def run(self, *arguments: object) -> str:
        """Runs a command against the cluster, and returns its output."""
        command = [str(word) for word in (ROOT / "windlass", *arguments, "--url", self.urls[0])]
        result = subprocess.run(command, env=_environment(), capture_output=True, text=True, timeout=PATIENCE_SECONDS)
        assert result.returncode == 0, result.stderr
        return result.stdout


@contextmanager
def cluster_in(folder: Path, nodes: int, *options: object) -> Iterator[Cluster]:
    folder.mkdir(parents=True, exist_ok=True)
    data, log = folder / "data", folder / "cluster.log"
    command = [ROOT / "windlass", "cluster", "--nodes", nodes, "--data", data, "--port", _free_ports(), *options]
    with log.open("w") as out:
        process = subprocess.Popen(list(map(str, command)), env=_environment(), stdout=out, stderr=out)
    cluster = Cluster(data, [], [])
    try:
        wait_until(lambda: "Ready at" in log.read_text() or process.poll() is not None, "the cluster")
        assert process.poll() is None, log.read_text()
        for node in json.loads((data / "cluster.json").read_text())["nodes"]:
            cluster.urls.append(node["url"])
            cluster.pids.append(node["pid"])
        yield cluster
    finally:
        process.terminate()
        with suppress(subprocess.TimeoutExpired):
            process.wait(PATIENCE_SECONDS)
        process.kill()
        for node_folder in data.glob("node-*"):
            shutil.rmtree(node_folder, ignore_errors=True)


def _environment() -> dict[str, str]:
    return os.environ | {"WINDLASS_JAVA_OPTS": "-Xmx768m -XX:ActiveProcessorCount=2"}


def _free_ports() -> int:
    for first in _unused_starts():
        with suppress(OSError):
            for port in range(first, first + PORTS_FOR_A_CLUSTER):
                socket.create_server(("127.0.0.1", port)).close()
            return first
    raise AssertionError("This process's block has no free ports left")


@functools.cache
def _unused_starts() -> Iterator[int]:
    first = _claim().getsockname()[1]
    return iter(range(first + 1, first + BLOCKS.step - PORTS_FOR_A_CLUSTER, PORTS_FOR_A_CLUSTER))


@functools.cache
def _claim() -> socket.socket:
    for port in BLOCKS:
        with suppress(OSError):
            return socket.create_server(("127.0.0.1", port))
    raise AssertionError("Every block of ports is claimed")
