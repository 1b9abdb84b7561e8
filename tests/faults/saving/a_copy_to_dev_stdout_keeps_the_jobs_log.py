"""A job's output is redirected to a log, as Slurm does it. The job prints a line, shows a file with `plait cp
plait://c/f /dev/stdout`, and prints another line. If all succeeds, the log must have the file and the line
that was printed after it, as it has with the system's `cp`. Control: the output is a pipe."""

import sys

from rig import TMP, at, check, sh, up, verdict

up()
with at() as session:
    session.put("f", b"the file\n")
log = TMP / "job.log"
job = '{ echo before; plait cp plait://c/f /dev/stdout; echo "after, exit code $?"; }'
sh(f"{job} | cat >> {log}" if "control" in sys.argv else f"{job} >> {log}", check=True)
text = log.read_text()
check("the log", "after, exit code" in text and ("the file" in text or "exit code 0" not in text), repr(text))
verdict("a log that has what the job printed after the copy")
