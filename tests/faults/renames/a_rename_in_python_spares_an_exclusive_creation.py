"""One session renames a file to `out`, while another creates `out` exclusively. The creation comes first and is replaced,
or it fails. So the renamed file always stays."""

import time

import fsspec
from rig import at, attempt, check, threads, timed, up, verdict

TRIES = 100
up(nodes=3)
mover, creator = at(), fsspec.filesystem("plait")
mover.put_many({f"{k}/draft": b"moved" for k in range(TRIES + 1)})
mover.publish()
usual, _ = timed(lambda: mover.rename(f"{TRIES}/draft", f"{TRIES}/out"))


def create(path):
    with creator.open(f"c/{path}", "xb") as file:
        file.write(b"created")


def call(role, k):
    time.sleep(role * usual * k / TRIES)
    attempt(lambda: create(f"{k}/out")) if role else mover.rename(f"{k}/draft", f"{k}/out")


for k in range(TRIES):
    threads(lambda role, k=k: call(role, k), 2)
mover.wait_for(mover.site_token())
lost = sum(mover.get(f"{k}/out") != b"moved" for k in range(TRIES))
check("renamed files that a creation replaced", not lost, f"{lost} of {TRIES}")
verdict("none")
