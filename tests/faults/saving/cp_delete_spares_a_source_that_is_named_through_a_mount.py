"""`cp -r --delete` must not delete its own source when that is named through a mount.

The control names the same source as a plait:// path, and the overlap is then refused.
"""

import os
import sys
import time

from rig import at, check, mount, run, up, verdict

control = "control" in sys.argv
up()
files = {f"sample{k}.bam": os.urandom(100_000) for k in range(5)}
# The copy races with its own deletes, and sometimes wins.
tops = [f"run{k}" for k in range(5)]
with at() as s:
    for top in tops:
        s.mkdir(f"{top}/in")
        s.put_many({f"{top}/in/{name}": data for name, data in files.items()})
root = "plait://c" if control else mount("c")

for top in tops:
    got = run("plait", "cp", "-r", "--delete", f"{root}/{top}/in", f"plait://c/{top}")
    time.sleep(1)  # All of its writes are published by then.
    with at() as s:
        left = sum(data in s.get_many([f"{top}/{name}", f"{top}/in/{name}"]) for name, data in files.items())
    check(
        top,
        left == len(files),
        f"{left} of {len(files)} files are in SRC or DST; exit {got.returncode} {got.stderr[:32]}",
    )
verdict("a refusal or a whole copy")
