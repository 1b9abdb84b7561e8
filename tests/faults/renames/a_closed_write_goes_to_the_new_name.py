"""At one healthy site a job appends a record to a file and updates the count in its header, and closes it. Another process
renames the job's directory. docs/concepts.md: within a site, a write whose close succeeded goes to the new name.
With `scatter` the job makes 300 small writes at offsets instead. Control: it only updates the header."""

import os
import sys
import threading
import time

from rig import at, check, mount, up, verdict

CONTROL, SCATTER = "control" in sys.argv, "scatter" in sys.argv
up(nodes=3)
place, session = mount("c"), at()


def write(path, flags, data, offsets=None):
    fd = os.open(path, os.O_WRONLY | flags)
    try:
        [os.pwrite(fd, data, offset) for offset in offsets] if offsets else os.write(fd, data)
    finally:
        os.close(fd)


def job(path, closed, stop):
    try:
        while not stop.is_set():
            data = b"%04d" % (closed[-1] + 1)
            if not CONTROL and not SCATTER:
                write(path, os.O_APPEND, data)
            write(path, 0, data, range(0, 4800, 16) if SCATTER else [0])
            closed.append(int(data))
    except OSError:
        pass


behind = []
for k in range(8):
    session.put_many([(f"run{k}/a", b"0" * 8192)] + [(f"run{k}/f{n}", b"x") for n in range(3000)])
    session.publish()
    time.sleep(0.1)
    closed, stop = [0], threading.Event()
    (thread := threading.Thread(target=job, args=(place / f"run{k}/a", closed, stop))).start()
    time.sleep(0.2)
    session.rename(f"run{k}", f"done{k}")
    session.publish()
    stop.set()
    thread.join()
    time.sleep(0.3)
    if (header := int(session.get(f"done{k}/a")[:4])) < closed[-1]:
        behind.append(k)
        print("closed", closed[-1], "header", header, [it.path for it in session.list(f"run{k}")])
check("renamed files that lack a closed write", not behind, f"{len(behind)} of 8")
verdict("none")
