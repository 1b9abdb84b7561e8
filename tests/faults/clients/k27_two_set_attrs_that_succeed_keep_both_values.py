"""A file has 15 values of 64,000 bytes, so one more fits its 1 MiB. Two sessions of one site each lengthen a short value of
their own, one after the other. A call that succeeds must leave its value, or `plait lost` or `plait conflicts` must
list the file. In the control the second session has seen the first."""

import sys

from rig import at, attempt, check, refused, up, verdict

LONG = "v" * 64_000
up(nodes=3)
one, two, gone = at(), at(), []
for path in map("file-{}".format, range(10)):
    one.put(path, b"x", {"one": "old", "two": "old"})
    for k in range(15):
        one.set_attrs(path, {f"key-{k}": LONG})
    two.wait_for(one.token())
    outcomes = {"one": attempt(lambda: one.set_attrs(path, {"one": LONG}))}
    if "control" in sys.argv:
        two.wait_for(one.token())
    outcomes["two"] = attempt(lambda: two.set_attrs(path, {"two": LONG}))
    one.publish()
    two.publish()
    with at() as fresh:
        meta, listed = fresh.stat(path).meta, {it.path for it in [*fresh.lost(), *fresh.conflicts()]}
    for key, outcome in outcomes.items():
        if not refused(outcome) and meta.get(key) != LONG and path not in listed:
            gone.append(meta.get(key))
check(
    "values that set_attrs confirmed and the file lacks",
    not gone,
    f"{len(gone)} in 10 files; in their place {set(gone)}",
)

verdict("each confirmed value")
