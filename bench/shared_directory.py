#!/usr/bin/env python3
"""The hand-off through mounts: many commit files to one directory, and one at another site reads them.

Each writer has a mount of its own. It writes 4 KiB under a temporary name and renames that. The reader lists
the directory again and again, and checks the bytes of one new file in ten. In the end it must list them all.
"""

import argparse
import contextlib
import hashlib
import multiprocessing
import os
import statistics
import tempfile
import time
from pathlib import Path

from mount import FILE_SIZE, mounted, run, until


def content(name: str) -> bytes:
    return hashlib.shake_128(name.encode()).digest(FILE_SIZE)


def write(folder: Path, writer: int, end: float) -> dict[str, tuple[float, float]]:
    """When each commit began and ended."""
    commits: dict[str, tuple[float, float]] = {}
    while (began := time.monotonic()) < end:
        name = f"{writer}-{len(commits)}"
        file = os.open(folder / f"{name}.tmp", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
        os.write(file, content(name))
        os.close(file)
        os.rename(folder / f"{name}.tmp", folder / name)
        commits[name] = (began, time.monotonic())
    return commits


def read(folder: Path, end: float) -> dict[str, float]:
    """When it had the bytes of each file that it read."""
    seen: dict[str, float] = {}
    while time.monotonic() < end:
        for name in os.listdir(folder):
            if name.endswith("0") and name not in seen:
                assert (folder / name).read_bytes() == content(name), name
                seen[name] = time.monotonic()
    return seen


def percentiles(seconds: list[float]) -> str:
    cuts = statistics.quantiles(seconds, n=100, method="inclusive")
    return f"{cuts[49] * 1e3:.1f}; {cuts[98] * 1e3:.1f}"


def measure(args: argparse.Namespace, work: Path, writers: int) -> str:
    with contextlib.ExitStack() as stack:

        def mount(site: str) -> Path:
            at = Path(tempfile.mkdtemp(dir=work))
            config = work / f"cluster/{site}.toml"
            stack.enter_context(mounted([args.plait, "--config", config, "mount", f"c{writers}", at], at))
            return at / "run/out"

        folders, far = [mount("arden") for _ in range(writers)], mount("brisk")
        folders[0].mkdir(parents=True)
        until(far.exists)
        with multiprocessing.Pool(writers + 1) as pool:
            end = time.monotonic() + args.seconds
            reading = pool.apply_async(read, (far, end + 1))
            shares = pool.starmap(write, [(folder, one, end) for one, folder in enumerate(folders)], 1)
            commits, seen = {name: it for share in shares for name, it in share.items()}, reading.get()
        until(lambda: set(os.listdir(far)) == set(commits))
    waits = [ended - began for began, ended in commits.values()]
    delays = [at - commits[name][1] for name, at in seen.items()]
    share = len(seen) / sum(name.endswith("0") for name in commits)
    rate = len(commits) / args.seconds
    return f"| {writers} | {rate:,.0f} | {percentiles(waits)} | {percentiles(delays)} | {share:.0%} |"


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("--plait", default="plait", help="an absolute path, or a name on PATH")
    cli.add_argument("--dir", default="/dev/shm", help="where the nodes keep their data")
    cli.add_argument("--mounts", nargs="+", type=int, default=[1, 4, 16, 64], help="the numbers of writers")
    cli.add_argument("--seconds", type=float, default=5)
    args = cli.parse_args()

    print("| Mounts | Commits a second | Commit p50; p99, ms | Read elsewhere p50; p99, ms | Read in time |")
    print("| ---: " * 5 + "|")
    with tempfile.TemporaryDirectory(dir=args.dir) as top, contextlib.ExitStack() as stack:
        work = Path(top).absolute()
        stack.callback(run, args.plait, "dev", "down", work / "cluster")
        run(args.plait, "dev", "up", work / "cluster", "--sites", "arden,brisk")
        for writers in args.mounts:
            print(measure(args, work, writers), flush=True)


if __name__ == "__main__":
    main()
