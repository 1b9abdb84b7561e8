"""Two of Brisk's three nodes are down. The operator clears a container's history. That must take effect at Arden, which is
sound, as it does if all of Brisk is down. Variant: `control` (only one of Brisk's nodes is down)."""

import time

from _past import CONTROL, cli, meet, moment, until
from rig import CLUSTER, B, at, check, kill, run, up, verdict

up("--retention", "1s", "--history", "1h", sites="arden,brisk", nodes=3)
with at() as s:
    s.put("f", b"secret")
    then = moment()
    s.put("f", b"public")
meet()
time.sleep(5)
check("the past (control)", (got := cli("cat", "c/f", "--at", then).stdout) == "secret", got)
kill(*B[: 1 if CONTROL else 2])
time.sleep(2)
done = run("plait", "admin", "clear-history", CLUSTER, "c", "--yes")
check("clear-history", done.returncode == 0, done.stdout + done.stderr)
is_gone = until(lambda: cli("cat", "c/f", "--at", then).stdout != "secret", 15)
check("the earlier version at arden", is_gone, "gone" if is_gone else "readable")
verdict("history to be cleared at the sound site")
