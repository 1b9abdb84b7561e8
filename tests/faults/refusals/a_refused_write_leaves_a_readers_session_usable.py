"""A user whose credentials may only read tries a `put_many` and then an `upload`. Both are denied. The
credentials allow all reads, so the session must still read, or at least not say that it may not. Control: it
tries a single `put` twice."""

import os
import sys
import time

from rig import CLUSTER, TMP, at, attempt, check, now, plait, refused, run, up, verdict

up()
with at() as session:
    session.put("f", b"data")
run("plait", "credential", CLUSTER, "arden", "kim", "--read", "c", check=True)
(tree := TMP / "tree").mkdir()
for k in range(1000):
    (tree / f"{k}").write_bytes(os.urandom(8000))
files = [(f"new/{k}", os.urandom(4096)) for k in range(3000)]
errors, rounds, end = [], 0, now() + 120
while rounds < 30 and now() < end and len(errors) < 3:
    rounds += 1
    reader = plait.connect(CLUSTER / "arden.kim.toml", "c")
    writes = [lambda: reader.put_many(files), lambda: reader.upload(tree, "tree")]
    for write in [lambda: reader.put(*files[0])] * 2 if "control" in sys.argv else writes:
        assert refused(attempt(write))
    time.sleep(2)
    if isinstance(got := attempt(lambda: reader.get("f")), plait.DeniedError):
        errors.append(got)
    reader.abort()
check("sessions whose reads were denied", not errors, f"{len(errors)} of {rounds} {errors[:1]}")
verdict("a session that still reads")
