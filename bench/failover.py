"""Times a mount's calls beside the hand-off, while nodes of its site die, pause and come back.

    python bench/failover.py DIR --rate 20000 [--faults none]

It prints the slowest call and the number of calls in each phase.
At a rate that the machine cannot take, that shows overload.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

PHASE = 4.0
FAULTS = ["kill node", "pause node", "kill cutter", "pause cutter"]


def plait(*arguments: str | Path) -> str:
    return subprocess.run(["plait", *arguments], check=True, capture_output=True, text=True).stdout


def calls(home: Path) -> list[Callable[[], object]]:
    draft, head = home / "draft", home / "head"
    return [
        home.mkdir,
        lambda: draft.write_bytes(bytes(4096)),
        lambda: draft.rename(head),
        head.read_bytes,
        head.unlink,
        home.rmdir,
    ]


def work(home: Path, times: list[float], done: threading.Event) -> None:
    while not done.is_set():
        for call in calls(home):
            began = time.monotonic()
            call()
            times.append(time.monotonic() - began)
            time.sleep(0.002)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a new folder")
    parser.add_argument("--rate", default="5000")
    parser.add_argument("--writers", default="600")
    parser.add_argument("--faults", nargs="+", default=FAULTS, choices=[*FAULTS, "none"])
    options = parser.parse_args()
    options.dir.mkdir()
    cluster, done = options.dir / "cluster", threading.Event()
    config = cluster / "brisk.toml"
    times: list[float] = []
    processes, jobs = [], []

    def phase(name: str) -> None:
        time.sleep(PHASE)
        print(f"{name}: slowest of {len(times)} calls {max(times, default=PHASE):.2f} s", flush=True)
        times.clear()

    plait("dev", "up", cluster)
    try:
        for place in (options.dir / f"mount{k}" for k in range(3)):
            place.mkdir()
            processes.append(subprocess.Popen(["plait", "--config", config, "mount", "jobs", place]))
            while not os.path.ismount(place) and processes[-1].poll() is None:
                time.sleep(0.05)
            jobs.append(threading.Thread(target=work, args=(place / place.name, times, done)))
            jobs[-1].start()
        load = ["--rate", options.rate, "--writers", options.writers, "--seconds", "600"]
        processes.append(subprocess.Popen(["plait", "bench", "handoff", "--dev", cluster, *load]))
        phase("the load begins")
        for fault in options.faults:
            if fault == "none":
                phase("no fault")
                continue
            verb, role = fault.split()
            cutter = json.loads(plait("--config", config, "status", "--json"))["cutter"]
            node = cutter if role == "cutter" else next(it for it in ("brisk-0", "brisk-1") if it != cutter)
            os.kill(
                int((cluster / node / "pid").read_text()),
                signal.SIGKILL if verb == "kill" else signal.SIGSTOP,
            )
            phase(fault)
            plait("dev", "start", cluster, node)
            phase("  it is back")
        assert all(job.is_alive() for job in jobs), "a call failed"
    finally:
        done.set()
        for job in jobs:
            job.join()
        for process in processes:
            process.terminate()
            process.wait()
        plait("dev", "down", cluster)
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
