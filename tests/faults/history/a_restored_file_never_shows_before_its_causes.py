"""A restored file must not show at another site before what its old version followed.

Arden writes a large file and then its manifest, in one session, behind a slow link. Another job replaces the manifest by
mistake, and `plait restore --overwrite` brings it back. The control brings it back with `plait cp --at`.
"""

import os
import sys
import time
from datetime import UTC, datetime

from rig import at, attempt, check, now, run, up, verdict

up("--mbit", "5", sites="arden,brisk")
far = at("brisk")
with at() as s:
    s.put("data/big.bam", os.urandom(12 << 20))
    s.put("run/manifest", b"complete")
time.sleep(1.5)
then = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
time.sleep(0.5)
with at() as s:
    s.put("run/manifest", b"a mistake")
if "control" in sys.argv:
    run("plait", "cp", "--at", then, "plait://c/run/manifest", "plait://c/run/manifest", check=True)
else:
    run("plait", "restore", "--overwrite", "--at", then, "c/run/manifest", check=True)

began = now()
while attempt(lambda: far.get("run/manifest")) != b"complete":
    assert now() - began < 80, "the manifest never arrived"
    time.sleep(0.1)
is_there = far.exists("data/big.bam")
check("the file that the restored manifest calls complete", is_there, "there" if is_there else "missing")
verdict("no restored file to show at Brisk without the causes of its old version")
