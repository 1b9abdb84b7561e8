"""Seven machines, of which one has its disk filled by another program while jobs write through it."""

import contextlib
import os
import shutil
import sys
import time

from rig import (
    CLUSTER,
    TMP,
    A,
    at,
    attempt,
    check,
    dev,
    in_namespaces,
    inside,
    leave,
    now,
    pid_of,
    refused,
    run,
    spawn,
    threads,
    up,
)
from routes import at_node


def up_with_a_full_disk():
    if not inside():
        leave(in_namespaces("-m", "control" if "control" in sys.argv else "trigger"))
    is_control = inside() == "control"

    up("--threads", "1", nodes=7)
    dev("stop", A[0])
    shutil.rmtree(data := CLUSTER / A[0] / "data")
    data.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=100m", "disk", data, check=True)
    dev("up")
    other = os.open(data / "other-program.log", os.O_WRONLY | os.O_CREAT)
    calls, trace = "trace=write,writev,pwrite64,pwritev,pwritev2,fallocate", TMP / "failed-calls"
    spawn(["strace", "-qfyZ", "-s0", "-o", trace, "-e", calls, "-p", str(pid_of(A[0]))])

    def refusals():
        """How many writes to the node's lanes have found no space."""
        return sum("/data/lanes/" in line and "ENOSPC" in line for line in trace.read_text().splitlines())

    def fill():
        for _ in range(60):
            with contextlib.suppress(OSError):
                os.posix_fallocate(
                    other, os.fstat(other).st_size, max(4096, shutil.disk_usage(data).free // 2)
                )

    def work(number):
        if number == len(sessions):
            time.sleep(2 if is_control else 0.5)
            return fill()
        end = now() + 1
        while now() < end:
            sessions[number].put(f"f{number}", os.urandom(8000))
            time.sleep(0.02)

    # The disk must fill between two of the node's looks at it, so it gets a few tries.
    for tries in range(1, 11):
        os.ftruncate(other, 0)
        os.posix_fallocate(other, 0, shutil.disk_usage(data).free - (20 << 20))
        time.sleep(3)
        sessions, before = [at_node(A[0]) for _ in range(4)], refusals()
        threads(work, len(sessions) + 1)
        time.sleep(2)
        met = refusals() - before
        if is_control or (met and (tries >= 4 or not at().status()["caught_up"])):
            break
    if not is_control:
        check("writes that met the full disk (control)", met, met)
    check(
        "plain writes go on (control)",
        not refused(outcome := attempt(lambda: at().put("plain", b"data"))),
        outcome,
    )
