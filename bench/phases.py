"""Shows where a step of machines.py spent its time: each phase's tail, the processors' shares, and the disks.

Give it the step's report. The machines' gauges are read from the file beside that.
"""

import argparse
import bisect
import collections
import gzip
import json
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean, median
from typing import Any

from gauges import Reading

Report = dict[str, Any]

SHARES = ("computing", "sending", "disk", "stolen", "waiting for the disk", "waiting for work", "the rest")
#: By the start of a gauge's name. Borrowed machines' other programs are the tunnels of their network.
KINDS = {
    "node disk": "disk",
    "kernel": "disk",
    "node plait-bulk": "sending",
    "node plait-copies": "sending",
    "interrupts": "sending",
    "others": "sending",
    "stolen": "stolen",
    "iowait": "waiting for the disk",
    "idle": "waiting for work",
    "script": "the rest",
}
#: The last machines are compared with all over this many seconds before the median finished.
LEAD_IN = 3


@dataclass
class Machine:
    number: int
    cores: int
    processor: str
    #: Their times count from the window's start.
    readings: list[Reading]

    def rates(self, start: float, end: float) -> Reading:
        """For each second, between the readings nearest those times."""
        times = [reading["time"] for reading in self.readings]
        at = min(bisect.bisect(times, start - 0.5), len(times) - 2)
        upto = min(max(bisect.bisect(times, end - 0.5), at + 1), len(times) - 1)
        first, last = self.readings[at], self.readings[upto]
        seconds = last["time"] - first["time"]
        return collections.defaultdict(
            float, {name: (total - first.get(name, 0)) / seconds for name, total in last.items()}
        )

    def shares(self, start: float, end: float) -> dict[str, float]:
        """In percent of all its cores."""
        shares = dict.fromkeys(SHARES, 0.0)
        for name, rate in self.rates(start, end).items():
            if name.startswith("cpu "):
                kinds = (kind for start, kind in KINDS.items() if name.startswith(start, 4))
                shares[next(kinds, "computing")] += 100 * rate / self.cores
        shares["the rest"] += 100 - sum(shares.values())
        return shares

    def stored_mb(self) -> float:
        return self.readings[-1]["used MB"] - self.readings[0]["used MB"]


def machines_of(record: Report) -> list[Machine]:
    def readings(machine: Report) -> list[Reading]:
        return [reading | {"time": reading["time"] - record["start"]} for reading in machine["readings"]]

    return [
        Machine(number, machine["cores"], machine["processor"], readings(machine))
        for number, machine in enumerate(record["machines"])
    ]


@dataclass
class Phase:
    name: str
    start: float
    #: When each machine finished it, the earliest first.
    ends: list[tuple[float, int]]

    def when(self, share: float) -> float:
        return self.ends[round(share * (len(self.ends) - 1))][0]


def phases_of(report: Report) -> Iterator[Phase]:
    """A build before 0.14.0 records none."""
    machines = [it | it["ends"] for it in report["machines"] if "ends" in it]
    began = min((it["check_began_s"] for it in machines), default=0.0)
    for name, start in [("written", 0.0), ("shown", 0.0), ("read", 0.0), ("checked", began)]:
        if ends := sorted((it[f"{name}_s"], it["part"]) for it in machines if it[f"{name}_s"]):
            yield Phase(name, start, ends)


def fullest_disks(machines: list[Machine], sites: int) -> list[float]:
    """What each site's fullest disk has stored, against its median."""
    each = len(machines) // sites
    stored = [[it.stored_mb() for it in machines[at : at + each]] for at in range(0, len(machines), each)]
    return [max(site) / max(median(site), 1) for site in stored]


def table(head: Iterable[str], rows: Iterable[Iterable[str]]) -> str:
    head = list(head)
    return "\n".join(f"| {' | '.join(row)} |" for row in [head, ["---"] * len(head), *rows])


def tail_and_shares(phase: Phase, machines: list[Machine]) -> list[str]:
    shares = [machine.shares(phase.start, phase.when(0.9)) for machine in machines]
    times = [phase.start, *map(phase.when, (0.5, 0.9, 1)), phase.when(1) - phase.when(0.9)]
    means = (fmean(it[name] for it in shares) for name in SHARES)
    return [phase.name, *(f"{time:.2f}" for time in times), *(f"{mean:.0f}" for mean in means)]


def the_last(phase: Phase, machines: list[Machine]) -> Iterator[list[str]]:
    """How the last machines differed from all, from just before half had finished until the end."""
    start, numbers = max(phase.start, phase.when(0.5) - LEAD_IN), [number for _, number in phase.ends]
    for who, some in [
        ("all", numbers),
        ("last tenth", numbers[-len(numbers) // 10 :]),
        ("last", numbers[-1:]),
    ]:
        rates = [machines[number].rates(start, phase.when(1)) for number in some]
        busy = fmean(
            machines[number].cores - it["cpu idle"] - it["cpu iowait"] - it["cpu stolen"]
            for number, it in zip(some, rates, strict=True)
        )
        stolen, disk, written = (
            fmean(it[name] for it in rates) for name in ("cpu stolen", "disk busy", "written MB")
        )
        kinds = collections.Counter(machines[number].processor for number in some)
        kind, count = kinds.most_common(1)[0]
        figures = f"{stolen:.2f}", f"{busy:.2f}", f"{written:.0f}", f"{100 * disk:.0f}"
        yield [phase.name, who, *figures, f"{count} of {len(some)} {kind}"]


def describe(report: Report, record: Report) -> Iterator[str]:
    machines, every = machines_of(record), list(phases_of(report))
    head = ["Phase", "From, s", "Half done", "90%", "The last", "Tail", *(f"{name}, %" for name in SHARES)]
    yield table(head, (tail_and_shares(phase, machines) for phase in every))
    head = ["Phase", "Machines", "Cores stolen", "Cores busy", "Disk, MB/s", "Disk busy, %", "Processors"]
    yield table(head, (row for phase in every for row in the_last(phase, machines)))
    rates = [machine.rates(0, report["seconds"]) for machine in machines]
    names = sorted({name for it in rates for name in it} - {"time"})
    columns = {name: sorted(it[name] for it in rates) for name in names}
    rows = (
        [name, *(f"{it:.2f}" for it in (fmean(all), median(all), all[-1]))] for name, all in columns.items()
    )
    yield table(["Each second of the window", "Mean", "Median", "Most"], rows)
    # The bare path keeps no files.
    if report["files"]:
        fullest = fullest_disks(machines, record["sites"])
        yield "Fullest disks against the median: " + ", ".join(f"{it:.2f}" for it in fullest)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="a file NN-BUILD-RATE.json of the first machine's --out")
    file = parser.parse_args().report
    record = json.loads(gzip.decompress(file.with_suffix(".gauges.gz").read_bytes()))
    print(*describe(json.loads(file.read_text()), record), sep="\n\n")


if __name__ == "__main__":
    main()
