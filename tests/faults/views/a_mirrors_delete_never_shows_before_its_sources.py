"""What `plait cp -r --delete` removes must not go at another site before the source has lost it.

One session at Arden writes a large file and deletes the file that this replaces, behind a slow link. The folder is then mirrored
to another container. In the control the command also gets that session's token.
"""

import os
import sys
import time

from rig import at, check, now, run, up, verdict

up("--mbit", "5", sites="arden,brisk")
with at() as s:
    s.put("run/old.bam", b"old")
    s.put("run/README", b"x")
mirror = ["plait", "cp", "-r", "--delete", "plait://c/run/", "plait://release/run/"]
run(*mirror, "--flush", check=True)
source, release = at("brisk"), at("brisk", "release")
while not release.exists("run/old.bam"):
    time.sleep(0.1)

with at() as s:
    s.put("archive/new.bam", os.urandom(12 << 20))
    s.delete("run/old.bam")
    token = s.token()
run(*mirror, *(["--after", token] if "control" in sys.argv else []), check=True)

began = now()
while release.exists("run/old.bam"):
    assert now() - began < 80, "the mirror's delete never arrived"
    time.sleep(0.1)
# The reader carries all that it has seen over to the source's container.
source.wait_for(release.token(), 80)
is_there = source.exists("run/old.bam")
check("the source's file, once the mirror has lost it", not is_there, "still there" if is_there else "gone")
verdict("the source's delete wherever the mirror's shows")
