# also: partition
# also: mount
"""Jobs at two sites start one log at about the same time: one with `append`, the other by opening it in mode
"ab". The log is renamed before the first site's line has crossed the link. Later, when its site shows all of
that, the second job appends again through its open file. Each of those appends must be in some file, or
`flush` or `close` must raise. Variants: `partition` (the link is down for a moment), `mount` (the second job
writes with O_APPEND in a mount, and its calls or the mount's exit code must fail). In the control the other
site's line comes second."""

import os
import sys
import time

import fsspec
import rig
from rig import at, attempt, check, config, dev, mount, refused, run, up, verdict

up("--rtt", "150", sites="arden,brisk", nodes=3)
here, there = at("arden"), at("brisk")
for session in (here, there):
    session.put("warm", b"")
    session.publish()
files = fsspec.filesystem("plait", config=config("arden"))
files.pipe("c/warm", b"")
place = mount("c") if "mount" in sys.argv else None
silent, rounds = [], 0
for k in range(20):
    log = f"log{k}"
    if "partition" in sys.argv:
        dev("partition", "arden")
    if "control" not in sys.argv:
        there.append(log, b"brisk starts\n")
    file = open(place / log, "ab") if place else files.open(f"c/{log}", "ab")
    file.write(b"arden starts\n")
    file.flush()
    if place:
        os.fsync(file.fileno())
    if "control" in sys.argv:
        there.append(log, b"brisk starts\n")
    here.wait_for(here.site_token())
    here.rename(log, f"{log}.1")
    if "partition" in sys.argv:
        dev("heal")
    here.wait_for(there.token())
    here.publish()
    time.sleep(1)
    if not here.exists(log):  # The rename saw both lines.
        attempt(file.close)
        continue

    def go_on():
        for line in range(3):
            file.write(b"result %d\n" % line)
            file.flush()
            if place:
                os.fsync(file.fileno())
        file.close()

    outcome = attempt(go_on)
    attempt(file.close)
    here.wait_for(here.site_token())
    kept = b"".join(it or b"" for it in here.get_many([log, f"{log}.1"]))
    if not refused(outcome) and kept.count(b"result") < 3:
        silent.append(f"3 appends and close succeeded, and the two files hold {kept!r}")
    if (rounds := rounds + 1) == 3:
        break
check("the rename missed the other site's line (control)", rounds > 0, f"{rounds} times")
if place:
    run("fusermount3", "-u", place, check=True)
    if rig._children[-1].wait(60) != 0:
        silent = []
check(
    "appends lost without an error",
    not silent,
    f"{len(silent)} of {rounds} rounds" + "".join(f": {it}" for it in silent[:1]),
)
verdict("each append through the open file is kept or raises")
