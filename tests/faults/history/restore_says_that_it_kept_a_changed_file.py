"""A file is replaced by another of the same size and mtime, as from an archive with fixed times. `restore` without
--overwrite must say that it kept a changed file. Variant: `control` (another mtime)."""

from _past import CONTROL, cli, moment
from rig import at, check, up, verdict

up()
with at() as s:
    s.put("env/VERSION", b"1.4.2", mtime_ns=0)
before = moment()
with at() as s:
    s.put("env/VERSION", b"1.5.0", mtime_ns=int(CONTROL))
done = cli("restore", "c/env", "--at", before)
counts = at().restore("env", before)
check(
    "the count",
    counts.kept == 1,
    f"{counts}, the file has {at().get('env/VERSION')}, and the command says {done.stderr}",
)
verdict("kept=1")
