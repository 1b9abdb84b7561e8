"""Holds a node's system calls."""

import os
import time
from pathlib import Path

from rig import attempt, now, spawn


def hang(pid, *options):
    """Makes strace hold some of a process's calls, and waits until it has attached to every thread."""
    tracer, began = spawn(["strace", "-qf", "-o", os.devnull, *options, "-p", str(pid)]), now()
    while True:
        states = [attempt(path.read_text) for path in Path(f"/proc/{pid}/task").glob("*/status")]
        if states and all(f"TracerPid:\t{tracer.pid}\n" in str(state) for state in states):
            return tracer
        assert tracer.poll() is None and now() < began + 10, "strace did not attach"
        time.sleep(0.02)
