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

shutil.copy(CLUSTER / "arden.admin.toml", copy)
run("plait", "admin", "pull", copy, check=True)
for folder in CLUSTER, copy:
    run(
        "plait",
        "credential",
        folder,
        "arden",
        "kim",
        "--read",
        "c",
        "--output",
        folder / "again.toml",
        check=True,
    )
    read = run("plait", "--config", folder / "again.toml", "cat", "c/secret")
    check(f"new ones from {folder.name}", read.stdout == "genome", read.stderr or "work")
run("plait", "admin", "revoke", CLUSTER, "kim", check=True)
for folder in CLUSTER, copy:
    read = run("plait", "--config", folder / "again.toml", "cat", "c/secret")
    check("those after a second revocation", "revoked" in read.stderr, read.stdout or "refused")
verdict("all credentials that were issued to Kim so far to be refused")
