"""Draws the three failures at scale, from the output of `plait bench table --json`.

It uses the rows `writers`, `files`, `stopped` and `batching`. Where several runs have a figure, each is a
dot and the line joins their medians.
"""

import argparse
import json
import math
import re
import statistics
import sys
from collections import defaultdict
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from typing import Any

from matplotlib import rc_context, ticker
from matplotlib.axes import Axes
from matplotlib.figure import Figure

Figures = list[tuple[str, float]]
Series = dict[int, list[float]]

STYLE: dict[Any, object] = {
    "axes.grid": True,
    "axes.spines.right": False,
    "axes.spines.top": False,
    "font.size": 9,
    "grid.alpha": 0.3,
    # Text stays text, and the same figures give the same file.
    "svg.fonttype": "none",
    "svg.hashsalt": "plait",
}


class MissingError(Exception):
    """The input lacks a row of the table."""


def series(figures: Figures, pattern: str, row: str) -> Series:
    """The values of the figures whose names match, by the number that the pattern captures."""
    found: Series = defaultdict(list)
    for what, value in figures:
        if match := re.fullmatch(pattern, what):
            found[int(match[1])].append(value)
    if not found:
        raise MissingError(row)
    return found


def draw(axes: Axes, points: Series, across: str, up: str, scale: str = "log") -> None:
    """Leaves the vertical axis linear and starting at zero."""
    places = sorted(points)
    (line,) = axes.plot(places, [statistics.median(points[place]) for place in places])
    for place in places:
        axes.plot([place] * len(points[place]), points[place], "o", color=line.get_color(), markersize=4)
    axes.set(xlabel=across, ylabel=up, xscale=scale, ylim=(0, 1.25 * max(map(max, points.values()))))
    axes.set_xticks(places, [ticker.EngFormatter(sep="")(place) for place in places])
    axes.minorticks_off()


def look_ups(figures: Figures, sheet: Figure) -> None:
    left, right = sheet.subplots(1, 2)
    writers = series(figures, r"look-up p99: \d+ files from (\d+) writers", "writers")
    draw(left, writers, "writers of the same files", "look-up p99, ms")
    draw(right, series(figures, r"look-up p99: (\d+) files", "files"), "files", "look-up p99, ms")
    sheet.suptitle("Look-up time against writers and files")


def stragglers(figures: Figures, sheet: Figure) -> None:
    pattern = r"visibility p99 at \d+/s with (\d+)% of the writers stopped"
    axes, points = sheet.subplots(), series(figures, pattern, "stopped")
    draw(axes, points, "writers stopped, %", "the others' visibility p99, ms", "symlog")
    axes.set_xlim(left=-0.1)
    sheet.suptitle("Visibility at the other sites against stragglers")


def batching(figures: Figures, sheet: Figure) -> None:
    for axes, what in zip(sheet.subplots(1, 2), ["syncs", "WAN messages"], strict=True):
        points = series(figures, rf"{what} per write at (\d+)/s", "batching")
        draw(axes, points, "writes a second", f"{what} per write")
        # A share of the fresh rate may lie too near the next for both to have a label.
        places = sorted(points)
        apart = [place for place, after in pairwise([*places, math.inf]) if after > 2.5 * place]
        axes.set_xticks(apart, [ticker.EngFormatter(sep="")(place) for place in apart])
        values = [value for runs in points.values() for value in runs]
        axes.set_ylim(min(values) / 2, max(values) * 2)
        axes.set_yscale("log", subs=[])
        axes.yaxis.set_major_locator(ticker.LogLocator(subs=[1, 3]))
        axes.yaxis.set_major_formatter("{x:g}")
    sheet.suptitle("Syncs and WAN messages against load, all nodes together")


PLOTS: dict[str, Callable[[Figures, Figure], None]] = {
    "look-ups": look_ups,
    "stragglers": stragglers,
    "batching": batching,
}


def load(file: Path) -> Figures:
    try:
        lines = filter(str.strip, file.read_text(encoding="utf-8-sig").splitlines())
        return [(figure["what"], float(figure["value"])) for figure in map(json.loads, lines)]
    except (OSError, ValueError, KeyError, TypeError) as error:
        sys.exit(f"cannot read {file} as the output of `plait bench table --json`: {error!r}")


def main() -> None:
    docs = Path(__file__).resolve().parents[1] / "docs"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tables", type=Path, nargs="+", help="files with one figure on each line")
    parser.add_argument("--out", type=Path, default=docs, help="the folder for the plots (%(default)s)")
    parser.add_argument("--format", choices=["svg", "png"], default="svg")
    options = parser.parse_args()
    figures, skipped = [figure for file in options.tables for figure in load(file)], list[str]()
    options.out.mkdir(parents=True, exist_ok=True)
    for name, plot in PLOTS.items():
        with rc_context(STYLE):
            sheet, file = Figure((7, 2.8), layout="constrained"), options.out / f"{name}.{options.format}"
            try:
                plot(figures, sheet)
            except MissingError as row:
                skipped.append(f"{file.name} needs the row `{row}`")
                continue
            sheet.savefig(file, dpi=130, metadata={"Date": None})
            print(file)
    sys.exit("\n".join(skipped) or None)


if __name__ == "__main__":
    main()
