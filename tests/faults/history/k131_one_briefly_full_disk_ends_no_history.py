# needs root
"""A site has three nodes, each on a disk of its own. A small file is deleted. Another program fills one of the three disks
for a few seconds, and removes its file again. The other two stay nearly empty, and the site takes writes throughout. The
deleted file must still be in history. With `control` the program fills half of that disk. Needs root."""

import os
import shutil
import time

from commands import CONTROL, cli, moment, until
from rig import CLUSTER, TMP, at, check, dev, now, run, up, verdict

WORK = "three years of work"
up("--retention", "2s", "--history", "1day", "--threads", "1", nodes=3)
dev("stop", "arden-1")
disk, data = TMP / "disk", CLUSTER / "arden-1" / "data"
disk.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk, check=True)
shutil.rmtree(data)
(disk / "data").mkdir()
data.symlink_to(disk / "data")
dev("up")
run("plait", "health", "--strict", "--wait", "60s", check=True)

with at() as session:
    session.put("thesis.txt", WORK.encode())
    before = moment()
    session.delete("thesis.txt")


def past():
    return (done := cli("cat", "c/thesis.txt", "--at", before)).stdout or done.stderr


time.sleep(8)
check("history after the window (control)", past() == WORK, past())
with open(disk / "core-dump", "wb") as file:
    os.posix_fallocate(file.fileno(), 0, int(shutil.disk_usage(disk).free * (0.5 if CONTROL else 0.95)))
began = now()
cli("put", "-", "c/meanwhile", input="x", check=True)
until(lambda: past() != WORK, 20)
(disk / "core-dump").unlink()
print(f"the other program's file lay there for {now() - began:.0f} s")
time.sleep(10)
check("the deleted file", past() == WORK, past())
verdict("a file that was deleted half a minute ago in history")
