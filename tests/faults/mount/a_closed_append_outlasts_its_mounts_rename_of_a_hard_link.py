# also: two-sites
"""An append whose `close` succeeded is in its file, which the same mount has renamed since it was opened.

Another mount has linked the file meanwhile, and appends to the link during the rename. In the control it has finished before.
"""

import os
import sys
import time

from rig import TMP, at, attempt, check, dev, mount, now, refused, threads, up, verdict

IS_FAR = "two-sites" in sys.argv

up(sites="arden,brisk") if IS_FAR else up(nodes=3)
own, other = places = mount("c", TMP / "own"), mount("c", TMP / "other", "brisk" if IS_FAR else "arden")
session = at()


def meet():
    for token in [os.getxattr(place, "user.plait.token").decode() for place in places]:
        for place in places:
            os.getxattr(place, f"user.plait.after.{token}")


def append_twice(name):
    for line in b"one\n", b"two\n":
        with open(other / name, "ab") as file:
            file.write(line)


def rename_beside_appends(old, link, new):
    """Gives the other mount's descriptor, if that is still open."""
    if "control" in sys.argv:
        append_twice(link)
        meet()
        return os.rename(own / old, own / new)
    if IS_FAR:
        dev("partition", "arden")
        os.rename(own / old, own / new)
        append_twice(link)
        dev("heal")
        return meet()
    file, ends = os.open(other / link, os.O_WRONLY | os.O_APPEND), []

    def work(k):
        if k:
            time.sleep(0.02)
            attempt(lambda: os.rename(own / old, own / new))
            return ends.append(now() + 0.02)
        while not (ends and now() > ends[0]) and not refused(attempt(lambda: os.write(file, b"other\n"))):
            time.sleep(0.001)

    threads(work, 2)
    return file


end = now() + 30
for number in range(1 if IS_FAR else 20):
    old, link, new = (f"{name}{number}" for name in "abc")
    (own / old).write_bytes(b"first\n")
    file = os.open(own / old, os.O_WRONLY | os.O_APPEND)
    meet()
    os.link(other / old, other / link)
    meet()
    still_open = rename_beside_appends(old, link, new)
    outcomes = attempt(lambda: os.write(file, b"last\n")), attempt(lambda: os.close(file))
    if still_open:
        attempt(lambda: os.close(still_open))
    session.wait_for(session.site_token())
    if (is_lost := not any(map(refused, outcomes)) and b"last\n" not in session.get(new)) or now() > end:
        break
holders = [it.path for it in session.list() if str(number) in it.path and b"last\n" in session.get(it.path)]
check("the last line", not is_lost, f"in {holders}, with {len(session.lost())} lost writes in round {number}")
verdict("it in the renamed file, or an error")
