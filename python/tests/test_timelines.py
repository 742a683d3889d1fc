"""Runs the timelines that the Java client's writer is tested with too. Their file explains the steps."""

import math
import re
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from clusters import ROOT

from windlass._batches import span_of
from windlass._progress import Progress, Sending, Timing
from windlass._replay import Replay

TEXT = (ROOT / "client/src/test/resources/writer-timelines.txt").read_text(encoding="utf-8")
TIMELINES = [block.splitlines() for block in TEXT.split("\n\n") if block.startswith("timeline")]
START = 1_000_000_000
LOOK = 10


class Program:
    def __init__(self, window: int, grace: int) -> None:
        self.now = self.queue = START
        self.highest_mark = -math.inf
        self.progress = Progress(lambda: self.now, Timing(0, window, grace))
        self.replay = Replay(lambda: self.now, False, lambda: None)
        self.threads: dict[str, ThreadPoolExecutor] = defaultdict(lambda: ThreadPoolExecutor(1))
        self.sendings: dict[str, Sending] = {}
        self.calls: dict[str, ExitStack] = defaultdict(ExitStack)

    def time(self, text: str) -> int:
        base, added = re.findall("^(now|queue|)(.*)", text)[0]
        return {"now": self.now, "queue": self.queue, "": START}[base] + int(added or 0)

    def hand(self, thread: str) -> Sending:
        if thread not in self.sendings:
            self.sendings[thread] = self.threads[thread].submit(self.progress.begin).result()
        return self.sendings[thread]

    def wait(self, millis: int) -> None:
        for step in [LOOK] * (millis // LOOK) + [millis % LOOK]:
            self.now += step
            self.progress.expect_look(self.now + LOOK)
            mark = self.replay.sent_until if self.replay.is_behind else self.progress.mark()
            self.highest_mark = max(self.highest_mark, mark)

    def run(self, step: str) -> None:
        match step.split():
            case ["repeat", count, *_]:
                for inner in step.split(":")[1].split(";") * int(count.rstrip(":")):
                    self.run(inner)
            case ["wait", millis]:
                self.wait(int(millis))
            case ["pause", millis]:
                self.now += int(millis)
            case ["next", millis]:
                self.queue += int(millis)
            case ["hand", thread]:
                self.hand(thread)
            case ["send", thread, *times]:
                span = span_of(map(self.time, times))
                self.progress.note_links(self.hand(thread), span)
                self.calls[thread].enter_context(self.replay.sending(span, self.progress.timing))
            case ["verdict" | "give-up" as outcome, thread]:
                self.progress.end(self.sendings.pop(thread), is_unanswered=outcome == "give-up")
                self.calls[thread].close()
            case ["call", thread]:
                self.calls[thread].enter_context(self.progress.waiting())
            case ["reply", thread]:
                self.calls[thread].close()
            case ["replaying" | "live" as state]:
                self.replay.learn(state == "replaying")
            case ["sent-until", time]:
                self.replay.note_sent_until(self.time(time))
            case ["caught-up"]:
                self.replay.note_caught_up()
            case ["ended"]:
                self.replay.note_ended()
            case ["mark", lowest, highest]:
                assert self.time(lowest) <= self.highest_mark <= self.time(highest), f"{step} at {self.now - START}"
            case _:
                raise ValueError(step)


@pytest.mark.parametrize("lines", TIMELINES, ids=lambda lines: lines[0].split(maxsplit=3)[3])
def test_the_mark_keeps_its_bounds(lines: list[str]) -> None:
    program = Program(*map(int, lines[0].split()[1:3]))
    for step in lines[1:]:
        program.run(step)
