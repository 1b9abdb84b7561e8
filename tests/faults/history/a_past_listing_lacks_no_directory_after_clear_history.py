"""A file two levels down is deleted, and its history is cleared. As of before the delete, a listing of the top must still
have the directory that held it, or fail as expired. So must a stat of that directory. Variant: `control` (not cleared)."""

from _past import CONTROL, cli, moment, until
from rig import CLUSTER, at, check, run, up, verdict

up("--retention", "2s", "--history", "1day")
with at() as s:
    s.put_many({"run/patients/p1/name": b"secret", "run/summary": b"public"})
before = moment()
with at() as s:
    s.delete("run/patients/p1/name")
run("plait", "admin", "history", CLUSTER, "scratch", "0", check=True)
with at(container="scratch") as s:  # Dead records elsewhere make the index prune.
    for _ in range(30):
        s.put_many({str(k): b"" for k in range(1000)})
if not CONTROL:
    run("plait", "admin", "clear-history", CLUSTER, "c/run/patients/p1/name", "--yes", check=True)
until(lambda: "patients" not in cli("ls", "c/run", "--at", before).stdout, 40)
for command in ("ls", "c/run"), ("stat", "c/run/patients"):
    got = cli(*command, "--at", before)
    check(
        " ".join(command),
        "patients" in got.stdout or "expired" in got.stderr,
        f"exit {got.returncode}: {got.stdout}{got.stderr}",
    )
verdict("the directory, or 'expired'")
