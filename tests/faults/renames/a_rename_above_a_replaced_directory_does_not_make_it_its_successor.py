"""A job works in `run/work`. Another mount moves that aside, makes it again and writes a result there. The job's own mount
then renames `run`. The job writes its own result by a relative name, which must not reach the new directory. Control: the
other mount renames `run`."""

import os
import sys
import time

from _stale_job import begin, finish
from rig import sh, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
job, mine, other = begin()

sh("mv run/work run/old && mkdir run/work && echo new > run/work/out", cwd=other, check=True)
time.sleep(1)
top = other if CONTROL else mine
os.rename(top / "run", top / "run2")

finish(job, other / "run2/work/out")
verdict("the old job to fail, and the new file to stay")
