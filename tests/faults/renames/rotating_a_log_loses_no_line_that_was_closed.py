"""At one healthy site, a job under `plait run` does `echo N >> log` 1,000 times. Another mount rotates the
log with a rename, twenty times a second. Each line whose `echo` succeeded must be in some file afterwards.
Control: the job's own mount rotates the log."""

import os
import sys
import threading
import time

from rig import TMP, at, attempt, check, leave, mount, run, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(nodes=3)
other, work, ended = mount("c", TMP / "other"), TMP / "work", threading.Event()
work.mkdir()
JOB = """
import sys
for line in range(1000):
    try:
        with open(sys.argv[1], "a") as log:
            log.write(f"{line}\\n")
        print(line)
    except OSError:
        pass
"""


def rotate():
    place = work if CONTROL else other
    for k in range(3000):
        if ended.wait(0.05):
            break
        attempt(lambda: os.rename(place / "log", place / f"log.{k}"))


rotator = threading.Thread(target=rotate, daemon=True)
rotator.start()
job = run("plait", "run", "c", work, "--", sys.executable, "-c", JOB, work / "log", timeout=150)
ended.set()
rotator.join()
time.sleep(2)
with at() as session:
    files = [session.get(stat.path).decode() for stat in session.list("", recursive=True) if not stat.is_dir]
closed = set(job.stdout.split())
check("closes that succeeded (control)", len(closed) > 100, len(closed))
lost = closed - {line for file in files for line in file.split()}
check(
    "closed lines in no file",
    not lost,
    f"{len(lost)} of {len(closed)}, in {len(files)} files; exit code {job.returncode}",
)
verdict("none")
