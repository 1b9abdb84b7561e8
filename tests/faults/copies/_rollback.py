"""Arden's disks go back to a backup before a slow link has carried its last writes."""

from rig import CLUSTER, A, at, back_up, kill, now, restore, run, start, up


def set_up(path, data):
    """The backup has this file, which is flushed."""
    up("--rtt", "20", sites="arden,brisk", nodes=3)
    with at() as s:
        s.put(path, data)
        s.flush()
    kill(*A)
    back_up(*A)
    start(*A)
    run("plait", "health", "--strict", "--wait", "60s", check=True)
    run("plait", "admin", "cap", CLUSTER, "arden", "brisk", "2", check=True)


def roll_back(declares=True):
    """Returns once Arden serves. Meanwhile it declares lost what is missing."""
    kill(*A)
    restore(*A)
    start(*A)
    deadline = now() + 90
    while run("plait", "health", "--wait", "5s").returncode:
        assert now() < deadline, "the site does not serve"
        for lane in {it["lane"] for it in at().status()["missing"] if declares}:
            print(run("plait", "admin", "declare-lost", CLUSTER, lane, "--yes").stdout.strip())
