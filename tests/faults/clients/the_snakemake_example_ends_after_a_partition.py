"""The Snakemake example must finish or fail once a site is back that was cut off for over 30 s.

It runs `examples/snakemake/run.sh`, which it looks for in the working directory and above this file.
The control cuts no link.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from rig import TMP, check, now, run, spawn, verdict

found = [
    it
    for top in [Path.cwd(), *Path(__file__).resolve().parents]
    if (it := top / "examples/snakemake/run.sh").exists()
]
assert found, "run this in a checkout of the repository"
top = TMP / "example"


def text(name):
    return (top / name).read_text() if (top / name).exists() else ""


def wait_until(condition, seconds):
    began = now()
    while not condition() and now() - began < seconds:
        time.sleep(0.1)
    return condition()


example = spawn([found[0], top], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
try:
    assert wait_until((top / "first.log").exists, 60), "the example did not start its cluster"
    if "control" not in sys.argv:
        run("plait", "dev", "partition", top / "cluster", "corvel", check=True)
        assert wait_until((top / "jobs-corvel.log").exists, 60), "no job went to Corvel"
        time.sleep(35)
        run("plait", "dev", "heal", top / "cluster", check=True)
        run("plait", "--config", top / "cluster/corvel.toml", "health", "--max-lag", "2s", "--wait", "30s")
    has_ended = wait_until(lambda: (top / "second.log").exists() or example.poll() is not None, 45)
    last = text("jobs-corvel.log").strip().rpartition("\n")[2]
    check(
        "Snakemake",
        has_ended,
        "has ended" if has_ended else f"still waits 45 s after the heal, for a job that ended with {last!r}",
    )
finally:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(example.pid, signal.SIGKILL)
    run("plait", "dev", "down", top / "cluster")
verdict("the workflow to finish or to fail")
