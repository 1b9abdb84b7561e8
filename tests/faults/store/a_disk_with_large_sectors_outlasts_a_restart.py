# needs root
"""A site's two disks have sectors of 16 KiB, with XFS. The nodes may refuse such disks at their first start.
If they take them and acknowledge a write, it must be readable after a clean restart. The control has sectors
of 4 KiB. Needs root, and Linux 6.15 or later."""

import os
import shutil
import sys

from rig import CLUSTER, A, at, attempt, check, dev, in_namespaces, inside, leave, run, up, verdict

if not inside():
    leave(in_namespaces("-m", "4096" if "control" in sys.argv else "16384"))

up()
dev("down")
sector, data = inside(), os.urandom(50_000)
try:
    for node in A[:2]:
        image, place = CLUSTER / node / "disk.img", CLUSTER / node / "data"
        shutil.rmtree(place)
        place.mkdir()
        run("truncate", "-s", "1G", image, check=True)
        loop = run("losetup", "--find", "--show", "--sector-size", sector, image, check=True).stdout.strip()
        try:
            run("mkfs.xfs", "-qf", "-b", f"size={sector}", "-s", f"size={sector}", loop, check=True)
            run("mount", loop, place, check=True)
        finally:
            run("losetup", "--detach", loop)  # It goes once it is unmounted.
    if (first := run("plait", "dev", "up", CLUSTER)).returncode:
        check("the first start", sector != "4096", f"refused: {first.stderr}")
    else:
        with at() as s:
            s.put("f", data)
        dev("down")
        again = run("plait", "dev", "up", CLUSTER)
        got = attempt(lambda: at(timeout=10).get("f"))
        check(
            "the file after a restart",
            got == data,
            "intact" if got == data else f"{got!r} {again.stderr.splitlines()[-1:]}",
        )
finally:
    dev("down")
    for node in A[:2]:
        run("umount", CLUSTER / node / "data")

verdict("an acknowledged write to outlast a restart")
