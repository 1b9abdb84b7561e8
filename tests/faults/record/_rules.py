"""The checks of a record. Each yields the name of a broken rule, with the event that shows it."""

import collections
import itertools

from _events import good, having
from _model import HOMES, after, content, digest, digests, is_refusal

UNAVAILABLE = {
    "UnavailableError",
    "WaitTimeoutError",
    "ClosedError",
    "ExpiredError",
    "FlushError",
    "ConnectionError",
    "EIO",
}
NO_ROOM = {"NoSpaceError", "EndedNoSpaceError", "ENOSPC"}
EXPECTED = {
    "increment": {"StaleError", "FileExistsError"},
    "outside": {"DeniedError", "PermissionError"},
    "wait": {"ERANGE"},  # The token is too long for the name of an attribute.
}
RECOVERY = 10
"""A call that starts so many seconds after a fault may still fail for it."""


def replay(events):
    """Each tree's states, and the paths that a failed step leaves in doubt."""
    states, doubts = collections.defaultdict(lambda: [{}]), set()
    for event in having(events, "step"):
        known, step = states[event["tree"]], event["step"]
        old, new = known[-1], after(known, step)
        if "error" not in event:
            known.append(new)
        elif not is_refusal(event):
            doubts |= {path for path in {*old, *new} if old.get(path) != new.get(path)}
    return states, doubts


def trees(events):
    states, doubts = replay(events)
    for kind in "read", "past":
        for event in good(events, kind):
            if event["got"] != (wanted := digests(states[event["tree"]][event["version"]])):
                yield kind, event | {"wanted": wanted}
    for event in good(events, "final"):
        own = {it["tree"] for it in having(events, "step", container=event["container"])}
        wanted, got = (
            {k: v for tree in own for k, v in digests(states[tree][-1]).items()},
            event["got"]["trees"],
        )
        for path in {*wanted, *got} - doubts:
            if got.get(path) != wanted.get(path):
                yield "durable", event | {"path": path, "got": got.get(path), "wanted": wanted.get(path)}
    listed = collections.defaultdict(list)
    for event in good(events, "history"):
        tree, version, old = event["tree"], event["version"], listed[event["tree"]]
        if event["got"][: len(old)] != old:
            yield "history stays", event
        if len(event["got"]) <= len(old) and digests(states[tree][version]) != digests(
            states[tree][version - 1]
        ):
            yield "history grows", event
        listed[tree] = event["got"]


def counters(events):
    wins = collections.Counter((it["site"], it["got"]) for it in good(events, "increment"))
    yield from (("one winner", {"site and value": key}) for key, count in wins.items() if count > 1)
    for event in good(events, "final", container="open"):
        for site, value in event["got"]["counters"].items():
            unsure = sum(
                it.get("error") in UNAVAILABLE | NO_ROOM for it in having(events, "increment", site=site)
            )
            if not 0 <= value - (sure := len(good(events, "increment", site=site))) <= unsure:
                yield "count", event | {"of": site, "got": value, "wanted": [sure, sure + unsure]}


def appends(events):
    sent, confirmed = ({it["line"] for it in pick(events, "append")} for pick in (having, good))
    orders = []
    for event in good(events, "final", container="open"):
        lines = event["got"]["log"]
        orders.append([line for line in lines if line in confirmed])
        by_writer = sorted(map(str.split, orders[-1]), key=lambda it: it[0])
        wrong = {
            "appends kept": confirmed - set(lines),
            "appends whole": set(lines) - sent,
            "appends once": [line for line, count in collections.Counter(lines).items() if count > 1],
            "writer's order": [
                b for a, b in itertools.pairwise(by_writer) if a[0] == b[0] and int(a[1]) > int(b[1])
            ],
            "one order": [pair for pair in zip(orders[0], orders[-1]) if pair[0] != pair[1]],
        }
        yield from ((rule, event | {"got": list(found)[:5]}) for rule, found in wrong.items() if found)


