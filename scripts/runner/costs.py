"""Keeps costs.tsv, the table of what each test class used in one full run."""

from pathlib import Path

from .pool import Cost

TABLE = Path(__file__).with_name("costs.tsv")
HEADER = "# Class, seconds, mean cores, peak GiB. 'scripts/test --record' writes this file.\n"


def read() -> dict[str, Cost]:
    rows = (line.split("\t") for line in TABLE.read_text().splitlines()[1:])
    return {name: Cost(*map(float, figures)) for name, *figures in rows}


def write(costs: dict[str, Cost]) -> None:
    rows = (f"{name}\t{cost.seconds:.0f}\t{cost.cores:.1f}\t{cost.gib:.1f}\n" for name, cost in sorted(costs.items()))
    TABLE.write_text(HEADER + "".join(rows))
