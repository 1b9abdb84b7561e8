"""A log has a second name, and the quota has room for a line under one of them. `echo >> latest && sync latest` must fail,
or `latest` must have the line. In the control the quota has room for neither."""

import os
import sys
import time

from rig import CLUSTER, at, check, mount, run, sh, up, verdict

up("--threads", "1")
top = mount("c")
(top / "log").write_text("first\n")
os.link(top / "log", top / "latest")
run("plait", "admin", "quota", CLUSTER, "c", "--bytes", "15" if "control" in sys.argv else "40", check=True)
time.sleep(2)
code = sh("echo more than the quota >> latest && sync latest", cwd=top).returncode
session = at()
session.wait_for(session.site_token())
data = {name: session.get(name) for name in ("log", "latest")}
check("the job", code != 0 or b"quota" in data["latest"], f"exit code {code}, and the files have {data}")
verdict("the line, or an error")
