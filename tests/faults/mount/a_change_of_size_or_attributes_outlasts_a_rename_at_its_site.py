# also: option
"""One mount calls truncate, chmod, utime or setxattr on a path, while another mount of the site renames it. If both calls
succeed, the new name must show the change. Control: the calls come one after another. With `option`, the mounts have
`--no-close-to-open`."""

import os
import sys

from _mounts import CONTROL, mount, race, read, rounds, site_with_mounts, unmount
from rig import check, verdict

OPTION = "option" in sys.argv
one, two = site_with_mounts(2, *["--no-close-to-open"] * OPTION)
mode = lambda path: os.stat(path).st_mode & 0o777 == 0o700
KINDS = {
    "truncate": (lambda path: os.truncate(path, 2), lambda path: read(path) == b"01"),
    "chmod": (lambda path: os.chmod(path, 0o700), mode),
    "utime": (lambda path: os.utime(path, (1000, 1000)), lambda path: os.stat(path).st_mtime == 1000),
    "setxattr": (
        lambda path: os.setxattr(path, "user.sum", b"1"),
        lambda path: "user.sum" in os.listxattr(path),
    ),
    "chmod-of-directory": (lambda path: os.chmod(path, 0o700), mode),
}
lost, done = {kind: [] for kind in KINDS}, dict.fromkeys(KINDS, 0)
for kind, (change, shows) in KINDS.items():
    for k in rounds(2 if CONTROL or OPTION else 15, lambda: len(lost[kind]) >= 2):
        old, new = f"{kind}-{k}", f"{kind}-{k}.moved"
        (one / old).mkdir() if "directory" in kind else (one / old).write_bytes(b"0123")
        if race(lambda: change(one / old), lambda: os.rename(two / old, two / new)) == [None, None]:
            done[kind] += 1
            lost[kind] += [new] * (not shows(two / new))
assert unmount(one) == 0 and unmount(two) == 0
fresh = mount("fresh")
for kind, (_, shows) in KINDS.items():
    count = sum(not shows(fresh / name) for name in lost[kind])
    check(kind, not count, f"{count} of {done[kind]} vanished")
verdict("every change that succeeded at the new name")
