"""One mount empties `a`, as `: > a` does, while another mount of the site links it as `b`. If all calls succeed, `b` must be
empty. Control: the calls come one after another."""

import os

from _mounts import race, rounds, site_with_mounts, unmount
from rig import at, check, verdict

one, two = site_with_mounts()
done = []
for k in rounds(8):
    a, b = f"{k}.a", f"{k}.b"
    (one / a).write_bytes(b"old")
    os.stat(two / a)
    empty = lambda: os.close(os.open(one / a, os.O_WRONLY | os.O_CREAT | os.O_TRUNC))
    if race(empty, lambda: os.link(two / a, two / b), spread=0.005) == [None, None]:
        done.append((a, b))
assert unmount(one) == 0 and unmount(two) == 0
with at() as session:
    pairs = [(session.get(a), session.get(b)) for a, b in done]
differ = [pair for pair in pairs if pair != (b"", b"")]
check(
    "links that kept the old bytes", not differ, f"{len(differ)} of {len(pairs)}; a and b have {differ[:1]}"
)
verdict("none")
