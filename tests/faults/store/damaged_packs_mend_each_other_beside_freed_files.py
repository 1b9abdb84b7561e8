# also: rebuild
# also: overwritten
"""Small files are written, some are deleted, and their space is freed, so both copies are packs. One bit
flips in one kept file on one disk, and one bit in another kept file on the other disk. Every file has a
sound copy, and every record two. Nothing may stay missing, and the site must become healthy. With
`rebuild` its index has to be rebuilt from the lanes, and all files must be readable. With `overwritten` a
mount has rewritten a file in place, which must outlast a `declare-lost` without `--force`. In the control
nothing is deleted or overwritten."""

import os
import shutil
import sys
import time

from rig import CLUSTER, A, at, attempt, check, config, dev, mount, now, run, start, up, verdict

up("--retention", "1s")
files = {name: os.urandom(2000) for name in ("first", "second")}
with at() as s:
    s.put("first", files["first"])
    s.put("scratch", os.urandom(60_000))
    s.put("second", files["second"])
    if "control" in sys.argv:
        pass
    elif "overwritten" in sys.argv:
        s.publish()
        files["scratch"] = os.urandom(60_000)
        with open(mount("c") / "scratch", "r+b") as file:
            file.write(files["scratch"])
    else:
        s.delete("scratch")


def place(node, name):
    found = [it for it in (CLUSTER / node / "data/lanes").glob("0*/*") if files[name] in it.read_bytes()]
    return found[0] if len(found) == 1 else None


def is_packed(node):
    path = attempt(lambda: place(node, "first"))
    return getattr(path, "suffix", None) == ".pack"


began = now()
while "control" not in sys.argv and not all(map(is_packed, A[:2])):
    assert now() < began + 40, "nothing was freed"
    time.sleep(0.3)
for node in A[:2]:
    dev("stop", node)
for node, name in zip(A[:2], files):
    path = place(node, name)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([files[name][7] ^ 1]), path.read_bytes().index(files[name]) + 7)
    if "rebuild" in sys.argv:
        shutil.rmtree(CLUSTER / node / "data/index")
start(*A[:2])


def unreadable():
    session = at(timeout=3)
    return {
        name: str(it)[:80]
        for name, data in files.items()
        if (it := attempt(lambda: session.get(name))) != data
    }


run("plait", "--config", config(), "health", "--wait", "5")
unreadable()  # A read finds the damage, as the scrub would.
time.sleep(8)
health = run("plait", "--config", config(), "health", "--strict", "--wait", "8")
missing = at().status()["missing"]
if "overwritten" in sys.argv:
    check("unreadable files before (control)", not (before := unreadable()), before)
    for lane in {it["lane"] for it in missing}:
        print(run("plait", "admin", "declare-lost", CLUSTER, lane, "--yes").stdout)
        time.sleep(3)
else:
    check("missing ranges", not missing, missing)
    check("health --strict", health.returncode == 0, health.stderr or health.stdout)
check("unreadable files", not (after := unreadable()), after)
verdict("two copies with different damage to mend each other")
