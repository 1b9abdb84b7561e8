"""`cp -r --delete` brings a symbolic link back from a snapshot, while the present link leads out of the container.
`cp -r` takes a final link as itself, so that must work. The control leaves out `--delete`."""

import sys

from rig import at, check, run, up, verdict

up()
with at() as s:
    s.symlink("/data/hg19", "reference")
run("plait", "snapshot", "create", "c", "before", check=True)
with at() as s:
    s.delete("reference")
    s.symlink("/data/hg38", "reference")
flags = [] if "control" in sys.argv else ["--delete"]
done = run("plait", "cp", "-r", *flags, "plait://c@before/reference", "plait://c/reference")
text = at().readlink("reference")
check("the link", text == "/data/hg19", f"{text}, exit {done.returncode}: {done.stderr}")
verdict("the snapshot's link")
