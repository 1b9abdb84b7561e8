"""A follow of a hard link gives each line once while programs only append to the file.

One of the two appenders opened the file before it was linked. In the control both opened it afterwards.
"""

import collections
import os
import sys
import time

from rig import TMP, at, check, mount, now, threads, up, verdict

up(nodes=3)
first, second = (mount("c", TMP / name) for name in ("first", "second"))


def repeats(a, b):
    def work(k):
        if k == 0:
            while not given.endswith(b"end\n"):
                given.extend(next(follower))
        elif k == 1:
            time.sleep(0.02)
            with earlier:
                earlier.write(b"earlier\n")
            is_closed.append(True)
        else:
            with (second / b).open("ab", buffering=0) as file:
                for number in range(60):
                    file.write(b"%d\n" % number)
                    time.sleep(0.001)
            while not is_closed:
                time.sleep(0.01)
            with (second / b).open("ab") as file:
                file.write(b"end\n")

    (first / a).write_bytes(b"start\n")
    earlier = (first / a).open("ab", buffering=0)
    os.link(second / a, second / b)
    if "control" in sys.argv:
        earlier.close()
        earlier = (first / a).open("ab", buffering=0)
    with at() as session:
        follower, is_closed = session.follow(b, timeout=60), []
        given = bytearray(next(follower))
        threads(work, 3)
    return [line for line, count in collections.Counter(bytes(given).split()).items() if count > 1]


end = now() + 30
for number in range(20):
    if (repeated := repeats(f"a{number}", f"b{number}")) or now() > end:
        break
check("lines that came again", not repeated, f"{len(repeated)} in round {number}")
verdict("each line once")
