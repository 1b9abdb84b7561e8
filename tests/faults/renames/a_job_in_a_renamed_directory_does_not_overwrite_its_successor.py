"""A slow job works in the directory `run`. Another mount at the site moves that aside, makes a new `run`, and
saves a result in it. Seconds later the old job writes `result` in its own working directory. That write must
go to the moved directory, as on a local disk, or fail, as with `ESTALE`. It must not replace the file in the
new directory. Control: one mount does it all."""

import subprocess
import sys
import threading
import time

from rig import TMP, at, check, leave, mount, sh, spawn, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(nodes=3)
mine = mount("c", TMP / "mine")
other = mine if CONTROL else mount("c", TMP / "other")
(mine / "run").mkdir()
script = "echo started; read go; ls >/dev/null; echo old job > result"
job = spawn(["sh", "-c", script], cwd=mine / "run", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
job.stdout.readline()
sh("mv run run.old && mkdir run && echo new job > run/result && sync run/result", cwd=other, check=True)
time.sleep(3)
job.communicate(b"\n", timeout=60)
time.sleep(1)
found = at().get("run/result")
check(
    "the new directory's result",
    found == b"new job\n",
    f"{found}, and the old job exited with {job.returncode}",
)
verdict("b'new job\\n'")
