"""Measures how much of a virtual machine's processor time its host gives to others."""

import time
from collections import deque
from pathlib import Path

STAT = Path("/proc/stat")
REMEMBERED_SECONDS = 30


class Steal:
    def __init__(self) -> None:
        self.samples: deque[tuple[float, int, int]] = deque()

    def measure(self) -> None:
        if not STAT.exists():
            return
        user, nice, system, _idle, _iowait, irq, softirq, stolen = map(int, STAT.read_text().split()[1:9])
        now = time.monotonic()
        self.samples.append((now, stolen, user + nice + system + irq + softirq + stolen))
        while len(self.samples) > 2 and self.samples[1][0] < now - REMEMBERED_SECONDS:
            self.samples.popleft()

    def share(self) -> float:
        """Returns the share of the time that the cores wanted lately, and did not get."""
        if not self.samples:
            return 0
        (_, stolen_before, wanted_before), (_, stolen, wanted) = self.samples[0], self.samples[-1]
        return (stolen - stolen_before) / max(1, wanted - wanted_before)
