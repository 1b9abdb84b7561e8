"""One mount calls truncate, chmod or setxattr on `a`, while another mount of the site links it as `b`. If both calls succeed,
both names must show the change. Control: the calls come one after another."""

import os

from _mounts import CONTROL, mount, race, read, rounds, site_with_mounts, unmount
from rig import check, verdict

one, two = site_with_mounts()
KINDS = {
    "truncate": (lambda path: os.truncate(path, 2), lambda path: read(path)),
    "chmod": (lambda path: os.chmod(path, 0o600), lambda path: oct(os.stat(path).st_mode)),
    "setxattr": (lambda path: os.setxattr(path, "user.sum", b"1"), os.listxattr),
}
done = {kind: [] for kind in KINDS}
for kind, (change, _) in KINDS.items():
    for k in rounds(2 if CONTROL else 8):
        a, b = f"{kind}-{k}.a", f"{kind}-{k}.b"
        (one / a).write_bytes(b"0123")
        if race(lambda: change(one / a), lambda: os.link(two / a, two / b), spread=0.008) == [None, None]:
            done[kind].append((a, b))
assert unmount(one) == 0 and unmount(two) == 0
# Each name is read in a mount that has never seen the other.
left, right = mount("left"), mount("right")
for kind, (_, look) in KINDS.items():
    pairs = [(look(left / a), look(right / b)) for a, b in done[kind]]
    differ = [pair for pair in pairs if pair[0] != pair[1]]
    check(kind, not differ, f"the names differ in {len(differ)} of {len(pairs)} {differ[:1]}")
verdict("the same under both names")
