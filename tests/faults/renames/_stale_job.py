"""A job whose working directory gets a successor."""

import subprocess

from rig import TMP, check, mount, spawn


def begin():
    """Gives a job that waits in `run/work`, its mount and another."""
    mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")
    (mine / "run/work").mkdir(parents=True)
    job = spawn(
        ["sh", "-c", "echo; read go; echo stale > out"],
        cwd=mine / "run/work",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    job.stdout.readline()
    return job, mine, other


def finish(job, result):
    """The job writes `out`, which must not reach the successor's `result`."""
    job.communicate(b"\n", 60)
    got = result.read_text()
    check("the new directory's file", got == "new\n", f"{got!r}; the old job's exit code is {job.returncode}")
