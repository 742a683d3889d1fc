"""The writer's mark, on a clock that the tests move."""

import random

import pytest

from windlass._batches import span_of
from windlass._progress import QUEUE_PATIENCE, Progress, Timing

START = 1_000_000_000


class Program:
    def __init__(self, grace: int) -> None:
        self.now = START
        self.progress = Progress(lambda: self.now, Timing(0, 1_000, grace))
        self.mark = 0

    def pass_time(self, millis: int) -> None:
        """Reads the mark at each step, as the writer's thread would."""
        for step in [10] * (millis // 10) + [millis % 10]:
            self.now += step
            self.mark = max(self.mark, self.progress.mark())

    def send(self, times: list[int], taking: int) -> int:
        """Returns how many of the links the mark has passed before their verdict."""
        sending = self.progress.begin()
        self.progress.note_links(sending, span_of(times))
        self.pass_time(taking)
        self.progress.end(sending)
        return sum(time < self.mark for time in times)


def test_an_idle_writer_follows_the_clock() -> None:
    program = Program(grace=5_000)
    program.pass_time(7_500)
    assert program.mark == START + 2_000


@pytest.mark.parametrize("grace", [0, 200, 5_000])
@pytest.mark.parametrize("seed", range(10))
def test_links_that_queue_up_behind_slow_calls_are_never_passed(grace: int, seed: int) -> None:
    chance = random.Random(seed)
    program = Program(grace)
    due = START
    for call in range(3_000):
        delay = chance.randrange(1_100, 8_000) if call < 1_500 and chance.random() < 0.005 else 2
        if chance.random() < 0.3:
            with program.progress.waiting():
                program.pass_time(delay)
            delay = 2
        program.pass_time(max(0, due - program.now))
        times = list(range(due, program.now + 1, 10))[:20]
        assert program.send(times, taking=delay) == 0
        due = times[-1] + 10
    assert program.mark > program.now - grace - 1_100


def test_links_that_were_late_anyway_keep_no_window_open() -> None:
    program = Program(grace=1_000)
    program.send([program.now], taking=3_000)
    for _ in range(100):
        program.send([program.now - 60_000, program.now, program.now], taking=100)
    assert program.mark >= program.now - 2_100


def test_a_queue_that_gains_nothing_is_given_up() -> None:
    program = Program(grace=1_000)
    program.send([program.now], taking=30_000)
    late = [program.send([program.now - 30_000], taking=500) for _ in range(QUEUE_PATIENCE // 500 + 20)]
    assert not any(late[:-25])
    assert program.mark >= program.now - 2_600
