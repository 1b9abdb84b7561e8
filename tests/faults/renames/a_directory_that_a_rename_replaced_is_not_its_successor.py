"""A job works in a directory that is still empty. Another mount renames a finished one over it, with `mv -T`. The job then
writes its own result by a relative name. That must fail. Control: the other mount first removes the empty one."""

import sys
import time

from _stale_job import begin, finish
from rig import sh, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
job, mine, other = begin()

sh("mkdir done && echo new > done/out", cwd=other, check=True)
sh(("rmdir run/work && " if CONTROL else "") + "mv -T done run/work", cwd=other, check=True)
time.sleep(1)

finish(job, other / "run/work/out")
verdict("the old job to fail, and the new file to stay")
