"""A user who may only read one container opens edited cuts whose time is a little later, and takes a token
after each, for 60 s. Limited credentials cannot stamp over 10 minutes ahead, so a file that another user then
writes in another container must be dated at most 10 minutes ahead. The reader may be refused at any step.
With `control` the reader stops at 10 minutes."""

import sys
import time

from edited_cuts import with_time
from rig import CLUSTER, at, attempt, check, config, now, plait, run, threads, up, verdict

up()
run("plait", "credential", CLUSTER, "arden", "kim", "--read", "c", check=True)
with at() as s:
    s.put("f", b"x")
    s.publish()
with plait.connect(config("arden.kim"), "c") as s, s.view() as view:
    got = attempt(lambda: s.view(with_time(view.cut, lambda old: old)).get("f"))
    check("a cut whose time is left as it is opens (control)", got == b"x", repr(got))


def push():
    (s, twin), began = (plait.connect(config("arden.kim"), "c", timeout=5) for _ in range(2)), now()
    while now() < began + 60:
        near, step = time.time_ns() + 599 * 10**9, 0 if "control" in sys.argv else 9_900_000
        with s.view() as view, s.view(with_time(view.cut, lambda old: max(near, old + step))) as edited:
            edited.exists("f")
        twin.wait_for(s.token())  # So the twin has seen something new, and its own token is a record too.
        s, twin = twin, s


threads(lambda _: print("the reader:", repr(attempt(push))), 4)
with at(container="other") as s:
    s.put("new", b"x")
    ahead = s.stat("new").mtime - time.time()
check("another user's new file is dated", ahead <= 602, f"{ahead:.0f} s ahead")
verdict("at most 600 s ahead")
