# also: mkdir
"""Jobs in three mounts each lock, write, sync and close files of their own, or with `mkdir` make directories with new names. Nothing fails. The operator replaces
machines of a site of three as the manual says: `grow`, `apply`, `drain --wait`, `remove`, and `health --strict` before the next, up to eight times.
No call may fail. The control undrains the old machine instead of removing it."""

import fcntl
import itertools
import os
import sys
import time

from rig import CLUSTER, TMP, attempt, check, config, dev, forks, mount, refused, run, up, verdict

up("--threads", "1", nodes=3)
tops, stop, errors = [mount("c", TMP / f"mount-{k}") for k in range(3)], forks.Event(), TMP / "errors"
errors.touch()


def lock(path):
    with open(path, "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write("x")
        file.flush()
        os.fsync(file.fileno())


def job(folder):
    for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        if refused(
            error := attempt(lambda: (os.mkdir if "mkdir" in sys.argv else lock)(folder / f"{number}"))
        ):
            with open(errors, "a") as file:
                print(error, file=file)
            time.sleep(0.2)


def beside_jobs(node, *command):
    stop.clear()
    folders = [tops[k % 3] / f"{node}-{k}" for k in range(48)]
    for folder in folders:
        folder.mkdir()
    jobs = [forks.Process(target=job, args=(folder,)) for folder in folders]
    for it in jobs:
        it.start()
    time.sleep(0.3)
    for _ in range(
        60
    ):  # A drained node stays some lanes' partner for a while, and `remove` refuses meanwhile.
        if not (done := run("plait", "admin", *command)).returncode:
            break
        time.sleep(0.2)
    done.check_returncode()
    time.sleep(0.5)
    stop.set()
    for it in jobs:
        it.join()


old = "arden-2"
for count in range(1, 9):
    new = dev("add", "arden", "--threads", "1").split()[0]
    run("plait", "admin", "apply", CLUSTER, check=True)
    run("plait", "admin", "drain", CLUSTER, old, "--wait", check=True)
    beside_jobs(
        old, *(["undrain", CLUSTER, old] if "control" in sys.argv else ["remove", CLUSTER, old, "--yes"])
    )
    if errors.read_text() or ("control" in sys.argv and count == 4):
        break
    run("plait", "--config", config(), "health", "--strict", "--wait", "30", check=True)
    old = new
failed = errors.read_text().splitlines()
check(f"failed calls in {count} replacements", not failed, f"{len(failed)} {failed[:1]}")
verdict("no call to fail when a drained node is removed")
