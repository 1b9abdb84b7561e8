"""Two mounts at a healthy site. One moves an empty directory aside and writes a file under its name, while the other tidies up with
`rmdir`. The `rmdir` may win, or fail; it must never delete the file, whose `close` has succeeded. In the control both use one mount."""

import os
import random
import sys
import time

from rig import TMP, at, attempt, check, forks, mount, now, up, verdict

up(nodes=3)
one = mount("c", TMP / "one")
two = one if "control" in sys.argv else mount("c", TMP / "two")
pipe, theirs = forks.Pipe()


def tidy():
    while True:
        name, pause = theirs.recv()
        os.stat(two / name)
        theirs.send(None)
        time.sleep(pause)
        theirs.send(attempt(lambda: os.rmdir(two / name)))


forks.Process(target=tidy, daemon=True).start()
names, end = [], now() + 40
while now() < end and len(names) < 600:
    names.append(name := f"d{len(names)}")
    os.mkdir(one / name)
    time.sleep(0.03)
    pipe.send((name, random.uniform(0, 0.02)))
    pipe.recv()
    attempt(lambda: os.rename(one / name, one / f"{name}.old"))
    if attempt(lambda: (one / name).write_bytes(b"data")) != 4:
        names[-1] = None
    pipe.recv()
time.sleep(1)
names = list(filter(None, names))
lost = [name for name, data in zip(names, at().get_many(names)) if data != b"data"]
assert names, "no file was written"
check("closed files", not lost, f"{len(lost)} of {len(names)} are gone")

verdict("none is gone")
