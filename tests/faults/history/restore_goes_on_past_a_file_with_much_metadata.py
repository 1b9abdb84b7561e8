"""One of 600 files has gathered 90 kB of metadata in three calls. The tree is deleted, and the restore is run three times.
The 599 others must come back. Variant: `control` (60 kB)."""

from _past import CONTROL, cli, moment
from rig import at, attempt, check, up, verdict

up()
names = [f"run/{k:04}" for k in range(600)]
with at() as s:
    s.put_many({name: b"x" for name in names})
    for step in range(2 if CONTROL else 3):
        attempt(lambda: s.set_attrs(names[100], {f"provenance-{step}": "v" * 30_000}))
before = moment()
cli("rm", "-r", "c/run", check=True)
for _ in range(3):
    done = cli("restore", "c/run", "--at", before)
back = at().get_many(names[:100] + names[101:]).count(b"x")
check("the other files", back == 599, f"{back} of 599, exit {done.returncode}: {done.stderr}")
verdict("all the other files back")
