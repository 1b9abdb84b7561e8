"""Between two containers, fsspec's `mv` "removes only what it copied: a file that changes meanwhile stays". Another session
appends to one file and overwrites a byte of another, while both are still whole at the source. They must stay there whole.
In the control the changes come during the copy, and not during the removal."""

import sys

import fsspec
from rig import at, check, forks, up, verdict

CONTROL = "control" in sys.argv
WHOLE = [b"line 1\nline 2\n", b"headeR and body"]
up()
source, target = at(container="scratch"), at(container="archive")
for run in map("run-{}".format, range(5)):
    paths = [f"{run}/z.log", f"{run}/z.table"]
    source.put_many((f"{run}/parts/{k:05}", b"x") for k in range(60_000))
    source.put_many(zip(paths, [b"line 1\n", b"header and body"]))
    source.publish()
    mover = forks.Process(target=lambda: fsspec.filesystem("plait").mv(f"scratch/{run}", f"archive/{run}"))
    mover.start()
    while not target.exists(f"{run}/parts/00000") or (source.exists(f"{run}/parts/00000") and not CONTROL):
        assert mover.exitcode in (None, 0)
    source.append(paths[0], b"line 2\n")
    source.write_at(paths[1], 5, b"R")
    source.publish()
    was_in_time = source.get_many(paths) == WHOLE
    mover.join()
    if was_in_time:
        break
check(
    "the changes were published before the files' removal (control)",
    was_in_time and not mover.exitcode,
    was_in_time,
)
left, copied = (at(container=name).get_many(paths) for name in ("scratch", "archive"))
check("the two files", WHOLE in (left, copied), f"{left} at the source, {copied} at the target")

verdict(f"{WHOLE} in one place")
