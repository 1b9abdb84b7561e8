"""In a partition, a job at Brisk runs `sort > out`, and then one at Arden `sort -o out`, which empties its output with
`ftruncate`. Both exit with 0. After the heal, the file must be one of the two. In the control Arden uses `>` too."""

import sys

from _two_jobs import run_apart
from rig import MNT, verdict

how = ">" if "control" in sys.argv else "-o"
run_apart(f"echo brisk | sort > {MNT}/out", f"echo arden | sort {how} {MNT}/out")
verdict("one job's output")
