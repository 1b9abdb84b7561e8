"""A Slurm step runs `sh -c 'prog > out; echo done > marker'` under `plait run --flush --timeout 10m`, as
examples/slurm/step.sbatch does. 60 s before its limit the job gets SIGTERM, "to save". `prog` would write its
checkpoint on that signal. Within the 60 s, `prog` must have been signalled, or `plait run` must have ended.
Control: the shell is replaced by `prog`, with `exec`."""

import contextlib
import os
import signal
import subprocess
import sys

from rig import TMP, at, check, spawn, up, verdict

PROG = """
import signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(print("checkpoint")))
print("started", flush=True)
time.sleep(100)
"""
up(sites="arden,brisk")
(TMP / "prog.py").write_text(PROG)
(work := TMP / "work").mkdir()
script = f"{'exec' * ('control' in sys.argv)} {sys.executable} {TMP}/prog.py > out; echo done > marker"
command = [
    "plait",
    "run",
    "--flush",
    "--timeout",
    "10m",
    "c",
    work,
    "--",
    "env",
    "--chdir",
    work,
    "sh",
    "-c",
    script,
]
step = spawn(command, start_new_session=True)
session = at()
assert next(session.follow("out", timeout=30)).startswith(b"started")
step.terminate()
with contextlib.suppress(subprocess.TimeoutExpired):
    step.wait(60)
code, out = step.poll(), session.get("out")
with contextlib.suppress(ProcessLookupError):
    os.killpg(step.pid, signal.SIGKILL)
check("the job at its limit", code is not None or b"checkpoint" in out, f"exit code {code}, output {out}")
verdict("a job that was warned, or has ended")
