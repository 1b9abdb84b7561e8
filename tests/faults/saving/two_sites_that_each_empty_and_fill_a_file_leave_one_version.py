"""In a partition, a job at Brisk runs `: > out; echo >> out`, and then one at Arden `truncate -s 0 out; echo >> out`. After the
heal, the file must be one of the two. In the control Arden empties it with `: > out`."""

import sys

from _two_jobs import run_apart
from rig import MNT, verdict

how = ": >" if "control" in sys.argv else "truncate -s 0"
run_apart(f": > {MNT}/out; echo brisk >> {MNT}/out", f"{how} {MNT}/out; echo arden >> {MNT}/out")
verdict("one job's output")
