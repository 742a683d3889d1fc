"""Runs commands side by side, as many as the machine's cores and memory allow."""

import contextlib
import math
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .steal import Steal

GIB = 2**30
# However much the host takes, this share of the cores is filled, so that a run still ends in time.
LEAST_SHARE_OF_CORES = 0.55


@dataclass(frozen=True)
class Cost:
    """A command's duration, the mean number of cores that it keeps busy, and its peak of memory."""

    seconds: float
    cores: float
    gib: float


@dataclass(frozen=True)
class Job:
    """A command, and its charge against the pool. One with own_cores runs on cores that no other job may use."""

    name: str
    command: list[str]
    folder: Path
    log: Path
    charge: Cost
    own_cores: bool = False

    @property
    def time_limit(self) -> float:
        return max(20 * 60, 10 * self.charge.seconds)


@dataclass(frozen=True)
class Ending:
    """How a job ended. Its status is None if it was killed for passing its time limit."""

    job: Job
    status: int | None
    used: Cost


def allowed_cores() -> set[int]:
    if sys.platform == "linux":
        return os.sched_getaffinity(0)
    return set(range(os.cpu_count() or 1))


def allowed_gib() -> float:
    """Returns three quarters of the memory of the machine, or of the container."""
    size = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    with contextlib.suppress(OSError, ValueError):
        size = min(size, int(Path("/sys/fs/cgroup/memory.max").read_text()))
    return 0.75 * size / GIB


class Running:
    """A job's processes. They form a process group, so that they can be measured and ended together."""

    def __init__(self, job: Job, cores: set[int]) -> None:
        def confine() -> None:
            os.setpgid(0, 0)
            if sys.platform == "linux":
                os.sched_setaffinity(0, cores)

        self.job = job
        self.cores = cores
        self.peak_gib = 0.0
        self.started = time.monotonic()
        with job.log.open("w") as log:
            self.process = subprocess.Popen(
                job.command, cwd=job.folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log, preexec_fn=confine
            )

    def poll(self) -> Ending | None:
        seconds = time.monotonic() - self.started
        hung = seconds > self.job.time_limit
        if hung:
            # A JVM answers this signal by printing its threads' stacks.
            os.kill(self.process.pid, signal.SIGQUIT)
            time.sleep(2)
            self.kill()
        pid, status, usage = os.wait4(self.process.pid, 0 if hung else os.WNOHANG)
        if pid == 0:
            return None
        self.process.returncode = os.waitstatus_to_exitcode(status)
        self.kill()
        used = Cost(seconds, (usage.ru_utime + usage.ru_stime) / seconds, self.peak_gib)
        return Ending(self.job, None if hung else self.process.returncode, used)

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(self.process.pid, signal.SIGKILL)


class Pool:
    def __init__(self, cores: set[int], gib: float, steal: Steal) -> None:
        self.steal = steal
        self.cores = cores
        self.gib = gib
        self.running: list[Running] = []

    def run(self, jobs: list[Job]) -> Iterator[Ending]:
        """Starts the longest jobs first, and yields each as it ends."""
        jobs = sorted(jobs, key=lambda job: -job.charge.seconds)
        # A job can own only cores that no running job may use. So owners go first, and hand their cores on.
        queues = [[job for job in jobs if job.own_cores], [job for job in jobs if not job.own_cores]]
        measured = 0.0
        try:
            while self.running or any(queues):
                self.start_what_fits(queues)
                time.sleep(0.05)
                if time.monotonic() > measured + 1:
                    self.measure_memory()
                    self.steal.measure()
                    measured = time.monotonic()
                for run in list(self.running):
                    if ending := run.poll():
                        self.running.remove(run)
                        yield ending
        finally:
            for run in self.running:
                run.kill()

    def start_what_fits(self, queues: list[list[Job]]) -> None:
        for queue in queues:
            while queue and (cores := self.cores_for(queue[0])):
                if self.running and queue[0].charge.gib + sum(run.job.charge.gib for run in self.running) > self.gib:
                    return
                self.running.append(Running(queue.pop(0), cores))

    def cores_for(self, job: Job) -> set[int]:
        """Returns the cores on which a job can start now, or none. One that is too large for the pool runs alone."""
        owned = {core for run in self.running if run.job.own_cores for core in run.cores}
        if job.own_cores:
            unused = sorted(self.cores.difference(*(run.cores for run in self.running)))
            count = min(int(job.charge.cores), len(self.cores))
            fits = count <= len(unused) and len(owned) + count <= len(self.cores) / 2
            return set(unused[:count]) if fits or not self.running else set()
        load = job.charge.cores + sum(run.job.charge.cores for run in self.running if not run.job.own_cores)
        # Tests that wait for real nodes should not also wait for cores that the host does not give.
        room = len(self.cores - owned) * max(LEAST_SHARE_OF_CORES, 1 - self.steal.share())
        return self.cores - owned if load <= math.ceil(room) or not self.running else set()

    def measure_memory(self) -> None:
        kib: Counter[int] = Counter()
        for line in subprocess.check_output(["ps", "-A", "-o", "pgid=", "-o", "rss="]).splitlines():
            group, size = map(int, line.split())
            kib[group] += size
        for run in self.running:
            run.peak_gib = max(run.peak_gib, kib[run.process.pid] * 1024 / GIB)
