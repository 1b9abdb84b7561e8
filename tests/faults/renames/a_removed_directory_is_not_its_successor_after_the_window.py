"""A long job works in a directory. Another mount removes that, makes it again and writes a result there. The job makes no
call until the retention window has passed and the delete is freed, and then writes its own result by a relative name.
That must fail. Control: it writes at once."""

import sys
import time

from _stale_job import begin, finish
from rig import sh, up, verdict

CONTROL = "control" in sys.argv
up("--retention", "2s", nodes=3)
job, mine, other = begin()

sh("rm -r run/work && mkdir run/work && echo new > run/work/out", cwd=other, check=True)
time.sleep(0 if CONTROL else 75)

finish(job, other / "run/work/out")
verdict("the old job to fail, and the new file to stay")
