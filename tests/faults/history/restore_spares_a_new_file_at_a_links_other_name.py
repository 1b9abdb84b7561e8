"""A tree with a hard link is restored, without --overwrite. Long before the restore gets to the link's second name, a job
makes a new file there. The file must stay. Variant: `control` (the second name was a file of its own)."""

import os
import signal
import subprocess
import time

from _past import CONTROL, cli, moment
from rig import at, attempt, check, config, mount, refused, spawn, up, verdict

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
made = attempt(lambda: s.create("run/z.txt", b"new result"))
s.publish()
time.sleep(3)
restore.send_signal(signal.SIGCONT)
said = restore.communicate()[1]
got = at().get("run/z.txt")
check(
    "the new file",
    refused(made) or got == b"new result",
    f"{got}, and restore exits {restore.returncode}: {said}",
)
verdict("the new file to stay")
