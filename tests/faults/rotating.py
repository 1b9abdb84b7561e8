"""A job that renames empty logs through one node, and is stopped with some of its renames on their way."""

import os
import random
import re
import signal
import time
from pathlib import Path

import fsspec
import plait
from rig import at, attempt, check, config, dev, disk_mib, forks, now, pid_of, refused, threads


def start_rotating(count):
    """Returns the job, its node's process id and its client file."""
    with at() as session:
        session.put_many((f"logs/{k}.0", b"") for k in range(count))
    # The job's client file names only the node on its own machine.
    beside = Path(config()).with_name("beside.toml")
    beside.write_text(re.sub(r'nodes = \[\s*("[^"]+")[^]]*]', r"nodes = [\1]", Path(config()).read_text()))

    def rotate(k):
        mine = plait.connect(beside, "c")
        time.sleep(k * 0.007)
        for n in range(10**9):
            mine.rename(f"logs/{k}.{n}", f"logs/{k}.{n + 1}")
            time.sleep(random.random() * 0.004)

    job = forks.Process(target=threads, args=(rotate, count), daemon=True)
    job.start()
    time.sleep(1.5)
    node = pid_of("arden-0")
    # Stopping the job in turns spreads its threads over the steps of a rename.
    for _ in range(12):
        os.kill(job.pid, signal.SIGSTOP)
        time.sleep(0.03)
        os.kill(job.pid, signal.SIGCONT)
        time.sleep(0.001)
    return job, node, beside


def cut_off_and_free(job, node, mib):
    """Cuts the node off, fills and deletes the logs, and waits until `mib` are freed."""
    # The node is stopped only so that the cut comes between some renames' reads and their writes.
    for pid, number in (job.pid, signal.SIGSTOP), (node, signal.SIGSTOP), (job.pid, signal.SIGCONT):
        os.kill(pid, number)
        time.sleep(0.05)
    dev("partition", "arden-0")
    os.kill(node, signal.SIGCONT)
    time.sleep(0.2)
    job.kill()

    with at(timeout=20) as session:
        session.site_token()
        logs = [it.path for it in session.list("logs")]
        session.flush()
        files = fsspec.filesystem("plait", config=config("brisk"))

        def write(k):
            with files.open(f"c/{logs[k]}", "ab") as file:
                file.write(os.urandom(100_000))

        threads(write, len(logs))
        session.wait_for(at("brisk").site_token())
        session.delete_many(logs)
    full, until = disk_mib(), now() + 25
    while disk_mib() > full - mib and now() < until:
        time.sleep(0.5)
    print(f"the disks have gone from {full:.0f} to {disk_mib():.0f} MiB")


def look(when, first_site):
    view = at("brisk", timeout=3).view()
    counts = [
        len(list(at(site).view(view.cut).list("", recursive=True))) for site in [first_site, "brisk"] * 3
    ]
    check(f"listings of one cut {when}", len(set(counts)) == 1, counts)
    paths = [it.path for it in view.list("", recursive=True)]
    got = attempt(lambda: view.get_many(paths))
    check(f"files {when}", not refused(got), f"{len(paths)} listed, {got if refused(got) else 'all read'}")
    stranger = at("brisk", "unrelated")
    stranger.put("result", b"x")
    outcome = attempt(lambda: stranger.flush(4))
    check(f"a flush in another container {when}", not refused(outcome), outcome or "done")
