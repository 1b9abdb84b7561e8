# heavy
"""Sessions, fsspec, S3 and mounts use an ordinary and a placed container at three sites, while faults strike. At the end, a site
is lost amid many flushes. The record of all calls must keep each rule, and errors that are planted in it must break each.

It takes `seed=N`, `rounds=N` (of all faults), `faults=all` or `faults=NAME,NAME`, and `keep=DIR` for the record."""

import collections
import contextlib
import json
import os
import random
import sys
import threading
import time
import traceback
from pathlib import Path

import _nemesis
import _plants
import _roles
import _rules
from _events import Record, good, having
from _interfaces import S3, TIMEOUT, Command, Fsspec, Mount, Python, Witness, files_of
from _model import DOOMED, HOMES, SITES
from rig import CLUSTER, TMP, at, check, dev, forks, kill, mount, now, run, threads, up, verdict

OPTIONS = {"seed": "1", "rounds": "1", "faults": ",".join(_nemesis.ORDINARY), "keep": TMP / "record"}
given = dict(it.split("=", 1) for it in sys.argv[1:])
assert given.keys() <= OPTIONS.keys(), f"the options are {list(OPTIONS)}"
OPTIONS |= given
FAULTS = list(_nemesis.ALL) if OPTIONS["faults"] == "all" else OPTIONS["faults"].split(",")
assert set(FAULTS) <= _nemesis.ALL.keys(), f"the faults are {list(_nemesis.ALL)}"
MOUNTS = {"open": ["arden", *SITES], "placed": HOMES["placed"]}
SECRET = "only-at-its-sites"
"""It is in the names and the bytes of the placed container's trees."""

os.environ["TMPDIR"] = str(TMP)  # For the files that a full site refuses.
(folder := Path(OPTIONS["keep"]).resolve()).mkdir()
record, rng = Record(folder), random.Random(OPTIONS["seed"])


class Load:
    def __init__(self):
        self.processes, self.is_over = {}, forks.RawValue("b")

    def add(self, name, role, *clients, pause=0.05, **options):
        """A process, with a thread for each of `clients`. Those are functions, which it calls first."""

        def play(name, client):
            for _ in role(record, random.Random(f"{OPTIONS['seed']} {name}"), name, client, **options):
                if self.is_over.value:
                    return
                time.sleep(pause)

        def main():
            threading.excepthook = lambda failure: record.note(
                "crash", text="".join(traceback.format_exception(failure.exc_value))
            )
            made = [it() for it in clients]
            threads(lambda k: play(f"{name}{k}", made[k]), len(made))

        self.processes[name] = forks.Process(target=main, daemon=True)
        self.processes[name].start()

    def check_running(self):
        assert all(it.is_alive() for it in self.processes.values()), "a client crashed"

    def stop(self):
        self.check_running()
        self.is_over.value, deadline = True, now() + 2 * TIMEOUT
        for name, process in self.processes.items():
            process.join(max(0, deadline - now()))
            record.note("end", role=name, is_running=process.is_alive())

    def kill(self):
        self.check_running()
        for process in self.processes.values():
            process.kill()
            process.join()


def mounts(container):
    return [Mount(site, container, TMP / f"{container}{k}") for k, site in enumerate(MOUNTS[container])]


def clients(container, *kinds):
    return [kind(site, container) for site in HOMES[container] for kind in kinds]


def flushers(site, container):
    plain = [lambda kind=kind: kind(site, container) for kind in (Python, Witness)]
    return plain + [lambda kind=kind: kind(site, container, flush=True) for kind in (Fsspec, S3)]


def start_load():
    load = Load()
    for container, name in ("open", "open"), ("placed", SECRET):
        load.add(
            f"{name}-relay",
            _roles.relay,
            lambda: clients(container, Python, Fsspec, S3) + mounts(container),
            pause=0,
        )
        load.add(f"{name}-history", _roles.historian, lambda: clients(container, Python))
        for role in _roles.streamer, _roles.catcher:
            everyone = lambda: clients(container, Python, Fsspec, S3, Command) + mounts(container)
            load.add(f"{name}-{role.__name__}", role, everyone)
        for site in HOMES[container]:
            load.add(f"{name}-{site}", _roles.flusher, *flushers(site, container), pause=0.3)
    load.add(
        "links", _roles.relay, lambda: clients("open", Python) + mounts("open") * 2, has_links=True, pause=0
    )
    for site, mounted in zip(SITES, mounts("open")[1:]):
        python, fs, s3 = (lambda kind=kind: kind(site, "open") for kind in (Python, Fsspec, S3))
        load.add(f"counter-{site}", _roles.counter, fs, s3, pause=0.1)
        load.add(f"appender-{site}", _roles.appender, python, fs, lambda: mounted, pause=0.2)
    load.add("outsider", _roles.outsider, lambda: [kind(DOOMED, "placed") for kind in (Python, Fsspec, S3)])
    return load


