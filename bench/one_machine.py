"""Measures the one-machine table of docs/results.md, and prints a line for each figure.

It needs 50 GB free in DIR, SeaweedFS's `weed`, and `cargo build --release --bins --example seaweedfs`.
`bench/plots.py` draws from the output of `--json`.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Figure = dict[str, Any]

ROOT = Path(__file__).resolve().parents[1]
RELEASE = ROOT / "target/release"
# The commit before any work on speed, and the steps that are repeated with it.
BASELINE = "ef01e15"
BASELINE_STEPS = ["4k", "mixed", "lone", "gets"]
COPIES = 6
# Each size's mean bytes, the share of the disk's limit that it must reach, and the rates among which its
# fresh rate is sought.
SIZES = {
    "4k": (4096, 0.5, [9_000, 14_000, 16_000, 18_000, 19_000, 20_000, 22_000]),
    "mixed": (22_160, 0.6, [1_800, 2_400, 3_000, 3_400, 3_700, 4_000, 4_400]),
}

# The `--seconds` of each row of `plait bench table`.
ROWS = {
    "lone": 12,
    "visibility": 10,
    "failover": 9,
    "stopped": 8,
    "crawl": 8,
    "flapping": 8,
    "hog": 30,
    "batching": 4,
    "gets": 15,
    "appends": 6,
    "writers": 9,
    "folder": 6,
    "files": 15,
    "hot-read": 9,
    "hot-append": 9,
    "watchers": 9,
    "short-sessions": 9,
    "gather": 9,
}

STEPS = ["warm-up", "limit", "steady", "seaweedfs", *SIZES, *ROWS, "baseline"]


def figure(what: str, value: float, unit: str = "") -> Figure:
    return {"what": what, "value": value, "unit": unit}


def figures_of(*command: object) -> list[Figure]:
    return [
        json.loads(line) for line in subprocess.check_output(list(map(str, command)), text=True).splitlines()
    ]


class Bench:
    def __init__(self, args: argparse.Namespace, plait: Path) -> None:
        self.args, self.plait = args, plait
        self.fresh_rate: int = args.rate
        # Bytes a second, once the step `limit` has run.
        self.limits: dict[str, float] = {}

    def run(self, *words: object) -> list[Figure]:
        return figures_of(self.plait, "bench", *words, "--json")

    def rest(self) -> None:
        """Lets the disk get over the gigabytes that it has just taken and freed."""
        os.sync()
        time.sleep(self.args.rest)

    def limit(self) -> list[Figure]:
        figures = self.run("limit", self.args.dir, "--seconds", self.args.seconds)
        rates = [each["value"] * 1e6 for each in figures if each["unit"] == "MB/s"]
        self.limits = dict(zip(["burst", "sustained", "slowest second's"], rates, strict=False))
        self.rest()
        return figures

    def steady(self) -> Iterator[Figure]:
        """Plain writes at the least share of the limit that a fresh rate must reach."""
        if not self.limits:
            yield from self.limit()
        rate = round(min(share for _, share, _ in SIZES.values()) * self.limits["sustained"] / 1e6)
        yield from self.run("limit", self.args.dir, "--seconds", self.args.seconds, "--steady", rate)
        self.rest()

    def seaweedfs(self) -> Iterator[Figure]:
        program = RELEASE / "examples/seaweedfs"
        for size in SIZES:
            yield from figures_of(program, self.args.dir, "--weed", self.args.weed, "--size", size)
            self.rest()

    def baseline(self) -> Iterator[Figure]:
        source = ROOT / "target/baseline"
        if not source.exists():
            archive = subprocess.check_output(["git", "archive", "--prefix=baseline/", BASELINE], cwd=ROOT)
            subprocess.run(["tar", "-x"], input=archive, cwd=source.parent, check=True)
        subprocess.run(["cargo", "build", "--release", "--target-dir=target"], cwd=source, check=True)
        old = Bench(self.args, source / "target/release/plait")
        for step in BASELINE_STEPS:
            yield from (each | {"what": f"baseline: {each['what']}"} for each in old.step(step))

    def hand_off(self, size: str, rate: int) -> Figure:
        load = f"--size={size} --rate={rate} --writers={self.args.writers} --seconds={self.args.seconds}"
        with tempfile.TemporaryDirectory(prefix="plait-bench-", dir=self.args.dir) as scratch:
            cluster = Path(scratch, "cluster")
            try:
                [report] = self.run("handoff", "--dev", cluster, *load.split())
            finally:
                subprocess.run([self.plait, "dev", "down", cluster], stdout=subprocess.DEVNULL, check=True)
        self.rest()
        return report

    def warm_up(self) -> list[Figure]:
        """A new virtual machine's first use of each page of memory costs a fault at its host."""
        report = self.hand_off("4k", self.fresh_rate)
        return [figure("warm-up: per server CPU-s", report["writes_per_server_cpu_s"])]

    def search(self, size: str) -> Iterator[Figure]:
        """Bisects among the size's rates, with a new cluster for each try."""
        mean_bytes, _, rates = SIZES[size]
        rates, best, flaws = sorted(self.args.ladder or rates), 0, []
        while rates:
            middle = len(rates) // 2
            rate, report = rates[middle], self.hand_off(size, rates[middle])
            tried = f"{size} at {rate}/s"
            yield figure(f"{tried}: ack p99", report["ack_p99_ms"], "ms") | {"report": report}
            yield figure(f"{tried}: visibility p99", report["visible_p99_ms"], "ms")
            yield figure(f"{tried}: per server CPU-s", report["writes_per_server_cpu_s"])
            if report["within_limits"]:
                best, flaws, rates = rate, report["not_fresh_because"], rates[middle + 1 :]
            else:
                rates = rates[:middle]
        what = f"rate within the limits, but {flaws[0]}" if flaws else "fresh rate"
        yield figure(f"{size}: {what}", best, "/s")
        for name, limit in self.limits.items():
            yield figure(f"  against the {name} limit", round(100 * best * mean_bytes * COPIES / limit), "%")
        if size == "4k" and best:
            self.fresh_rate = best

    def row(self, name: str) -> list[Figure]:
        load = ["--writers", self.args.writers, "--rate", self.fresh_rate, "--shrink", self.args.shrink]
        try:
            return self.run("table", self.args.dir, name, "--seconds", ROWS[name], *load)
        finally:
            os.sync()

    def step(self, name: str) -> Iterator[Figure]:
        if name in SIZES:
            yield from self.search(name)
        elif name in ROWS:
            yield from self.row(name)
        else:
            yield from getattr(self, name.replace("-", "_"))()


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("dir", type=Path, help="a folder on the disk to measure")
    cli.add_argument("--only", dest="steps", nargs="+", choices=STEPS, default=STEPS, help="the steps to run")
    cli.add_argument("--json", action="store_true", help="print JSON, with the whole report of each hand-off")
    cli.add_argument("--plait", type=Path, default=RELEASE / "plait")
    cli.add_argument("--weed", default="weed", help="SeaweedFS's program")
    cli.add_argument("--writers", type=int, default=600, help="writers in each hand-off")
    cli.add_argument(
        "--seconds", type=int, default=30, help="the length of the limit and of each try at a rate"
    )
    cli.add_argument(
        "--rest", type=int, default=5, help="seconds to leave the disk alone after each of those"
    )
    cli.add_argument("--ladder", type=int, nargs="+", metavar="RATE", help="other rates to search among")
    cli.add_argument(
        "--rate", type=int, default=18_000, help="the fresh rate, if the step 4k has not found it"
    )
    cli.add_argument("--shrink", type=int, default=1, help="divide the numbers of files and appends by this")
    args = cli.parse_args()
    bench, failures = Bench(args, args.plait), []
    for step in args.steps:
        try:
            args.dir.mkdir(parents=True, exist_ok=True)
            for each in bench.step(step):
                text = f"{each['what']} = {each['value']:g} {each['unit']}".rstrip()
                print(json.dumps({"step": step, **each}) if args.json else text, flush=True)
        except (OSError, subprocess.CalledProcessError) as error:
            failures.append(f"the step {step} failed: {error}")
    sys.exit("\n".join(failures) or None)


if __name__ == "__main__":
    main()
