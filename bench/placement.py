"""What each placement costs an idle node, and how fast a placed container hands a file to another site.

python bench/placement.py PLAIT NEW_DIR
"""

import os
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

import plait

IDLE_S = 15
HANDOFFS = 300


def usage(pids: list[str]) -> tuple[float, float, float]:
    """A node's mean processor seconds, MiB of its own memory, and threads."""
    rows = []
    for pid in pids:
        stat, status = (Path(f"/proc/{pid}/{name}").read_text() for name in ("stat", "status"))
        ticks = sum(map(int, stat.rpartition(")")[2].split()[11:13]))
        memory, threads = (int(re.findall(rf"{name}:\s+(\d+)", status)[0]) for name in ("RssAnon", "Threads"))
        rows.append((ticks / os.sysconf("SC_CLK_TCK"), memory / 1024, threads))
    seconds, mebibytes, count = (statistics.mean(column) for column in zip(*rows, strict=True))
    return seconds, mebibytes, count


def hand_off(folder: Path) -> None:
    """Puts at Arden and reads at Brisk, in an ordinary and a placed container in turn."""
    sessions = {
        name: [plait.connect(folder / f"{site}.toml", name) for site in ("arden", "brisk")]
        for name in ("ordinary", "placed1")
    }
    times: dict[str, list[tuple[float, float]]] = {name: [] for name in sessions}
    for number in range(HANDOFFS):
        for name, (writer, reader) in sessions.items():
            data, began = os.urandom(4096), time.monotonic()
            writer.put(f"{number}", data)
            acknowledged = time.monotonic()
            reader.wait_for(writer.token())
            assert reader.get(f"{number}") == data
            times[name].append((acknowledged - began, time.monotonic() - began))
    for name, pairs in times.items():
        for what, column in zip(("acknowledged", "read"), zip(*pairs, strict=True), strict=True):
            quantiles = statistics.quantiles(column, n=100)
            print(f"{name} {what}: p50 {quantiles[49] * 1e3:.1f} ms, p99 {quantiles[98] * 1e3:.1f} ms")


def main(binary: str, folder: Path) -> None:
    def run(*args: str | Path) -> None:
        subprocess.run([binary, *args], check=True, stdout=subprocess.DEVNULL)

    run("dev", "up", folder)
    try:
        pids = [file.read_text().strip() for file in folder.glob("arden-*/pid")]
        for count in range(9):
            if count:
                run("admin", "place", folder, f"placed{count}", "--sites=arden,brisk", "--separate")
            if count in (0, 1, 8):
                before = usage(pids)[0]
                time.sleep(IDLE_S)
                seconds, memory, threads = usage(pids)
                share = (seconds - before) / IDLE_S
                print(f"{count} placements: {share:.1%} of a core, {memory:.0f} MiB, {threads:.0f} threads")
        hand_off(folder)
    finally:
        run("dev", "down", folder)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
