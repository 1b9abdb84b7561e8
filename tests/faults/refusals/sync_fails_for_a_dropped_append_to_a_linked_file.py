"""A quota drops a shell's `>> log`, and the shell hides that error. `sync log` must report it, also if the mount has
given the log a second name. The control makes no link."""

import os
import sys
import time

from rig import CLUSTER, check, mount, run, sh, up, verdict

up("--threads", "1")
top = mount("c")
(top / "log").write_text("first\n")
if "control" not in sys.argv:
    os.link(top / "log", top / "latest")
run("plait", "admin", "quota", CLUSTER, "c", "--bytes", "15", check=True)
time.sleep(2)
code = sh("echo more than the quota >> log && sync log", cwd=top).returncode
data = (top / "log").read_text()
check("the job", code != 0 or "quota" in data, f"exit code {code}, and the log has {data!r}")
verdict("the line, or an error")
