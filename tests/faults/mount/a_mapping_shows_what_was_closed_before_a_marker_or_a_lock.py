"""Programs in two mounts of one site take turns to add one to a counter. The first has it mapped. The second uses `pwrite` and
`close`, and then makes a marker, or gives up a `flock`. When the first has seen the marker, or has the lock, its mapping must
show the new count. Two things go on beside that: someone removes an unrelated directory that the first program has open, and that
program looks at an older file of the second just before. Control: nobody removes the directory."""

import fcntl
import mmap
import os
import struct
import time

from _mounts import CONTROL, read, site_with_mounts
from rig import at, check, verdict

one, two = site_with_mounts()
ROUNDS = 36
number = lambda data: struct.unpack_from("Q", data)[0]
for how in ("marker", "flock"):
    for name in [
        "data",
        *(it.format(k) for it in ("markers-{}", "older-{}", "scratch-{}/tmp") for k in range(ROUNDS)),
    ]:
        (two / how / name).mkdir(parents=True)
    (two / how / "data/count").write_bytes(bytes(8192))
    (two / how / "lock").touch()
session = at()
time.sleep(2.5)

for how in ("marker", "flock"):
    here, there = one / how, two / how
    file = os.open(here / "data/count", os.O_RDWR)
    pages, stale = mmap.mmap(file, 0), 0
    locks = {place: os.open(place / "lock", os.O_RDWR) for place in (here, there)}
    lock = lambda place, kind: how == "flock" and fcntl.flock(locks[place], kind)
    for k in range(ROUNDS):
        (there / f"older-{k}/file").write_bytes(b"x")
        scratch = os.open(here / f"scratch-{k}/tmp", os.O_RDONLY)
        time.sleep(0.03)
        number(pages)
        os.stat(here / f"scratch-{k}/tmp")
        if not CONTROL:
            session.delete(f"{how}/scratch-{k}/tmp")

        lock(there, fcntl.LOCK_EX)
        other = os.open(there / "data/count", os.O_RDWR)
        written = number(os.pread(other, 8, 0)) + 1
        os.pwrite(other, struct.pack("Q", written), 0)
        os.close(other)
        (there / f"markers-{k}/done").touch()
        lock(there, fcntl.LOCK_UN)

        time.sleep(k % 6 * 0.004)
        os.stat(here / f"older-{k}/file")
        lock(here, fcntl.LOCK_EX)
        assert how == "flock" or (here / f"markers-{k}/done").exists()
        if number(pages) != written:
            time.sleep(0.5)
            stale += number(pages) != written
        struct.pack_into("Q", pages, 0, number(pages) + 1)
        pages.flush()
        lock(here, fcntl.LOCK_UN)
        os.close(scratch)
    pages.close()
    os.close(file)
    count = number(read(there / "data/count"))
    check(
        how,
        count == 2 * ROUNDS and not stale,
        f"the count is {count} of {2 * ROUNDS}; the mapping was old {stale} times",
    )
verdict("every addition in the count")
