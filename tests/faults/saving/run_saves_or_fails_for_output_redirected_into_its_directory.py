"""Someone types `plait run --token-file token c work -- aligner > work/out`. The shell opens `work/out` before the mount hides
it. The run must fail, or say something, or the output must be in the container. Control: the redirection is inside `sh -c`."""

import sys

from rig import TMP, at, attempt, check, sh, up, verdict

up(nodes=3)
(TMP / "work").mkdir()
command = "sh -c 'echo result > work/out'" if "control" in sys.argv else "echo result > work/out"
job = sh(f"plait run --token-file token c work -- {command}", cwd=TMP)
got = attempt(lambda: at().get("out"))
check(
    "the output", got == b"result\n" or job.returncode or job.stderr, f"{got!r}, exit code {job.returncode}"
)
verdict("the output in the container, or a complaint")