def cuts_off(fault, flush):
    """Whether the fault leaves the flush no other site."""
    homes, site = set(HOMES[flush["container"]]), flush["site"]
    if fault["how"] == "cut_link":
        return homes == {fault["site"], fault["other"]}
    return fault["how"].endswith("_site") and (fault["site"] == site or homes == {fault["site"], site})


def unflushed(events, container, files):
    """The flushes that returned, and whose bytes are not among `files`."""
    flushes = good(events, "flush", container=container)
    return [it for it in flushes if files.get(it["path"]) != digest(content(it["path"], it["size"]))]


def overlaps(fault, event):
    return fault["began"] < event["ended"] and event["began"] < fault["ended"] + RECOVERY


def flushes(events):
    for event in good(events, "final"):
        for flush in unflushed(events, event["container"], event["got"]["flushed"]):
            if flush["ended"] < event["began"]:
                yield "flushed", flush | {"missing at": event["site"]}
    faults = having(events, "fault")
    for flush in having(events, "flush"):
        reasons = [it for it in faults if cuts_off(it, flush) and overlaps(it, flush)]
        if "error" not in flush:
            if any(
                it["from"] < flush["began"] and flush["ended"] < it["until"]
                for it in reasons
                if it["how"] != "fill_site"
            ):
                yield "flush fails", flush
        # S3 waits only 10 s, which a busy machine can take.
        elif not reasons and not (flush["via"] == "s3" and flush["ended"] - flush["began"] >= 10):
            yield "flush works", flush


def parts(fault, container, one, other):
    """Whether the fault leaves no way between two of the container's sites."""
    if fault["how"] == "cut_link":
        return set(HOMES[container]) == {fault["site"], fault["other"]}
    return fault["how"] in ("cut_site", "kill_site", "fill_site") and fault["site"] in (one, other)


def hand_offs(events):
    faults = having(events, "fault")
    for read in (it for it in good(events, "finished") if it["got"]):
        data, ends = content(read["path"], read["size"]), (read["container"], read["site"], read["writer"])
        if read["got"] != digest(data[: read["got"][0]]):
            yield "prefix", read
        elif read["got"] != digest(data) and not any(
            parts(it, *ends) and overlaps(it, read) for it in faults
        ):
            yield "whole", read
    yield from (("caught up", it) for it in good(events, "caught") if it["got"] != it["wanted"])
    for call in having(events, "catch-up"):
        container, site = call["container"], call["site"]
        reasons = [
            it for it in faults if any(parts(it, container, site, other) for other in HOMES[container])
        ]
        if "error" in call and not any(overlaps(it, call) for it in reasons):
            yield "catch-up works", call
        cuts = (it for it in reasons if it["how"] != "fill_site")
        if "error" not in call and any(
            it["from"] < call["began"] and call["ended"] < it["until"] for it in cuts
        ):
            yield "catch-up fails", call


def placement(events):
    yield from (("refused outside", it) for it in good(events, "outside"))
    for event in having(events, "disks"):
        if bool(event["got"]) != (event["site"] in HOMES["placed"]):
            yield "placed bytes", event


def errors(events):
    """Only a flush is held to succeed. Any other call may time out, but must give no false reason."""
    full = having(events, "fault", how="fill_site")
    for event in (it for it in events if "error" in it):
        allowed = UNAVAILABLE | EXPECTED.get(event["kind"], set())
        if any(overlaps(it, event) for it in full):
            allowed |= NO_ROOM
        if event["kind"] == "final":
            yield "recovers", event
        elif event["error"] not in allowed:
            yield "errors", event
    yield from (("errors", it) for it in having(events, "crash"))
    yield from (("ends", it) for it in having(events, "end") if it["is_running"])


def broken(events):
    return [
        it
        for check in (trees, counters, appends, flushes, hand_offs, placement, errors)
        for it in check(events)
    ]
