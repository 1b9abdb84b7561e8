# xfail sometimes
"""Jobs fill both sites in a partition, in seven containers of which six have placements of their own. The link heals.

Deletes must go on, and make room again. In the control no container is placed."""

import json
import os
import sys
import time

from rig import CLUSTER, at, attempt, check, config, dev, now, refused, run, threads, up, verdict

SITES = ("arden", "brisk")
PLACED = [f"project{k}" for k in range(6)]
JOBS = [(site, container, []) for container in ["c", *PLACED] for site in SITES]
errors = set()


def fill(job):
    site, container, paths = JOBS[job]
    session = at(site, container, timeout=5)
    while not refused(attempt(lambda: session.put(f"{site}{len(paths)}", os.urandom(60_000)))):
        paths.append(f"{site}{len(paths)}")
    session.abort()


def delete(job):
    """A few at a time, since a full site may take no more."""
    site, container, paths = JOBS[job]
    session, end = at(site, container, timeout=3), now() + 25
    while paths and now() < end:
        if refused(outcome := attempt(lambda: session.delete_many(paths[:8]))):
            errors.add(str(outcome))
            time.sleep(1)
        else:
            del paths[:8]
            end = now() + 25
    session.abort()


def cli(site, *args):
    return run("plait", "--config", config(site), *args)


up("--rtt", "10", "--space-limit", "64MiB", "--retention", "2s", "--history", "0", sites=",".join(SITES))
for name in [] if "control" in sys.argv else PLACED:
    run("plait", "admin", "place", CLUSTER, name, "--sites", ",".join(SITES), "--separate", check=True)
dev("partition", "brisk")
threads(fill, len(JOBS))
assert sum(len(paths) for *_, paths in JOBS) > 1500, "the sites did not fill"
dev("heal")
time.sleep(6)

threads(delete, len(JOBS))
left = sum(len(paths) for *_, paths in JOBS)
check("files that cannot be deleted", not left, f"{left} {sorted(errors) if left else ''}")
for site in SITES:
    health = cli(site, "health", "--wait", "0" if left else "60s")
    free = [node["free_bytes"] >> 10 for node in json.loads(cli(site, "status", "--json").stdout)["nodes"]]
    check(f"health at {site}", health.returncode == 0, f"exit {health.returncode}, with {free} KiB free")
verdict("every delete to be taken, and both sites to have room")
