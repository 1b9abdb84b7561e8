"""An operator replaces a node's disk, and gives it an empty data directory of mode 755, as `mkdir` and `mkfs`
make one. The node must refuse it, or keep the containers' names and small files, and its secrets, from the
machine's other users, who have no credentials. Only modes are looked at. Control: the directory has mode
700."""

import os
import shutil
import sys
import time

from rig import CLUSTER, at, check, dev, kill, run, up, verdict

os.umask(0o022)
up()
data = CLUSTER / "arden-0" / "data"
kill("arden-0")
shutil.rmtree(data)
data.mkdir(0o700 if "control" in sys.argv else 0o755)
if run("plait", "dev", "start", CLUSTER, "arden-0").returncode == 0:
    with at(timeout=60) as session:
        session.put_many((f"patients/{k}", b"diagnosis") for k in range(1000))
    time.sleep(5)
    dev("down")


def open_to_others(place):
    if place.is_dir():
        return (
            [it for entry in place.iterdir() for it in open_to_others(entry)]
            if place.stat().st_mode & 0o001
            else []
        )
    return [place.relative_to(data)] if place.stat().st_mode & 0o004 and place.stat().st_size else []


found = sorted(
    str(it) for it in open_to_others(data) if it.parts[0].split(".")[0] in ("policy", "index", "lanes")
)
check("files with names, data or secrets that every user may read", not found, found)
verdict("none")
