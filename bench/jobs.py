#!/usr/bin/env python3
"""Times real programs in a standing mount: Plait's with and without read leases, and SeaweedFS's.

It needs git, snakemake, samtools, bcftools, minimap2 and pandas, and `weed` for SeaweedFS.
Everything listens on loopback only. Each job's result must be the same on every system.
journal/read-leases.md has figures.
"""

import argparse
import contextlib
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from importlib.util import find_spec
from pathlib import Path

from mount import Command, System, earlier, local, mounted, plait, run, seaweedfs

CONTIG = 20_000_000


def no_leases(args: argparse.Namespace, work: Path, stack: contextlib.ExitStack) -> Callable[[Path], Command]:
    mount = plait(args, work, stack)
    return lambda at: [*mount(at), "--no-read-leases"]


def make_inputs(folder: Path) -> None:
    pick, bases = random.Random(1), bytes.maketrans(bytes(range(256)), b"ACGT" * 64)
    lines = (pick.randbytes(60).translate(bases) + b"\n" for _ in range(CONTIG // 60))
    (folder / "ref.fa").write_bytes(b">1\n" + b"".join(lines))
    run("samtools", "faidx", folder / "ref.fa")
    starts = (pick.randrange(1, CONTIG - 200) for _ in range(10_000))
    (folder / "regions").write_text("".join(f"1:{start}-{start + 100}\n" for start in starts))
    site = Path(str(find_spec("pandas").origin)).parents[1]  # type: ignore[union-attr]
    packages = [
        name for name in ("numpy", "numpy.libs", "pandas", "dateutil", "six.py") if (site / name).exists()
    ]
    run("tar", "-C", site, "--transform", "s,^,site/,", "-cf", folder / "site.tar", *packages)


def git(at: Path, *arguments: str) -> bytes:
    settings = ("user.name=u", "user.email=u@example.org", "gc.auto=0")
    return run("git", "-C", at / "software", *(part for one in settings for part in ("-c", one)), *arguments)


def snakemake(args: argparse.Namespace, at: Path) -> object:
    settings = (f"samples={args.samples}", f"reference={args.inputs}/ref.fa")
    workflow = Path(__file__).with_name("scatter.smk")
    command: Command = [
        "snakemake",
        "-s",
        workflow,
        "-d",
        at / "scatter",
        "--cores",
        "5",
        "--config",
        *settings,
    ]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr[-3000:]
    return [
        line.split()[:5] for line in (at / "scatter/calls.vcf").read_text().splitlines() if line[0] != "#"
    ]


def stats(args: argparse.Namespace, at: Path) -> object:
    """2,000 of one file, eight directories down."""
    (file := at / "a/b/c/d/e/f/g/h/file").parent.mkdir(parents=True, exist_ok=True)
    if not file.exists():
        file.write_text("x")
    path = str(file)
    return sum(os.stat(path).st_size for _ in range(2000))


def faidx(args: argparse.Namespace, at: Path) -> object:
    if not (at / "ref.fa").exists():
        run("cp", args.inputs / "ref.fa", args.inputs / "ref.fa.fai", at)
    return run("samtools", "faidx", at / "ref.fa", "-r", args.inputs / "regions")


def untar(args: argparse.Namespace, at: Path) -> object:
    (at / "software").mkdir()
    return run("tar", "-C", at / "software", "-xf", args.inputs / "site.tar")


def pandas(args: argparse.Namespace, at: Path) -> object:
    script = f"import sys; sys.path.insert(0, '{at}/software/site'); import pandas; print(pandas.__version__)"
    return run(sys.executable, "-S", "-c", script)


def git_add(args: argparse.Namespace, at: Path) -> object:
    for command in ("init -q", "add site/numpy", "commit -qm x"):
        git(at, *command.split())
    return git(at, "rev-parse", "HEAD^{tree}")


def git_status(args: argparse.Namespace, at: Path) -> object:
    return git(at, "status", "--short")


def du(args: argparse.Namespace, at: Path) -> object:
    return run("du", "-a", at / "software/site").count(b"\n")


SYSTEMS: dict[str, System] = {
    system.__name__: system for system in (plait, no_leases, earlier, seaweedfs, local)
}
JOBS = {job.__name__: job for job in (snakemake, stats, faidx, untar, pandas, git_add, git_status, du)}
# These are timed on their second run.
REPEATED = (stats, faidx, git_status)


def measure(args: argparse.Namespace, work: Path) -> dict[tuple[str, str], float]:
    """One run. The systems take turns at each job, so that they meet about the same load."""
    seconds = {}
    with contextlib.ExitStack() as stack:
        for system in args.systems:
            (at := work / system / "mount").mkdir(parents=True)
            stack.enter_context(mounted(SYSTEMS[system](args, at.parent, stack)(at), at))
        for job in args.jobs:
            results = []
            for system in args.systems:
                if JOBS[job] in REPEATED:
                    JOBS[job](args, work / system / "mount")
                began = time.perf_counter()
                results.append(JOBS[job](args, work / system / "mount"))
                seconds[job, system] = time.perf_counter() - began
                assert results[-1] == results[0], f"{job} has another result on {system}"
                print(
                    f"{job} {system}: {seconds[job, system]:.3f} s, load {os.getloadavg()[0]:.0f}",
                    file=sys.stderr,
                )
    return seconds


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("--plait", default="plait", help="an absolute path, or a name on PATH")
    cli.add_argument("--earlier", help="likewise, an earlier release")
    cli.add_argument("--weed", default="weed", help="likewise, SeaweedFS's program")
    cli.add_argument("--dir", default="/dev/shm", help="where the servers keep their data")
    cli.add_argument("--port", type=int, default=19_300, help="the first of SeaweedFS's four ports")
    cli.add_argument("--samples", type=int, default=300, help="Snakemake runs two steps for each")
    cli.add_argument("--runs", type=int, default=3)
    cli.add_argument(
        "--systems", nargs="+", choices=SYSTEMS, default=["seaweedfs", "plait", "no_leases", "local"]
    )
    cli.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS), help="those after untar need it")
    args = cli.parse_args()

    runs = []
    with tempfile.TemporaryDirectory(dir=args.dir) as top:
        args.inputs = Path(top).absolute()
        make_inputs(args.inputs)
        for _ in range(args.runs):
            with tempfile.TemporaryDirectory(dir=top) as work:
                runs.append(measure(args, Path(work).absolute()))

    def median(job: str, system: str) -> float:
        return statistics.median(one[job, system] for one in runs)

    print(f"| Seconds: median (range) | {' | '.join(args.systems)} |\n|{' --- |' * (1 + len(args.systems))}")
    for job in args.jobs:
        columns = (sorted(one[job, system] for one in runs) for system in args.systems)
        cells = (f"{statistics.median(times):.3g} ({times[0]:.3g}-{times[-1]:.3g})" for times in columns)
        print(f"| {job} | {' | '.join(cells)} |")
    ratios = (
        [median(job, system) / median(job, args.systems[0]) for job in args.jobs] for system in args.systems
    )
    means = (f"{statistics.geometric_mean(column):.2f}" for column in ratios)
    print(f"| Times the first, geometric mean | {' | '.join(means)} |")


if __name__ == "__main__":
    main()
