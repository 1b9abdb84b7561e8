"""During a burst from another site, an early session lists the new names and writes one small file, which it
neither publishes nor flushes. Its site then restarts on its own disks, with all links up. Only that session's
log may wait for the backlog: a new session must be able to read an old local file within 45 s. The control's
session is an ordinary one."""

import os
import sys
import time

from rig import A, at, attempt, check, kill, now, refused, start, up, verdict

up("--mbit", "2", sites="arden,brisk", nodes=3)
with at("arden") as session:
    session.put("local", b"local")
with at("brisk") as producer:
    producer.put_many((f"parts/{k}", os.urandom(1 << 18)) for k in range(200))
    token = producer.token()
early = "control" not in sys.argv
step = at("arden", early=early, after=token if early else None)
list(step.list("parts"))
step.put("note", b"note")
time.sleep(5)
check("the local file before the restart (control)", at("arden").get("local") == b"local", "read")
kill(*A)
start(*A)
began = now()
while refused(found := attempt(lambda: at("arden", timeout=5).get("local"))) and now() < began + 45:
    time.sleep(0.2)
check("the local file after the restart", found == b"local", f"{found!r} after {now() - began:.0f} s")
verdict("a slow stream holds back only the logs that read from it")
