"""Arden flushes a log, appends more than fits at Brisk, rotates it, and is lost."""

import os
import time

from rig import (
    CLUSTER,
    at,
    attempt,
    check,
    dev,
    kill,
    now,
    pid_of,
    refused,
    run,
    up,
)

flushed = os.urandom(100_000)


def await_whole(path):
    began = now()
    while attempt(lambda: at("brisk").stat(path).size) != len(flushed) + (80 << 20):
        assert now() < began + 40, f"Brisk did not show {path}: {at('brisk').status()['held_back']}"
        time.sleep(0.5)


def rotate(begins_anew=True):
    up("--rtt", "20", "--threads", "1", "--retention", "2s", sites="arden,brisk")
    dev("down")
    for node in "brisk-0", "brisk-1":
        settings = CLUSTER / node / "node.toml"
        settings.write_text('space_limit = "48MiB"\n' + settings.read_text())
    dev("up")

    with at() as session:
        session.put("log.old", b"an older log")
        session.put("log", flushed)
        session.flush(30)
        session.append("log", os.urandom(80 << 20))
    await_whole("log")
    with at() as session:
        session.rename("log", "log.old")
        if begins_anew:
            session.put("log", b"")
    await_whole("log.old")


def lose_arden():
    """Gives the last lane that it has declared lost."""
    time.sleep(2)
    for node in "arden-0", "arden-1":
        os.kill(pid_of(node), 9)
    kill("arden-0", "arden-1")
    run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)

    began = now()
    while not (missing := at("brisk").status()["missing"]):
        assert now() < began + 40, "nothing is listed as missing"
        time.sleep(1)
    while missing and now() < began + 60:
        for lane in {it["lane"] for it in missing}:
            done = run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane)
            print(done.stdout.splitlines()[-1:], done.stderr.strip())
        time.sleep(4)
        missing = at("brisk").status()["missing"]
    assert not missing, "the loss could not be declared"
    return lane


def look():
    session, found = at("brisk", timeout=5), {}
    views = {"": session} | {f"@{it.name}/": session.snapshot(it.name) for it in session.snapshots()}
    for prefix, view in views.items():
        for file in view.list("", recursive=True):
            got = attempt(lambda: view.get(file.path, 0, len(flushed)))
            found[prefix + file.path] = (
                "the flushed part" if got == flushed else got if refused(got) else got[:20]
            )
    return found


def judge():
    """Gives what it has found."""
    began = now()
    while "the flushed part" not in (found := look()).values() and now() < began + 10:
        time.sleep(1)
    listed = [(it.path, it.size) for it in at("brisk").lost()]
    check(
        "Brisk's files and snapshots",
        "the flushed part" in found.values(),
        f"{found}; `plait lost` has {listed}",
    )
    return found
