"""A job makes copies of a reference file, which share its bytes, and deletes them again. The disks stay nearly empty, so
a file that was deleted just before must still be in history. Variant: `control` (no copies)."""

import os

from _past import CONTROL, cli, floor, moment, until
from rig import at, check, disk_mib, up, verdict

up("--retention", "2s", "--history", "1day", "--space-limit", "20GiB")
with at() as s:
    s.put("reference.fa", os.urandom(32 << 20))
    s.put("results/thesis.txt", b"three years of work")
    before = moment()
    s.delete("results/thesis.txt")
    for task in range(0 if CONTROL else 1000):
        s.copy("reference.fa", f"work/{task}/reference.fa")
        s.delete(f"work/{task}/reference.fa")
until(lambda: cli("cat", "c/results/thesis.txt", "--at", before).returncode != 0, 40)
used = disk_mib()
check("the disks are nearly empty (control)", used < 2048, f"{used:.0f} MiB of 2 x 20 GiB")
print("floor:", floor())
done = cli("restore", "c/results", "--at", before)
check(
    "restore within a minute of the delete",
    cli("cat", "c/results/thesis.txt").stdout == "three years of work",
    done.stderr,
)
verdict("the deleted file back")
