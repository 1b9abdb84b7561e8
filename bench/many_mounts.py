#!/usr/bin/env python3
"""Times a change in a directory on which many mounts hold read leases, and what those cost the nodes.

Each mount is a process, in which one thread reads a file's size four times a second. After each change,
every mount must show the new size at once. journal/read-leases.md has figures.
"""

import argparse
import contextlib
import os
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mount import mounted, plait


def processor_seconds(folder: Path, command: bytes) -> float:
    """Of the processes that run this command on something in `folder`."""
    ticks = 0
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            line = (process / "cmdline").read_bytes()
            if bytes(folder) in line and command in line.split(b"\0"):
                ticks += sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK")


def report_cores(what: str, work: Path, seconds: float = 4) -> None:
    commands = (b"node", b"mount")
    before, began = [processor_seconds(work, command) for command in commands], time.monotonic()
    time.sleep(seconds)
    after, seconds = [processor_seconds(work, command) for command in commands], time.monotonic() - began
    nodes, mounts = ((end - start) / seconds for start, end in zip(before, after, strict=True))
    print(f"{what}: the nodes use {nodes:.2f} cores, the mounts {mounts:.2f}", flush=True)


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("--plait", default="plait", help="an absolute path, or a name on PATH")
    cli.add_argument("--dir", default="/dev/shm", help="where the nodes keep their data")
    cli.add_argument("--mounts", type=int, default=300)
    args, stop = cli.parse_args(), threading.Event()

    def poll(file: Path) -> None:
        while not stop.wait(0.25):
            file.stat()

    with contextlib.ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.dir))).absolute()
        mount, pool = plait(args, work, stack), stack.enter_context(ThreadPoolExecutor(args.mounts + 16))
        stacks = [contextlib.ExitStack() for _ in range(args.mounts + 1)]
        stack.callback(lambda: list(pool.map(contextlib.ExitStack.close, stacks)))

        def start(number: int) -> Path:
            (at := work / str(number)).mkdir()
            stacks[number].enter_context(mounted(mount(at), at))
            return at / "shared/file"

        with ThreadPoolExecutor(8) as starting:
            own, *others = starting.map(start, range(len(stacks)))
        own.parent.mkdir()
        own.touch()
        report_cores("idle", work)
        polls = pool.map(poll, others)
        stack.callback(lambda: list(polls))
        stack.callback(stop.set)
        time.sleep(2)
        report_cores("all reading", work)
        for size in range(1, 4):
            began = time.monotonic()
            with own.open("ab") as file:
                file.write(b"x")
            print(f"an append and its close: {1000 * (time.monotonic() - began):.0f} ms", flush=True)
            assert set(pool.map(os.path.getsize, others)) == {size}
            time.sleep(4 * (size < 3))


if __name__ == "__main__":
    main()
