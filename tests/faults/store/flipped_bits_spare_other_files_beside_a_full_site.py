"""Both sites are full, so Brisk has only the records of 100 small files of Arden's. One bit flips in one of them on one of
Arden's disks, and one bit in another on the other disk. Every file has a sound copy, and 98 have two. All must be readable,
as they are at sites with room (flipped_bits_spare_other_files). The control flips only the first bit."""

import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, refused, run, threads, up, verdict

up("--rtt", "20", "--space-limit", "48MiB", "--retention", "2s", sites="arden,brisk")


def fill(session, folder, most=10_000):
    for k in range(most):
        if refused(attempt(lambda: session.put(f"{folder}/{k}", os.urandom(128 << 10)))):
            return


dev("partition", "arden")
arden, brisk = at(), at("brisk")
fill(brisk, "brisk-bulk")
fill(arden, "arden-bulk", 200)
files = {f"results/{k}": os.urandom(2000) for k in range(100)}
arden.put_many(files)
fill(arden, "arden-bulk-2")
token = arden.token()
dev("heal")
brisk.wait_for(token, 30)
time.sleep(5)
arden.abort(), brisk.abort()
kill(*A[:2])
for node, name in list(zip(A, ["results/60", "results/61"]))[: 1 if "control" in sys.argv else 2]:
    for path in (CLUSTER / node / "data/lanes").rglob("*"):
        if path.is_file() and files[name] in (found := path.read_bytes()):
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([files[name][9] ^ 1]), found.index(files[name]) + 9)
run("plait", "dev", "up", CLUSTER)
for _ in range(3):
    time.sleep(10)
    session, names, got = at(timeout=15), list(files), {}
    threads(lambda k: got.update({names[k]: attempt(lambda: session.get(names[k]))}), 100)
    bad = [name for name in names if got[name] != files[name]]
    check(
        "files that cannot be read", not bad, f"{len(bad)} of 100 {[repr(got[it])[:200] for it in bad[:1]]}"
    )
print(run("plait", "status").stdout, run("plait", "health").stderr)
verdict("every file with a sound copy to be readable")
