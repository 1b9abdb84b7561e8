"""During a burst from another site, an early session lists the new names and claims a task with `create`. The
sending site is then cut off, and the session's own site restarts on its own disks. A second session there
creates the same name. It may wait or fail, and must not succeed too. The control's first session is an
ordinary one. Variant: `slow` (no fault at all; the backlog lasts over ten minutes, and so does the case)."""

import os
import sys

from rig import A, at, attempt, check, dev, kill, now, refused, start, up, verdict

slow = "slow" in sys.argv
up("--mbit", "2", sites="arden,brisk" if slow else "arden,brisk,corvel", nodes=3 if slow else 2)
with at("arden") as session:
    session.put("warm", b"")
with at("brisk") as producer:
    producer.put_many((f"parts/{k}", os.urandom(1 << 18)) for k in range(900 if slow else 200))
    token = producer.token()
early = "control" not in sys.argv
first = at("arden", early=early, after=token if early else None)
list(first.list("parts"))
won = attempt(lambda: first.create("claim", b"first"))
if not slow:
    dev("partition", "brisk")
    kill(*A[:2])
    start(*A[:2])
end = now() + (700 if slow else 40)
while refused(outcome := attempt(lambda: at("arden", timeout=10).create("claim", b"second"))):
    if isinstance(outcome, FileExistsError) or now() > end:
        break
dev("heal")
dev("up", "--mbit", "0")
final = attempt(lambda: at("arden", after=token, timeout=60).get("claim"))
check(
    "the two creations",
    refused(won) or refused(outcome),
    f"{won!r} and {outcome!r} (None is success); the file has {final!r}",
)
verdict("one winner of a name at a site")
