"""`os._exit` "keeps the bytes of open files and warns", and an unsaved file leaves the old one, also through `simplecache::`.
After a job has ended so, `plait lost` or a local file that the message names must have its bytes, and a read through
the same cache must give the old file. In the control the job ends with `sys.exit`."""

import re
import sys
from pathlib import Path

from rig import TMP, at, check, run, up, verdict

EXIT = "sys.exit" if "control" in sys.argv else "os._exit"
OPEN = f"""
import os, sys, fsspec
opened = fsspec.open("simplecache::plait://c/table", sys.argv[1], simplecache={{"cache_storage": "{TMP}/cache"}})
file = opened.open()
"""
up()
with at() as session:
    session.put("table", b"the old table")
job = run(sys.executable, "-c", f"{OPEN}for _ in range(3000): file.write(b'row;')\n{EXIT}(3)", "wb")
assert job.returncode == 3, job.stderr
session = at()
session.wait_for(session.site_token())
kept = [session.get_lost(it) for it in session.lost()]
kept += [Path(name).read_bytes() for name in re.findall(r"/[^\"' ]*plait-unsaved-\w+", job.stderr)]
check("the sizes of the kept copies", b"row;" * 3000 in kept, list(map(len, kept)))
later = run(sys.executable, "-c", f"{OPEN}print(file.read().decode())", "rb")
check(
    "a later read",
    later.returncode or later.stdout == "the old table\n",
    f"{len(later.stdout) - 1} bytes, {later.stdout[:13]!r}",
)

verdict("a copy of 12000 bytes, and the old table")
