# timed
"""Eight programs in two mounts make links in a directory without a pause. A third mount renames it back and
forth. Each rename must return promptly, and leave nothing behind."""

import os
import threading

from rig import TMP, at, attempt, check, mount, refused, threads, timed, up, verdict

up(nodes=3)
places = [mount("c", TMP / name) for name in "abc"]
os.makedirs(places[2] / "0/sub")
done, made, results = threading.Event(), [], []


def job(k):
    for number in range(10**9):
        if done.is_set():
            return
        file = places[k % 2] / f"{len(results) % 2}/sub/{k}-{number}"
        if not refused(attempt(lambda file=file: os.symlink("x", file))):
            made.append(file.name)


def work(k):
    if k:
        return job(k)
    for turn in range(6):
        before = len(made)
        while len(made) < before + 20:
            done.wait(0.01)
        results.append(
            timed(lambda turn=turn: os.rename(*(places[2] / str(it % 2) for it in (turn, turn + 1))))
        )
        if refused(results[-1][1]):
            break
    done.set()


threads(work, 9)
check("renames", all(seconds < 5 and outcome is None for seconds, outcome in results), results)
session = at()
session.wait_for(session.site_token())
found = {it.path for it in session.list("", recursive=True) if not it.is_dir}
check("the links", found == {f"0/sub/{name}" for name in made}, f"{len(found)} of {len(made)}")
verdict("prompt renames that take every file along")
