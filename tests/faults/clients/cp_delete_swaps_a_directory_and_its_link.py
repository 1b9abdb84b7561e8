"""`cp -r --delete` must make a copy where a directory and a link to it have changed places since the last one.

In the control the old tree has no link.
"""

import os
import sys

from rig import TMP, at, attempt, check, run, sh, up, verdict

up()
os.chdir(TMP)
sh("mkdir -p old/lib new/lib64; echo 1 > old/lib/f; echo 2 > new/lib64/f; ln -s lib64 new/lib", check=True)
if "control" not in sys.argv:
    os.symlink("lib", "old/lib64")
for local, remote in [("old", "uploaded"), ("old", "copied"), ("new", "new")]:
    run("plait", "cp", "-r", local, f"plait://c/{remote}", check=True)

for source, target, read in [
    ("new", "plait://c/uploaded", lambda: at().get("uploaded/lib/f")),
    ("plait://c/new", "plait://c/copied", lambda: at().get("copied/lib/f")),
    ("plait://c/new", "old", (TMP / "old/lib/f").read_bytes),
]:
    done = run("plait", "cp", "-r", "--delete", source, target)
    got = attempt(read)
    check(f"{source} to {target}", not done.returncode and got == b"2\n", f"{got} {done.stderr}")
verdict("each copy to have the new tree")
