"""Runs each file of the Python package's tests with pytest, against the package as its wheel installs it."""

import functools
import subprocess
import sys

from .junit import LOGS, REPORT, ROOT, TestClass
from .pool import Cost, Job

MODULE = "python"
INSTALLED = ROOT / "python/target/installed"


class PythonTests(TestClass):
    @property
    def starts_nodes(self) -> bool:
        return "cluster_in" in self.source.read_text(encoding="utf-8")

    def job(self, java: list[str], methods: list[str], measured: Cost | None) -> Job:
        logs = LOGS / self.name
        command = ["env", f"PYTHONPATH={INSTALLED}", str(interpreter()), "-m", "pytest", str(self.source)]
        command += ["--tb=short", f"--junitxml={logs / REPORT}", f"--basetemp={logs / 'tmp'}"]
        if "*" not in methods:
            command += ["-k", " or ".join(method.strip("*").replace("*", " and ") for method in methods)]
        return Job(self.name, command, ROOT / MODULE, logs / "output.log", self.charge(measured))


def find_files() -> list[TestClass]:
    return [PythonTests(MODULE, file, file.stem) for file in sorted(ROOT.glob(f"{MODULE}/tests/test_*.py"))]


@functools.cache
def interpreter() -> str | None:
    """Returns the Python that has the package's tools, or None after saying why there is none."""
    result = subprocess.run([sys.executable, ROOT / "scripts/python-env"], stdout=subprocess.PIPE, text=True)
    return result.stdout.strip() if result.returncode == 0 else None


def install_command() -> list[str]:
    wheel = next(ROOT.glob(f"{MODULE}/target/dist/*.whl"))
    options = ["--quiet", "--no-index", "--no-deps", "--upgrade", f"--target={INSTALLED}"]
    return [str(interpreter()), "-m", "pip", "install", *options, str(wheel)]
