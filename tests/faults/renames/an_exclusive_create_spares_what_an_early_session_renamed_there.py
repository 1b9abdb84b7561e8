"""While a backlog arrives, an early session renames the directory `from` to `to`. Then an ordinary session makes `to/x`
with `create`, or with `mount` by `O_EXCL`. It must wait or fail, since `from` had an `x`.
With `control` the first session is an ordinary one."""

import os
import sys

from rig import at, attempt, check, dev, mount, sh, up, verdict

up("--mbit", "2", sites="arden,brisk", nodes=3)
local = at("brisk", timeout=8)
local.put("from/x", b"first")
local.mkdir("to")
local.publish()
root = mount("c", site="brisk") if "mount" in sys.argv else None
far = at()
far.put_many((f"in/{k}", os.urandom(60000)) for k in range(400))
far.publish()
first = at("brisk") if "control" in sys.argv else at("brisk", early=True, after=far.token())
first.exists("in/399")
first.rename("from", "to")
if root:
    second = sh(f"timeout -s KILL 8 sh -c 'set -C; printf later > {root}/to/x'").returncode
else:
    second = attempt(lambda: local.create("to/x", b"later"))
dev("up", "--mbit", "0")
for token in (far.token(), first.token(), local.site_token()):
    local.wait_for(token, timeout=90)
files = {it.path: local.get(it.path) for it in local.list("", recursive=True) if it.size == 5}
check(
    "the renamed file",
    files == {"to/x": b"first"},
    f"the creation gave {second!r}; {files}; lost {local.lost()}",
)
verdict("a creation that waits or fails")
