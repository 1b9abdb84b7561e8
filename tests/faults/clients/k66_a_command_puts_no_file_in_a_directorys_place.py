""" "Commands, fsspec and mounts ... never put a file in a directory's place or the reverse." `job | plait put - c/out` waits for
its input. Meanwhile, a second before that comes, `out` becomes a directory: once with a file in it, and once empty. The put
must fail. Then two fsspec processes of the site write `N` and `N/part` at once, and one must fail. In the control the
directory is there first."""

import subprocess
import sys
import time

import fsspec
from rig import attempt, check, forks, parallel, refused, run, spawn, up, verdict

CONTROL = "control" in sys.argv
up()
fs = fsspec.filesystem("plait")
for name, make in ("full", lambda: fs.pipe("c/full/part", b"part")), ("empty", lambda: fs.mkdir("c/empty")):
    if CONTROL:
        make()
    put = spawn(["plait", "put", "-", f"c/{name}"], stdin=subprocess.PIPE)
    time.sleep(1)
    is_made = CONTROL or not refused(attempt(make))
    time.sleep(1)
    put.communicate(b"result")
    shown = [it for it in run("plait", "ls", "c").stdout.split() if name in it]
    check(
        f"a put at the name of the {name} directory",
        put.returncode or not is_made,
        f"exit code {put.returncode}, ls gives {shown}",
    )

both_ready = forks.Barrier(2)


def write(who):
    done = []
    for k in range(50):
        both_ready.wait()
        time.sleep(0.2 * (CONTROL and not who))
        done.append(not refused(attempt(lambda: fs.pipe(f"c/race/{k}" + "/part" * who, b"x"))))
    return done


both = sum(map(all, zip(*parallel(write, 2))))
check("names that fsspec made both a file and a directory", not both, f"{both} of 50")

verdict("one of the two to be refused")
