"""`restore --overwrite` must replace only what has changed, also after a restore that said to run it.

The control runs `--overwrite` at once, without the plain restore before it.
"""

import json
import os
import sys

from rig import at, attempt, check, mount, refused, run, up, verdict

control = "control" in sys.argv
up()
with at() as s:
    s.mkdir("run7/bam")
    for k in range(6):
        s.put(f"run7/bam/s{k}.bam", os.urandom(4 << 20))
    s.put("run7/bam/progress.log", b"aligned\n")
    s.put("run7/summary.vcf", os.urandom(4 << 20))
    good, dated = s.get("run7/summary.vcf"), s.stat("run7/bam").mtime_ns
then = json.loads(run("plait", "history", "--json", "c", check=True).stdout.splitlines()[-1])["time"]
with at() as s:
    s.delete("run7/bam", recursive=True)
    s.put("run7/summary.vcf", b"spoilt")


def restore(*options):
    got = run("plait", "restore", "c/run7", "--at", then, *options)
    print("restore", *options, "->", got.returncode, got.stderr.strip())
    return got


assert restore(*["--overwrite"] * control).returncode == 0
check("the folder is back with its mtime (control)", at().stat("run7/bam").mtime_ns == dated, "yes")
before = len(at().history("run7/bam"))
# The workflow starts again, and opens its log.
log = os.open(mount("c") / "run7/bam/progress.log", os.O_WRONLY | os.O_APPEND)
if not control:
    assert restore("--overwrite").returncode == 0
check("the changed file is back (control)", at().get("run7/summary.vcf") == good, "yes")
again = [it for it in at().history("run7/bam")[before:] if it.bytes]
check(
    "unchanged files that were written again",
    not again,
    f"{len(again)}, with {sum(it.bytes for it in again) >> 20} MiB",
)
moved = (at().stat("run7/bam").mtime_ns - dated) / 1e9
check("the restored folder's mtime", moved == 0, f"moved by {moved:.1f} s")
got = attempt(lambda: (os.write(log, b"sorted\n"), os.fsync(log)))
check("an append to an unchanged, open log", not refused(got), repr(got))
verdict("--overwrite to replace the one changed file")
