"""A file is deleted by mistake, and history keeps it. An append is void, its path is written anew, and `plait lost` keeps it. A bit has
flipped in one copy of each, which the node notices while the other holder is down for 15 s. The site then calls itself healthy, so the
operator replaces that other holder's disk. Both must still be readable. The control neither deletes the file nor writes the path anew."""

import os
import shutil
import sys
import time

from rig import CLUSTER, MNT, at, attempt, check, dev, mount, now, run, up, verdict

up("--retention", "2s", "--history", "1h", nodes=3)
version, append = os.urandom(20_000), os.urandom(20_000)
with at() as s:
    s.put("log", b"")
mount("c")
(MNT / "f").write_bytes(version)
log = os.open(MNT / "log", os.O_WRONLY | os.O_APPEND)
with at() as s:
    s.put("log", b"replaced")
os.write(log, append)
attempt(lambda: os.close(log))
run("fusermount3", "-u", MNT, check=True)
then = at().history("f")[-1]
if "control" not in sys.argv:
    with at() as s:
        s.delete("f")
        s.put("log", b"again")
time.sleep(10)


def read():
    s = at(timeout=5)
    got = attempt(lambda: s.at(then).get("f")), attempt(lambda: b"".join(map(s.get_lost, s.lost())))
    return ["is readable" if it == data else repr(it)[:150] for it, data in zip(got, (version, append))]


def copies(data):
    files = (it for it in CLUSTER.glob("*/data/lanes/*/*") if "scraps" not in it.parts)
    return {
        it.parents[3].name: it
        for it in files
        if isinstance(found := attempt(it.read_bytes), bytes) and data[:64] in found
    }


check("before any fault (control)", read() == ["is readable"] * 2, read())
check(
    "the copies (control)",
    len(copies(version)) == 2 and copies(version).keys() == copies(append).keys(),
    sorted(copies(version)),
)
damaged, sound = sorted(copies(version))
dev("stop", sound)
dev("stop", damaged)
for data in version, append:
    with open(copies(data)[damaged], "r+b") as file:
        file.seek(file.read().index(data[:64]))
        file.write(bytes([data[0] ^ 1]))
dev("start", damaged)  # A start begins a scrub.
time.sleep(15)
dev("start", sound)
end = now() + 40
while len(copies(version)) + len(copies(append)) < 4 and now() < end:
    time.sleep(1)
check("while one copy is sound (control)", read() == ["is readable"] * 2, read())
health = run("plait", "health", "--strict", "--wait", "10s")
print(
    f"sound copies at {sorted(copies(version))} and {sorted(copies(append))}; health: {health.stdout.strip()} {health.stderr.strip()}"
)

if health.returncode:
    check("health warns", "control" not in sys.argv, health.stderr)
else:
    dev("stop", sound)
    shutil.rmtree(CLUSTER / sound / "data")
    dev("start", sound)
    run("plait", "health", "--strict", "--wait", "20s")
    for name, got in zip(("the deleted file", "the void append"), read()):
        check(name, got == "is readable", got)

verdict("a damaged copy to be mended from the sound one, also if only history or `plait lost` keeps it")
