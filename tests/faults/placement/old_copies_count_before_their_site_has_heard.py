# also: delete
"""Brisk is cut off from Arden, acknowledges a file in a placed container, and is taken away with `--force` while it is paused.
It goes on, still cut off, and the operator reaches it. `retire brisk` without `--force` must then refuse, or leave the file
where some site gives it. With `delete`, the operator follows the manual instead: `plait lost` at Brisk, and then
`--delete-old-copies`. The first must give the file or fail, or the second refuse.
In the control the link heals first, so Brisk knows that it has left."""

import os
import signal
import sys

from _placed import CONTROL, admin, cli, lost, until
from rig import B, at, attempt, check, dev, pid_of, up, verdict

FILES = {"result": b"the only copy"}
up("--rtt", "10", sites="arden,brisk", nodes=2)
assert admin("place", "genomes", "--sites", "arden,brisk")
dev("partition", "brisk")
with at("brisk", "genomes") as session:
    session.put_many(FILES)
for node in B[:2]:
    os.kill(pid_of(node), signal.SIGSTOP)
try:
    assert admin("place", "genomes", "--sites", "arden", "--force")
finally:
    for node in B[:2]:
        os.kill(pid_of(node), signal.SIGCONT)
cli("brisk", "health", "--wait", "60", check=True)
if CONTROL:
    dev("heal")
    assert until(lambda: lost("brisk") == FILES, 60), "plait lost does not have the file"

if "delete" in sys.argv:
    has_failed, saved = cli("brisk", "lost", "genomes").returncode != 0, lost("brisk")
    print("plait lost at brisk gives", saved)
    deletion = ("genomes", "--sites", "arden", "--delete-old-copies", "brisk", "--yes")
    is_spared = has_failed or saved == FILES or not admin("place", *deletion)
else:
    is_spared = not admin("retire", "brisk", "--yes")
dev("heal")


def is_kept():
    got = attempt(lambda: at("arden", "genomes", timeout=5).get("result"))
    return got == FILES["result"] or lost("arden") == FILES


is_safe = is_spared or until(is_kept, 10)
check("the acknowledged file", is_safe, "kept" if is_safe else "destroyed, and no command had told of it")
verdict("a refusal, or the file at some site")
