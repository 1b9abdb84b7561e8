"""While a backlog arrives, an early session makes `to/x` with `create`. Then an ordinary session renames the directory
`from`, which has an `x` too, onto `to`. One of the two must wait or fail, and a file that was created must last.
With `moved` the early session renames its file there, and with `mount` a mount renames the directory.
With `control` the first session is an ordinary one."""

import os
import sys

from rig import at, attempt, check, dev, mount, sh, up, verdict

up("--mbit", "2", sites="arden,brisk", nodes=3)
local = at("brisk", timeout=8)
local.put_many({"from/x": b"older", "result": b"first"})
local.mkdir("to")
local.publish()
root = mount("c", site="brisk") if "mount" in sys.argv else None
far = at()
far.put_many((f"in/{k}", os.urandom(60000)) for k in range(400))
far.publish()
first = at("brisk") if "control" in sys.argv else at("brisk", early=True, after=far.token())
if "control" not in sys.argv:
    list(first.list("in"))
first.rename("result", "to/x") if "moved" in sys.argv else first.create("to/x", b"first")
if root:
    second = attempt(lambda: sh(f"timeout -s KILL 8 mv -T {root}/from {root}/to").returncode)
else:
    second = attempt(lambda: local.rename("from", "to"))
dev("up", "--mbit", "0")
for token in (far.token(), first.token(), local.token()):
    local.wait_for(token, timeout=90)
files = {it.path: local.get(it.path) for it in local.list("", recursive=True) if it.size == 5}
check(
    "the first session's file",
    files.get("to/x") == b"first",
    f"the rename gave {second!r}; {files}; lost {local.lost()}",
)
verdict("a rename that waits or fails")
