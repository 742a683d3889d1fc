"""Runs docs/python.md as it stands, outside the checkout, and compares what its examples print."""

import os
import re
import shlex
import shutil
import subprocess
import sys
from importlib.metadata import version
from pathlib import Path
from xml.etree import ElementTree

from clusters import ROOT, cluster_in

PAGE = (ROOT / "docs/python.md").read_text(encoding="utf-8")


def blocks_of(language: str, text: str = PAGE) -> str:
    return "".join(re.findall(f"(?ms)^```{language}\n(.*?)^```", text))


def test_the_examples_print_what_the_page_shows(tmp_path: Path) -> None:
    shutil.copytree(ROOT / "docs", tmp_path / "docs")
    options = re.findall(r"windlass cluster --nodes 1 --data \S+ (.*)", blocks_of("sh"))[0]
    with cluster_in(tmp_path, 1, *shlex.split(options)) as cluster:
        before, after = PAGE.split("./windlass go-live")
        go_live = f"import subprocess; subprocess.check_output({[str(ROOT / 'windlass'), 'go-live']})\n"
        program = blocks_of("python", before) + go_live + blocks_of("python", after)
        # A busy test machine may miss a deadline that suits a payment.
        program = re.sub(r"deadline=[0-9.]+", "deadline=60", program)
        environment = os.environ | {"WINDLASS_URL": cluster.urls[0]}
        output = subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, env=environment, text=True)
    assert output == blocks_of("text")


def test_the_package_has_the_release_s_version() -> None:
    assert version("windlass") == ElementTree.parse(ROOT / "pom.xml").findtext("{*}version")
