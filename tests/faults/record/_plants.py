"""Errors that are planted in a sound record, to show that each rule can fail."""

import json

import _rules
from _events import good, having
from _model import DOOMED, content, digest

VIAS = "python", "fsspec", "s3", "mount"
NEEDED = [
    *(("read", {"via": via}) for via in VIAS),
    *(("flush", {"via": via, "site": DOOMED}) for via in ("python", "witness", "fsspec", "s3")),
    *(("increment", {"via": via}) for via in ("fsspec", "s3")),
    *(("append", {"via": via, "number": 1}) for via in ("python", "fsspec", "mount")),
    *((kind, {"via": via}) for kind in ("finished", "caught") for via in (*VIAS, "command")),
    ("history", {"version": 2}),
    ("past", {}),
    ("step", {"container": "open"}),
]
"""The calls that must have succeeded, for each error to have its place."""


def first(events, kind, **fields):
    return good(events, kind, **fields)[0]


def last(events, part):
    return good(events, "final", container="open")[-1]["got"][part]


def swap_a_writers_lines(events):
    log, line = last(events, "log"), first(events, "append", number=1)["line"]
    log.remove(line)
    log.insert(0, line)


def flush_in_a_partition(events):
    loss = first(events, "fault", how="lose_site")
    first(events, "flush", site=DOOMED).update(began=loss["from"] + 1e-6, ended=loss["until"] - 1e-6)


def fail_a_flush_beside_a_dead_node(events):
    flush = first(events, "flush", via="python")
    flush["error"] = "FlushError"
    events.append(
        first(events, "fault")
        | {key: flush[key] for key in ("site", "began", "ended")}
        | {"how": "kill_node"}
    )


def show_a_refused_put(events):
    put = first(events, "step", container="open")
    step = put["step"] | {"path": "trees/refused/f"}
    events.append(put | {"tree": "trees/refused", "step": step, "via": "python", "error": "NoSpaceError"})
    last(events, "trees")[step["path"]] = [1, 1]


def lose_a_put(events):
    put = first(events, "step", container="open")
    events.append(put | {"tree": "trees/lost", "step": put["step"] | {"path": "trees/lost/f"}})


def read_a_prefix(events, via):
    """Each interface has ended one read before the faults."""
    read = min(good(events, "finished", via=via), key=lambda it: it["ended"])
    read["got"] = digest(content(read["path"], read["size"])[:-1])


def catch_up_in_a_partition(events):
    call = first(events, "catch-up")
    span = {"from": call["began"] - 1, "until": call["ended"] + 1}
    events.append(first(events, "fault") | span | {"how": "cut_site", "site": call["site"]})


PLANTS = {
    _rules.trees: [
        *(
            ("read", lambda it, via=via: first(it, "read", via=via)["got"].update(stray=[1, 1]))
            for via in VIAS
        ),
        ("past", lambda it: first(it, "past")["got"].update(stray=[1, 1])),
        ("durable", lose_a_put),
        ("durable", show_a_refused_put),
        ("history stays", lambda it: first(it, "history", version=2)["got"].pop(0)),
        ("history grows", lambda it: first(it, "history", version=1)["got"].clear()),
    ],
    _rules.counters: [
        ("one winner", lambda it: it.append(first(it, "increment"))),
        ("count", lambda it: last(it, "counters").update({first(it, "increment")["site"]: 0})),
        ("count", lambda it: last(it, "counters").update(arden=10**9)),
    ],
    _rules.appends: [
        ("appends kept", lambda it: last(it, "log").remove(first(it, "append")["line"])),
        ("appends whole", lambda it: last(it, "log").append("torn")),
        ("appends once", lambda it: last(it, "log").append(first(it, "append")["line"])),
        ("writer's order", swap_a_writers_lines),
        ("one order", swap_a_writers_lines),
    ],
    _rules.flushes: [
        ("flushed", lambda it: last(it, "flushed").pop(good(it, "flush", site=DOOMED)[-1]["path"])),
        ("flushed", lambda it: last(it, "flushed")[first(it, "flush", site=DOOMED)["path"]].reverse()),
        ("flush fails", flush_in_a_partition),
        ("flush works", fail_a_flush_beside_a_dead_node),
    ],
    _rules.hand_offs: [
        *(("whole", lambda it, via=via: read_a_prefix(it, via)) for via in (*VIAS, "command")),
        ("prefix", lambda it: first(it, "finished").update(got=[1, 1])),
        *(
            ("caught up", lambda it, via=via: first(it, "caught", via=via).update(got=None))
            for via in (*VIAS, "command")
        ),
        ("catch-up works", lambda it: first(it, "catch-up").update(error="WaitTimeoutError")),
        ("catch-up fails", catch_up_in_a_partition),
    ],
    _rules.placement: [
        ("refused outside", lambda it: having(it, "outside")[0].pop("error")),
        ("placed bytes", lambda it: first(it, "disks", site=DOOMED).update(got=["a lane"])),
        ("placed bytes", lambda it: first(it, "disks", site="arden").update(got=[])),
    ],
    _rules.errors: [
        ("errors", lambda it: first(it, "read").update(error="ENOENT")),
        ("errors", lambda it: first(it, "step").update(error="ENOSPC")),
        ("errors", lambda it: it.append({"kind": "crash"})),
        ("recovers", lambda it: first(it, "final").update(error="UnavailableError")),
        ("ends", lambda it: first(it, "end").update(is_running=True)),
    ],
}


def missed(events):
    """The rules that let a planted error pass."""
    text = json.dumps(events)
    for check, plants in PLANTS.items():
        for rule, plant in plants:
            plant(planted := json.loads(text))
            if rule not in dict(check(planted)):
                yield rule
