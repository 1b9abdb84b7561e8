"""Draws the plots of docs/results.md, from files that each hold the output of `plait bench merge --json`."""

import argparse
import json
import math
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from plots import STYLE

Report = dict[str, Any]

# Each figure's key and label, and the most that it may be in a fresh run.
WAITS = [("ack_p99_ms", "acknowledgement p99, ms", 25), ("visible_p99_ms", "visibility p99, ms", 1000)]


def frame(axes: Axes, across: str, up: str, limit: int) -> None:
    axes.axhline(limit, color="grey", linestyle="--", linewidth=1, label="fresh")
    axes.set(xlabel=across, ylabel=up, yscale="log")
    axes.yaxis.set_major_formatter("{x:,g}")


def best_rates(by_size: dict[int, list[Report]], axes: Axes) -> None:
    kinds: dict[str, Callable[[Report], bool]] = {
        "fresh": lambda run: run["fresh"],
        "visible within 1 s": lambda run: run["visible_p99_ms"] <= 1000,
        "acknowledged": lambda run: True,
    }
    for label, counts in kinds.items():
        best = [
            max((run["acked_per_s"] for run in runs if counts(run)), default=math.nan)
            for runs in by_size.values()
        ]
        axes.plot(list(by_size), [rate / 1000 for rate in best], "o-", label=label)
    axes.set(xlabel="machines", ylabel="thousand writes a second", xticks=list(by_size), ylim=(0, None))
    axes.legend()


def rates(reports: list[Report], sheet: Figure) -> None:
    by_size = defaultdict(list)
    for report in sorted(reports, key=lambda report: (len(report["machines"]), report["rate"])):
        by_size[len(report["machines"])].append(report)
    first, *others = sheet.subplots(1, 3)
    best_rates(by_size, first)
    for axes, (key, label, limit) in zip(others, WAITS, strict=True):
        for machines, runs in by_size.items():
            offered = [run["rate"] / machines for run in runs]
            axes.plot(offered, [run[key] for run in runs], "o-", label=f"{machines} machines")
        frame(axes, "writes a second for each machine", label, limit)
        axes.legend()


def timeline(report: Report, marks: list[str], sheet: Figure) -> None:
    seconds = report["timeline"][: report["seconds"]]
    for axes, (key, label, limit) in zip(sheet.subplots(2, 1, sharex=True), WAITS, strict=True):
        axes.plot([each["second"] for each in seconds], [each[key] for each in seconds])
        frame(axes, "", label, limit)
        for second, what in (mark.split("=", 1) for mark in marks):
            axes.axvline(float(second), color="black", linewidth=0.5)
            if key == WAITS[0][0]:
                place = axes.get_xaxis_transform()
                axes.text(float(second) + 0.5, 0.97, what, transform=place, rotation=90, va="top")
    sheet.supxlabel("seconds", fontsize="medium")


def load(file: Path) -> Report:
    report: Report = json.loads(file.read_text(encoding="utf-8-sig"))
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+", help="runs at several rates and sizes, or one run")
    parser.add_argument("--out", type=Path, required=True, help="the plot, ending in .svg or .png")
    parser.add_argument(
        "--mark", action="append", default=[], metavar="SECOND=TEXT", help="a fault in one run"
    )
    options = parser.parse_args()
    reports = [load(file) for file in options.reports]
    with rc_context(STYLE):
        sheet = Figure((7, 4.5) if len(reports) == 1 else (10, 3), layout="constrained")
        if len(reports) == 1:
            timeline(reports[0], options.mark, sheet)
        else:
            rates(reports, sheet)
        sheet.savefig(options.out, dpi=130, metadata={"Date": None})


if __name__ == "__main__":
    main()
