"""A directory is renamed onto another while a plain put, append or copy makes a file of the same name there, at first in
another session of the site and then at a site that is cut off. Each write must show, or be listed as lost with its bytes."""

import time

from rig import at, attempt, check, dev, refused, threads, timed, up, verdict

TRIES = 30
WRITES = [
    lambda session, path: session.put(path, b"mine"),
    lambda session, path: session.append(path, b"mine"),
    lambda session, path: session.copy("mine", path),
]

up("--rtt", "10", sites="arden,brisk", nodes=2)
renamer, near, far = at(), at(), at("brisk")
renamer.put_many({"mine": b"mine"} | {f"{k}/from/report": b"staged" for k in range(-4, TRIES)})
for session in near, far:
    session.wait_for(renamer.token())
usual, _ = timed(lambda: renamer.rename("-4/from", "-4/to"))
written = []
for k in range(TRIES):

    def call(renames, k=k):
        if renames:
            return attempt(lambda: renamer.rename(f"{k}/from", f"{k}/to"))
        time.sleep(usual * k / TRIES)
        if not refused(attempt(lambda: WRITES[k % 3](near, f"{k}/to/report"))):
            written.append(f"{k}/to/report")

    threads(call, 2)
dev("partition", "brisk")
for k in range(-3, 0):
    written.append(f"{k}/to/report")
    WRITES[k](far, written[-1])
    time.sleep(0.1)
    renamer.rename(f"{k}/from", f"{k}/to")
dev("heal")
for session in near, far:
    renamer.wait_for(session.token())

replaced = sorted(path for path in written if b"mine" not in renamer.get(path))
renamer.rename("-1/to", "archive")
renamer.publish()
kept = {it.path: renamer.get_lost(it) for it in renamer.lost()}
check("the replaced files", len(replaced) >= 3 and kept == dict.fromkeys(replaced, b"mine"), (replaced, kept))
named = sorted(it["path"] for it in renamer.status()["voided"])
check("the status", named == replaced, named)
verdict("each write to show or be kept")
