"""In a standing mount, a user backs a directory up with `cp -al current backup`. Later `plait rm -r`
removes `current`, and `plait cp -r` uploads the next version as `staging`. In the mount, `mv staging
current` puts that in place. `current/f` and `backup/f` are now unrelated files: each must read as its own
bytes, and a write to one must spare the other. In the control the backup is made with `cp -a`."""

import sys
import time

from rig import TMP, at, attempt, check, mount, run, sh, up, verdict

up()
top = mount("c")
copy = "cp -a" if "control" in sys.argv else "cp -al"
sh(f"mkdir current; echo first version > current/f; {copy} current backup", cwd=top, check=True)
time.sleep(1)

sh("mkdir next; echo the second version > next/f", cwd=TMP, check=True)
run("plait", "rm", "-r", "c/current", check=True)
run("plait", "cp", "-r", TMP / "next", "plait://c/staging", check=True)
time.sleep(1)
sh("mv staging current", cwd=top, check=True)

sh("cat current/f", cwd=top, check=True)
shown = attempt((top / "backup/f").read_bytes)
check("the backup, in the mount", shown == b"first version\n", shown)
code = sh("echo an edit > current/f", cwd=top).returncode
time.sleep(1)
stored = attempt(lambda: at().get("backup/f"))
check(
    "the backup, as stored after a write to current/f",
    stored == b"first version\n",
    f"{stored}, exit code {code}",
)

verdict("the backup's own bytes")
