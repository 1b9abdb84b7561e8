"""A mount has just read a file. Another mount appends to it, or writes it anew with more bytes, and closes it. Afterwards a program in
the first mount opens the file, and copies it by `sendfile` until that returns 0. Either it calls `stat` before the `open`, or an idle
reader has the file open. Nothing else goes on, and the copy must be the whole file. In the control it calls `fstat` after the `open`."""

import functools
import operator
import os
import sys
import time

from rig import TMP, at, check, mount, up, verdict


def copy(path):
    source, target = os.open(path, os.O_RDONLY), os.memfd_create("copy")
    if "control" in sys.argv:
        os.fstat(source)
    while os.sendfile(target, source, None, 1 << 20):
        pass
    data = os.pread(target, 1 << 20, 0)
    os.close(source)
    os.close(target)
    return data


up(nodes=3)
with at() as s:
    s.put("first", b"")
here, there = mount("c", TMP / "here"), mount("c", TMP / "there")

cases = [(mode, is_open) for is_open in (False, True) for mode in ("ab", "wb")]
names = {case: [f"{case[0]}-{case[1]}-{k}/f" for k in range(10)] for case in cases}
for name in functools.reduce(operator.iadd, names.values(), []):
    (there / name).parent.mkdir()
    (there / name).write_bytes(b"o" * 5000)
time.sleep(3)

for mode, is_open in cases:
    short = []
    for name in names[mode, is_open]:
        copy(here / name)
        time.sleep(0.2)
        copy(here / name)
        if is_open:  # An earlier reader, which is idle by now.
            reader = os.open(here / name, os.O_RDONLY)
            os.sendfile(os.memfd_create("earlier"), reader, 0, 5000)
        with open(there / name, mode) as file:
            file.write(b"n" * 9000)
        time.sleep(0.1 * is_open)
        whole = b"o" * 5000 * (mode == "ab") + b"n" * 9000
        assert is_open or os.path.getsize(here / name) == len(whole)
        got = copy(here / name)
        short += [f"{len(got)} of {len(whole)} bytes"] * (got != whole)
        if is_open:
            os.close(reader)
    what = f"after {'an append' if mode == 'ab' else 'a rewrite'}{', beside an idle reader' if is_open else ' and a stat'}"
    check(f"copies {what}", not short, f"{len(short)} of 10 were cut short {short[:1]}")

verdict("a file that is opened after its last close to be copied whole")
