"""A client that may write everywhere opens an edited cut whose time is a year later, writes, and does so some
530 times. Another user then appends three lines to a file in another container, and replaces a file twice.
All that was acknowledged must show. The first client may be refused at any step. With `control` the cut's
time is left as it is."""

import sys

from edited_cuts import with_time
from rig import CLUSTER, at, attempt, check, config, plait, refused, run, up, verdict

STEP = 0 if "control" in sys.argv else 365 * 86400 * 10**9
up()
run("plait", "credential", CLUSTER, "arden", "kim", "--write-all", check=True)
with plait.connect(config("arden.kim"), "hers") as s:
    s.put("f", b"x")
    s.publish()
    with s.view() as view:
        got = attempt(lambda: s.view(with_time(view.cut, lambda old: old)).get("f"))
    check("a cut whose time is left as it is opens (control)", got == b"x", repr(got))


def push():
    s = plait.connect(config("arden.kim"), "hers", timeout=5)
    for _ in range(540):
        s.put("f", b"x")
        s.publish()
        with s.view() as view:
            s.view(with_time(view.cut, lambda old: min(old + STEP, 2**64 - 1))).close()


print("the first client:", repr(attempt(push)))
s = at(timeout=10)
lines = [line for line in (b"1\n", b"2\n", b"3\n") if not refused(attempt(lambda: s.append("log", line)))]
puts = [data for data in (b"old", b"new") if not refused(attempt(lambda: s.put("f", data)))]
attempt(s.close)
log, last = attempt(lambda: at().get("log")), attempt(lambda: at().get("f"))
check("another user's appends", log == b"1\n2\n3\n", f"acknowledged {lines}, read {log!r}")
check("another user's puts", last == b"new", f"acknowledged {puts}, read {last!r}")
verdict("other users' acknowledged writes show")
