"""Finds test classes, runs each in a JVM of its own through JUnit's console launcher, and reads its report."""

import os
import re
from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from pathlib import Path
from xml.etree import ElementTree

from .pool import Cost, Ending, Job

ROOT = Path(__file__).resolve().parents[2]
LOGS = ROOT / "target/test-logs"
REPORT = "TEST-junit-jupiter.xml"

OWN_CORES_TAG = '@Tag("own-cores")'
OWN_CORES = 4
# A class that keeps more of its own cores busy gets twice as many, so that its nodes keep up on a slow machine too.
MOST_BUSY_OWN_CORES = 2.5
# Nodes use cores in bursts, and one that waits too long for a core counts as failed.
HEADROOM_FOR_NODES = 1.25
LEAST_CORES_FOR_NODES = 1.5
# Below this much processor time, the JVM's optimising compiler costs a class more than it saves: up to half of all.
CORE_SECONDS_TO_OPTIMISE = 80
UNMEASURED_TEST = Cost(seconds=20, cores=2, gib=1.5)
UNMEASURED_IT = Cost(seconds=120, cores=2, gib=4)


@dataclass(frozen=True)
class TestClass:
    module: str
    source: Path
    java_name: str

    @property
    def name(self) -> str:
        return f"{self.module}/{self.java_name.removeprefix('dev.windlass.').removeprefix(self.module + '.')}"

    @property
    def starts_nodes(self) -> bool:
        return self.java_name.endswith("IT")

    def matches(self, pattern: str) -> bool:
        names = self.module, self.source.stem, f"{self.module}/{self.source.stem}", self.name, self.java_name
        return any(fnmatchcase(name, pattern) for name in names)

    def charge(self, measured: Cost | None) -> Cost:
        cost = measured or (UNMEASURED_IT if self.starts_nodes else UNMEASURED_TEST)
        cores = max(LEAST_CORES_FOR_NODES, cost.cores * HEADROOM_FOR_NODES) if self.starts_nodes else max(1, cost.cores)
        if self.owns_cores():
            cores = OWN_CORES if cost.cores <= MOST_BUSY_OWN_CORES else 2 * OWN_CORES
        return Cost(cost.seconds, cores, max(0.5, cost.gib))

    def owns_cores(self) -> bool:
        return OWN_CORES_TAG in self.source.read_text(encoding="utf-8")

    def job(self, java: list[str], methods: list[str], measured: Cost | None) -> Job:
        folder = ROOT / self.module
        logs = LOGS / self.name
        libraries = (folder / "target/test-classpath").read_text()
        flags = [ROOT / ".mvn/test.flags", *folder.glob("src/test/test.flags")]
        is_brief = measured and not self.starts_nodes and measured.seconds * measured.cores < CORE_SECONDS_TO_OPTIMISE
        command = [
            *java,
            *(["-XX:TieredStopAtLevel=1"] if is_brief else []),
            f"-Dwindlass.repository={repository_of(libraries)}",
            *(f"@{file}" for file in flags),
            *("-cp", os.pathsep.join([f"{folder}/target/test-classes", f"{folder}/target/classes", libraries])),
            *("org.junit.platform.console.ConsoleLauncher", "execute", f"--select-class={self.java_name}"),
            *(f"--include-methodname=.*#{re.escape(method).replace(re.escape('*'), '.*')}" for method in methods),
            *("--fail-if-no-tests", "--disable-banner", "--disable-ansi-colors", f"--reports-dir={logs}"),
        ]
        return Job(self.name, command, folder, logs / "output.log", self.charge(measured), self.owns_cores())


def repository_of(class_path: str) -> str:
    """Returns Maven's local repository, which is where JUnit's jars lie."""
    return class_path.partition("/org/junit/")[0].rpartition(os.pathsep)[2]


def find_classes() -> list[TestClass]:
    return [
        TestClass(sources.parents[2].name, file, ".".join(file.relative_to(sources).with_suffix("").parts))
        for sources in sorted(ROOT.glob("*/src/test/java"))
        for file in sorted(sources.rglob("*.java"))
        if file.stem.endswith(("Test", "IT"))
    ]


@dataclass
class Outcome:
    passed: int = 0
    skipped: int = 0
    failures: list[str] = field(default_factory=list)


def outcome_of(ending: Ending) -> Outcome:
    """Counts a class's tests. A process that hung, crashed or ran no test counts as one failure."""
    outcome = Outcome()
    try:
        tests = list(ElementTree.parse(ending.job.log.with_name(REPORT)).iter("testcase"))
    except (OSError, ElementTree.ParseError):
        tests = []
    for test in tests:
        if problems := test.findall("failure") + test.findall("error"):
            outcome.failures.append(f"{test.get('name')}\n{summary_of(problems[0].text or '')}")
        elif test.find("skipped") is not None:
            outcome.skipped += 1
        else:
            outcome.passed += 1
    if ending.status is None:
        outcome.failures.append(f"It hung, and was killed after {ending.used.seconds:.0f} s.")
    elif not outcome.failures and (ending.status != 0 or not tests):
        outcome.failures.append(f"Its process ended with status {ending.status}, and reported {len(tests)} tests.")
    return outcome


def summary_of(trace: str) -> str:
    """Shortens a stack trace to the start of its message, and its first lines in our own code."""
    message, *frames = trace.strip().split("\n\tat ")
    # Pytest puts the message last, with an E before each line.
    message = "\n".join(re.findall(r"(?m)^E {3}(.*)", message)) or message
    ours = [f"at {frame.splitlines()[0]}" for frame in frames if frame.startswith("dev.windlass")]
    return "\n".join(f"  {line[:200]}" for line in message.splitlines()[:12] + ours[:3])
