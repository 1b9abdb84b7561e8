"""Records each second of one machine: who uses its processors, and what its disk and network move."""

import collections
import contextlib
import os
import re
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

#: Totals since the machine started. Those of processors are in seconds, and begin with "cpu ".
Reading = dict[str, float]

TICKS = os.sysconf("SC_CLK_TCK")
KERNEL_THREAD = 0x200000


def read(path: str) -> str:
    with open(path) as file:
        return file.read()


def tasks(folder: str) -> Iterator[tuple[int, str, bool, float]]:
    """The id and name of each task there, whether it is the kernel's, and its processor time."""
    for number in filter(str.isdigit, os.listdir(folder)):
        with contextlib.suppress(OSError):
            name, _, rest = read(f"{folder}/{number}/stat").partition("(")[2].rpartition(") ")
            fields = rest.split()
            seconds = (int(fields[11]) + int(fields[12])) / TICKS
            yield int(number), name, bool(int(fields[6]) & KERNEL_THREAD), seconds


def processor() -> str:
    model = re.search(r"model name\s*: (.*)", read("/proc/cpuinfo"))
    return model[1] if model else ""


class Gauges:
    """Reads at each whole second of Unix time, inside a `with`."""

    def __init__(self, folder: Path, program: Path, node: Callable[[], int | None]) -> None:
        self.readings: list[Reading] = []
        self._folder, self._program, self._node = folder, program.name[:15], node
        self._tasks: dict[int, tuple[str, float]] = {}
        self._done = threading.Event()
        self._thread = threading.Thread(target=self._run)

    def __enter__(self) -> "Gauges":
        self.readings.append(self._read())
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._done.set()
        self._thread.join()

    def _run(self) -> None:
        while not self._done.wait(1 - time.time() % 1):
            self.readings.append(self._read())

    def _read(self) -> Reading:
        reading = {"time": time.time()} | self._processors() | self._disk() | self._network()
        return {name: round(value, 2) for name, value in reading.items()}

    def _processors(self) -> Reading:
        times = [int(ticks) / TICKS for ticks in read("/proc/stat").split(maxsplit=9)[1:9]]
        node = self._node()
        for pid, name, is_kernel, seconds in tasks("/proc"):
            if is_kernel:
                self._tasks[pid] = "interrupts" if name.startswith("ksoftirqd") else "kernel", seconds
            elif pid == os.getpid():
                self._tasks[pid] = "script", seconds
            elif pid != node:
                self._tasks[pid] = "load" if name == self._program else "others", seconds
        with contextlib.suppress(OSError):
            for tid, name, _, seconds in tasks(f"/proc/{node}/task"):
                self._tasks[tid] = "node main" if tid == node else f"node {name}", seconds
        used: Reading = collections.defaultdict(float)
        for name, seconds in self._tasks.values():
            used[f"cpu {name}"] += seconds
        return {"cpu idle": times[3], "cpu iowait": times[4], "cpu stolen": times[7], **used}

    def _disk(self) -> Reading:
        device, space = os.stat(self._folder).st_dev, os.statvfs(self._folder)
        reading: Reading = {"used MB": (space.f_blocks - space.f_bfree) * space.f_frsize / 1e6}
        for fields in map(str.split, read("/proc/diskstats").splitlines()):
            if os.makedev(int(fields[0]), int(fields[1])) == device:
                reading["read MB"], reading["written MB"] = (int(fields[at]) * 512 / 1e6 for at in (5, 9))
                reading["disk busy"] = int(fields[12]) / 1000
        return reading

    def _network(self) -> Reading:
        """The busiest interface, since the same bytes may pass through two."""
        lines = (line.replace(":", " ").split() for line in read("/proc/net/dev").splitlines()[2:])
        sent = (int(fields[9]) for fields in lines if fields[0] != "lo")
        return {"sent MB": max(sent, default=0) / 1e6}
