# xfail
"""1,000 files with 40 KiB of metadata each are written and deleted, and the window of 1 s passes many times. The disks must then hold far less
than was written: the manual says about 170 bytes for each deleted file. The control puts the same bytes into the files' contents."""

import base64
import random
import sys
import time

from rig import CLUSTER, at, attempt, check, disk_mib, now, refused, run, up, verdict

up("--retention", "1s", nodes=2)
run("plait", "admin", "quota", CLUSTER, "c", "--bytes", "1MiB", "--files", "100", check=True)
before, s, written = disk_mib(), at(), 0
for turn in range(50):
    names = [f"{turn}/{k}" for k in range(20)]
    for name in names:
        blob = random.randbytes(32 << 10)
        put = (
            (lambda: s.put(name, blob))
            if "control" in sys.argv
            else (lambda: s.put(name, b"", {"provenance": base64.b85encode(blob).decode()}))
        )
        written += not refused(attempt(put))
    s.delete_many(names)
    s.publish()
s.close()
print(f"{written} files were written and deleted; the disks grew by {disk_mib() - before:.0f} MiB")
end = now() + 90
while disk_mib() - before > 12 and now() < end:
    time.sleep(2)
print(at().status()["floor"], run("du", "-shc", *CLUSTER.glob("*/data/lanes")).stdout)
check("what stays of deleted files", disk_mib() - before <= 12, f"{disk_mib() - before:.0f} MiB")
verdict("deleted files to be freed, but for about 170 bytes each")
