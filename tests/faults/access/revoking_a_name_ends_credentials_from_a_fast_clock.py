# xfail
"""Kim has credentials from two copies of the deployment directory. The second copy's machine has a clock that is ahead.

`revoke kim` from the first must end both, or fail. In the control that clock is right."""

import os
import shutil
import sys

from rig import CLUSTER, TMP, check, run, up, verdict, wrong_clock

up()
run("plait", "put", "-", "c/secret", input="genome", check=True)
run("plait", "credential", CLUSTER, "arden", "kim", "--read", "c", check=True)
(copy := TMP / "copy").mkdir(mode=0o700)
for file in [CLUSTER / "topology.toml", *CLUSTER.glob("authority.*")]:
    shutil.copy(file, copy)
clock = {} if "control" in sys.argv else wrong_clock("+1h")
run("plait", "credential", copy, "arden", "kim", "--write", "c", env={**os.environ, **clock}, check=True)

done = run("plait", "admin", "revoke", CLUSTER, "kim")
read = run("plait", "--config", copy / "arden.kim.toml", "cat", "c/secret")
got = f"revoke exits {done.returncode}: {done.stdout}; her read gives {read.stdout or read.stderr!r}"
check("Kim's second credentials", done.returncode or read.returncode, got)
verdict("all credentials that were issued to Kim so far to be refused")