def wait_until(load, holds):
    """Every call ends, and so comes into the record."""
    deadline = now() + 3 * TIMEOUT
    while not holds(record.events()):
        load.check_running()
        assert now() < deadline, "the load makes no progress"
        time.sleep(0.5)


def strike(load, how):
    """The fault stays until each session that has another site in reach has flushed, or failed to."""
    site, other = rng.sample(SITES, 2)
    fault = {
        "how": how,
        "site": site,
        "node": rng.choice(_nemesis.nodes_of(site)),
        "other": other,
        "began": now(),
    }
    places = [{"container": container, "site": it} for container, homes in HOMES.items() for it in homes]
    able = [it | {"via": "python"} for it in places if not _rules.cuts_off(fault, it)]
    with _nemesis.ALL[how](site, fault["node"], other):
        fault["from"] = now()
        time.sleep(rng.uniform(1.5, 3))
        wait_until(
            load,
            lambda events: all(having(events, "flush", **it)[-1]["began"] > fault["from"] for it in able),
        )
        fault["until"] = now()
    record.note("fault", **fault)
    time.sleep(rng.uniform(1, 2))


def contents(session):
    with session.view() as view:
        counters = {site: int(view.get(f"counters/{site}")) for site in SITES}
        files = {top: _roles.summary(files_of(view, top)) for top in ("trees", "flushed")}
        return files | {"counters": counters, "log": view.get("log").decode(errors="replace").splitlines()}


def read_all(sites):
    """Each site, once it shows all that `sites` have acknowledged, and what a lost one has flushed."""

    def read(site, container, homes):
        with contextlib.ExitStack() as closing:
            sessions = {it: closing.enter_context(at(it, container, timeout=TIMEOUT)) for it in homes}
            for session in sessions.values():
                sessions[site].wait_for(session.site_token(TIMEOUT), TIMEOUT)
            while True:
                got = contents(sessions[site])
                if (
                    DOOMED in sites
                    or now() > deadline
                    or not _rules.unflushed(events, container, got["flushed"])
                ):
                    return got
                time.sleep(0.5)

    events, deadline = record.events(), now() + TIMEOUT
    for container, homes in HOMES.items():
        for site in (left := [it for it in homes if it in sites]):
            record.call("final", lambda: read(site, container, left), site=site, container=container)


def lose_a_site():
    """First it loses one link, so that the survivors have different parts of its last writes."""

    def flush_more():
        count = len(good(record.events(), "flush"))
        wait_until(load, lambda events: len(good(events, "flush")) >= count + 200)

    load = Load()
    for number in range(4):
        load.add(
            f"last{number}-",
            _roles.flusher,
            *flushers(DOOMED, "open"),
            *flushers(DOOMED, "open")[:3],
            pause=0,
        )
    flush_more()
    dev("partition", DOOMED, rng.choice(HOMES["placed"]))
    flush_more()
    fault = {"how": "lose_site", "site": DOOMED, "began": now()}
    dev("partition", DOOMED)
    fault["from"] = now()
    time.sleep(0.5)
    kill(*_nemesis.nodes_of(DOOMED))
    load.kill()
    record.note("fault", until=now(), **fault)
    run("plait", "admin", "retire", CLUSTER, DOOMED, "--yes", check=True)


up("--s3", "--threads", "2", *["--node-links"] * ("cut_node" in FAULTS), sites=",".join(SITES), nodes=3)
run("plait", "admin", "place", CLUSTER, "placed", "--sites", ",".join(HOMES["placed"]), check=True)
for container in HOMES:
    with at("arden", container, timeout=TIMEOUT) as session:
        session.put_many({"log": b"", **{f"counters/{site}": b"0" for site in SITES}})
        token = session.token()
    for it in clients(container, S3):
        it.wait(token)
    for it in mounts(container):
        mount(container, it.top, it.site)

load = start_load()
NEEDED = _plants.NEEDED + [("flush", it.who) for container in HOMES for it in clients(container, Python)]
wait_until(
    load, lambda events: having(events, "outside") and all(good(events, kind, **it) for kind, it in NEEDED)
)
for _ in range(int(OPTIONS["rounds"])):
    for how in rng.sample(FAULTS, len(FAULTS)):
        strike(load, how)
load.stop()
read_all(SITES)
lose_a_site()
read_all([site for site in SITES if site != DOOMED])
for site in SITES:
    record.note(
        "disks", site=site, got=run("grep", "-rlaF", SECRET, *CLUSTER.glob(f"{site}-*/data")).stdout.split()
    )

events = record.events()
print(dict(collections.Counter(" ".join([it["kind"], it.get("error", "")]).strip() for it in events)))
print(dict(collections.Counter(it["step"]["how"] for it in good(events, "step"))))
broken = _rules.broken(events)
for rule, event in dict(reversed(broken)).items():
    print(f"{rule}: {json.dumps(event)}")
check("broken rules", not broken, dict(collections.Counter(rule for rule, _ in broken)))
if not broken:
    missed = list(_plants.missed(events))
    check("planted errors that pass (control)", not missed, missed)

verdict("a record that keeps every rule")
