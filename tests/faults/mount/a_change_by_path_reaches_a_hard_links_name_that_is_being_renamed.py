"""`a` and `b` are one file. One mount calls truncate or chmod on `a`, while another mount of the site renames `b` to `c`. Nobody
renames `a`. If both calls succeed, `c` must show the change. Control: the calls come one after another."""

import os

from _mounts import mount, race, read, rounds, site_with_mounts, unmount
from rig import check, verdict

one, two = site_with_mounts()
KINDS = {
    "truncate": (lambda path: os.truncate(path, 2), lambda path: read(path)),
    "chmod": (lambda path: os.chmod(path, 0o600), lambda path: oct(os.stat(path).st_mode)),
}
done = {kind: [] for kind in KINDS}
for kind, (change, _) in KINDS.items():
    for k in rounds(4):
        a, b, c = (f"{kind}-{k}.{name}" for name in "abc")
        (one / a).write_bytes(b"0123")
        os.link(one / a, one / b)
        os.stat(two / b)
        if race(lambda: change(one / a), lambda: os.rename(two / b, two / c), spread=0.01) == [None, None]:
            done[kind].append((a, c))
assert unmount(one) == 0 and unmount(two) == 0
# Each name is read in a mount that has never seen the other.
left, right = mount("left"), mount("right")
for kind, (_, look) in KINDS.items():
    pairs = [(look(left / a), look(right / c)) for a, c in done[kind]]
    differ = [pair for pair in pairs if pair[0] != pair[1]]
    check(kind, not differ, f"the names differ in {len(differ)} of {len(pairs)} {differ[:1]}")
verdict("the same under both names")
