"""Jobs at two sites write faster than the link between them carries, until both sites are full. Nothing
fails. Arden's files are then on Arden's disks only, and a flush says so. Its status must not say "unflushed 0
B", and `plait admin retire arden` without `--force` must refuse, or leave the files readable. In the control
the jobs stop while there is room."""

import random
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, refused, run, threads, verdict

dev("up", "--sites", "arden,brisk", "--nodes", "2", "--rtt", "20", "--mbit", "10", "--space-limit", "32MiB")
files = {"arden": {}, "brisk": {}}


def job(number):
    site = list(files)[number]
    with at(site) as s:
        for k in range(100 if "control" in sys.argv else 1000):
            data = random.randbytes(1 << 16)
            if refused(attempt(lambda: s.put(f"{site}/{k}", data))):
                break
            files[site][f"{site}/{k}"] = data


threads(job, 2)
time.sleep(35)

status = at().status()
flushed = attempt(lambda: at().flush_site(timeout=10))
said = f"unflushed_bytes {status['unflushed_bytes']}, caught_up {status['caught_up']}; {flushed or 'flushed'}"
check("Arden's status, and a flush", status["unflushed_bytes"] > 0 or not refused(flushed), said)

retire = run("plait", "admin", "retire", CLUSTER, "arden", "--yes")
print("retire exits", retire.returncode, retire.stdout.strip())
if retire.returncode == 0:
    time.sleep(5)
    s, sample = at("brisk", timeout=5), list(files["arden"])[-4:]
    bad = [got for name in sample if (got := attempt(lambda: s.get(name))) != files["arden"][name]]
    check(
        "Arden's files that Brisk cannot read after the retirement",
        not bad,
        f"{len(bad)} of {len(sample)} {bad[:1]!r}",
    )
    print("at brisk:", {key: s.status()[key] for key in ("caught_up", "missing", "gone_bytes")})

verdict("the status and `retire` to count data whose bytes no other site has")
