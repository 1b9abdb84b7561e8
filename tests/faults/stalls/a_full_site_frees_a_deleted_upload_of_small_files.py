# xfail sometimes
"""Brisk's disks are smaller than Arden's. A user at Arden uploads more files of 4 KiB than fit at Brisk, sees the mistake, and deletes
them all. After the retention window Brisk must show that, and take writes again. Control: the same bytes in one file.
With `rescue`, a user at Brisk also deletes what Brisk shows, again and again, as the manual advises."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, config, dev, now, run, verdict

dev("up", "--sites", "arden,brisk", "--nodes", "2", "--rtt", "20", "--retention", "2s", "--threads", "1")
dev("down")
for node in "brisk-0", "brisk-1":
    settings = CLUSTER / node / "node.toml"
    settings.write_text('space_limit = "64MiB"\n' + settings.read_text())
dev("up")

size = 160 << 20 if "control" in sys.argv else 4096
paths = [f"upload/sample-{k:06}/reads.fq" for k in range((160 << 20) // size)]
with at() as session:
    session.put_many((path, os.urandom(size)) for path in paths)
    time.sleep(10)
    session.delete_many(paths)


def state():
    if "rescue" in sys.argv:
        print("a delete at Brisk:", attempt(lambda: at("brisk").delete("upload", recursive=True)))
    return attempt(lambda: at("brisk", "other").put("note", b"x")), len(
        list(at("brisk").list(recursive=True))
    )


began = now()
while (got := state()) != (None, 0) and now() < began + 90:
    time.sleep(1.5)
print(run("plait", "--config", config("brisk"), "status").stdout)
check(
    "Brisk, long after the delete", got == (None, 0), f"a write: {got[0] or 'taken'}; {got[1]} files listed"
)
verdict("room again, and no files")
