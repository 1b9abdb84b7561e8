"""A restore of a tree whose first and last files are one, but in the control."""

import os
import signal
import subprocess
import time

from _past import CONTROL, cli, moment
from rig import (
    at,
    check,
    config,
    mount,
    spawn,
    up,
)


def stop_midway():
    """Gives a session and the stopped command, once `run/a.txt` is back and long before `run/z.txt` is."""
    up()
    m = mount("c")
    (m / "run").mkdir()
    (m / "run/a.txt").write_bytes(b"old")
    (m / "run/z.txt").write_bytes(b"old") if CONTROL else os.link(m / "run/a.txt", m / "run/z.txt")
    s = at()
    s.put_many((f"run/m/{k:06}", b"x" * 100) for k in range(60_000))
    s.publish()
    before = moment()
    cli("rm", "-r", "c/run", check=True)

    s = at()
    restore = spawn(
        ["plait", "--config", config(), "restore", "c/run", "--at", before], stderr=subprocess.PIPE, text=True
    )
    while not s.exists("run/a.txt"):
        assert restore.poll() is None, restore.stderr.read()
    restore.send_signal(signal.SIGSTOP)  # It stands for a tree that takes longer to copy.
    copied = s.du("run").files
    check("the restore has far to go (control)", copied < 30_000, f"{copied} of 60002 files")
    return s, restore


def go_on(restore):
    """Gives what the command has said."""
    time.sleep(3)
    restore.send_signal(signal.SIGCONT)
    return restore.communicate()[1]
