"""A container holds as many files as its quota allows, and the site has counted that. A user then truncates
500 missing paths to zero, which creates them, and after a few more counts another 500. The second lot must be
refused or create nothing. With `control` the user puts empty files instead."""

import sys
import time

from rig import CLUSTER, at, attempt, check, config, plait, run, up, verdict

up()
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
run("plait", "admin", "quota", CLUSTER, "c", "--files", "10", check=True)
s = plait.connect(config("arden.kim"), "c")
s.put_many((f"f{k}", b"x") for k in range(10))
for lot in ("first", "second"):
    s.publish()
    time.sleep(4)
    for k in range(500):
        attempt(lambda: s.put(f"{lot}/{k}", b"") if "control" in sys.argv else s.truncate(f"{lot}/{k}", 0))
s.publish()
paths = [it.path for it in at().list(recursive=True)]
late = sum(path.startswith("second/") for path in paths)
check("files made after the count", late == 0, f"{late}, and {len(paths)} in all under a quota of 10")
verdict("no new files past the quota")
