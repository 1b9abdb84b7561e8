"""A session's plain put returns, and another session at that site then calls `mkdir` with the same name. That must fail, or leave a
directory. No fault. With `control`, the put is published first."""

import sys

from rig import at, attempt, check, refused, up, verdict

ROUNDS = 40
up(nodes=3)
writer, maker, made = at(), at(), []
for name in (f"n{number}" for number in range(ROUNDS)):
    writer.put(name, b"result")
    if "control" in sys.argv:
        maker.wait_for(writer.token())
    if not refused(attempt(lambda: maker.mkdir(name))):
        made.append(name)
maker.wait_for(maker.site_token())
files = [name for name in made if not maker.stat(name).is_dir]
check("calls that succeeded and made no directory", not files, f"{len(files)} of {ROUNDS}")
verdict("a directory after each `mkdir` that succeeds")
