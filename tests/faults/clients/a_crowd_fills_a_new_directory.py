"""Many processes write their first files into one new directory at once. Whoever makes it claims its name,
and the others must all get past that claim."""

import fsspec
from rig import at, attempt, check, forks, parallel, refused, up, verdict

CROWD, ROUNDS = 48, 5
up(nodes=3)
ready = forks.Barrier(CROWD)


def write(who):
    fs, failures = fsspec.filesystem("plait"), []
    for k in range(ROUNDS):
        ready.wait()
        failures += filter(refused, [attempt(lambda: fs.pipe(f"c/{k}/deep/{who % 4}/{who}", b"part"))])
    return list(map(repr, failures))


failures = [failure for own in parallel(write, CROWD) for failure in own]
files = len(list(at().list(recursive=True)))
check("the writes", not failures and files == CROWD * ROUNDS, f"{files} files, and {failures[:1]}")
verdict("every write to succeed")
