"""A job has its log open for appending, and the log has a second name, a hard link. Another mount appends
a line under that name, and closes it. A second later the job writes its next line, and ends. Whether or
not the two names are still one file, the job's mount must then show the other's line under the second
name, and an edit there must keep it. In the control the job writes no further line."""

import sys
import time

from rig import TMP, at, attempt, check, mount, sh, up, verdict

up()
one, other = mount("c", TMP / "one"), mount("c", TMP / "other")
log = open(one / "job.log", "ab", buffering=0)
log.write(b"first\n")
sh("ln job.log latest.log", cwd=one, check=True)
sh("echo note >> latest.log", cwd=other, check=True)
time.sleep(1)
outcome = None if "control" in sys.argv else attempt(lambda: log.write(b"second\n"))
outcome = outcome, attempt(log.close)
time.sleep(1)

stored, shown = at().get("latest.log"), (one / "latest.log").read_bytes()
check("the other's line (control)", b"note" in stored, "is stored")
check(
    "the job's mount",
    shown == stored,
    f"shows {shown}, and the site has {stored}; write and close gave {outcome}",
)
sh("sed -i s/first/FIRST/ latest.log", cwd=one, check=True)
time.sleep(1)
check("after sed -i there", b"note" in (stored := at().get("latest.log")), stored)

verdict("the other mount's line")
