# timed
"""Jobs in two mounts create, write, rename and remove their own files and directories. Meanwhile one node, two or all three are
killed and started again, and a single one sometimes gets an older disk. A call may wait, but none may fail or give a wrong answer.
Arguments: a seed and the number of restarts."""

import os
import random
import shutil
import sys
import threading
import time
import traceback

from rig import CLUSTER, TMP, A, check, kill, mount, now, run, start, up, verdict

seed, restarts = map(int, sys.argv[1:] or (1, 6))
up(sites="arden,brisk", nodes=3)
roots = [mount("c", TMP / name) for name in ("one", "two")]
done, errors, rounds, longest = threading.Event(), [], [0] * 6, [0.0]


def step(home, other, n):
    (home / f"tmp{n}").mkdir()
    with (home / f"tmp{n}/part").open("x") as part:
        part.write(str(n))
    (home / f"tmp{n}/link").symlink_to("part")
    os.rename(home / f"tmp{n}", home / f"out{n}")
    (home / "draft").write_text(str(n))
    os.rename(home / "draft", home / "head")
    with (home / "log").open("a") as log:
        print(n, file=log)
    assert (other / f"out{n}/link").read_text() == (other / "head").read_text() == str(n)
    assert (other / "log").read_text().split() == [str(k) for k in range(n + 1)]
    (home / f"out{n}/link").unlink()
    (home / f"out{n}/part").unlink()
    (home / f"out{n}").rmdir()
    assert sorted(os.listdir(other)) == ["head", "log"]


def job(k):
    home, other = roots[k % 2] / f"job{k}", roots[1 - k % 2] / f"job{k}"
    try:
        home.mkdir()
        while not done.is_set():
            began = now()
            step(home, other, rounds[k])
            longest[0] = max(longest[0], now() - began)
            rounds[k] += 1
    except (OSError, AssertionError):
        errors.append(traceback.format_exc())


jobs = [threading.Thread(target=job, args=(k,), daemon=True) for k in range(len(rounds))]
for each in jobs:
    each.start()
luck = random.Random(seed)
for turn in range(restarts):
    time.sleep(luck.uniform(0.3, 1.5))
    nodes = luck.sample(A[:3], (3, 1, 2, 3, 1)[turn % 5])
    kill(*nodes)
    for node in nodes:
        data, backup = CLUSTER / node / "data", TMP / f"backup-{node}"
        if not backup.exists():
            run("cp", "-a", data, backup, check=True)
        elif len(nodes) == 1:
            shutil.rmtree(data)
            backup.rename(data)
    for node in nodes:
        time.sleep(luck.uniform(0, 0.5))
        start(node)
    run("plait", "health", "--strict", "--wait", "60s", check=True)
done.set()
for each in jobs:
    each.join(60)
check("calls that failed", not errors and not any(each.is_alive() for each in jobs), "\n".join(errors))
check(
    "rounds of the slowest job", min(rounds) >= 3, f"{min(rounds)}, and the longest took {longest[0]:.1f} s"
)
verdict("restarts to cost pauses, and no error")
