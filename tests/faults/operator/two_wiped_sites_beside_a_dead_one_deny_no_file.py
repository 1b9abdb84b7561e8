"""Arden is down, and Brisk and Corvel start with empty disks. They must not say that a flushed file does not exist, and
must have it once Arden is back."""

import shutil

from rig import CLUSTER, A, B, C, at, attempt, check, dev, kill, plait, start, up, verdict

up("--rtt", "10", "--threads", "1", sites="arden,brisk,corvel")
with at() as session:
    session.put("manifest", b"flushed")
    session.flush(60)
kill(*A[:2], *(wiped := B[:2] + C[:2]))
for node in wiped:
    shutil.rmtree(CLUSTER / node / "data")
start(*wiped)

got = attempt(lambda: at("brisk", timeout=10).get("manifest"))
check("a read while Arden is down", isinstance(got, plait.UnavailableError), repr(got))
dev("up")
got = attempt(lambda: at("brisk", timeout=60).get("manifest"))
check("a read once it is back", got == b"flushed", repr(got))
verdict("the file, or a site that does not serve yet")
