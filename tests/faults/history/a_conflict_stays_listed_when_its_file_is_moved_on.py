"""In a partition a job at each site writes `result` in a mount. Brisk's does `rm -f` first, as linkers and workflow engines
do. After the sites meet, arden's job moves its result to `final`, and so gets brisk's bytes. The conflict must stay listed.
Variant: `control` (brisk overwrites without `rm`)."""

import time

from _past import CONTROL, lines, meet
from rig import TMP, at, check, dev, mount, sh, up, verdict

up(sites="arden,brisk")
with at() as s:
    s.put("result", b"of an earlier run\n")
meet()
arden, brisk = (mount("c", TMP / f"mnt-{site}", site) for site in ("arden", "brisk"))
dev("partition", "arden")
sh("echo arden > result", cwd=arden, check=True)
time.sleep(1)
sh("echo brisk > result" if CONTROL else "rm -f result; echo brisk > result", cwd=brisk, check=True)
meet()
check(
    "listed at first (control)",
    len(lines("conflicts", "c")) == 1,
    [it["path"] for it in lines("conflicts", "c")],
)
time.sleep(2)
sh("mv result final", cwd=arden, check=True)
meet()
listed = [it["path"] for it in lines("conflicts", "c") + lines("lost", "c")]
check("after the move", listed, f"final has {at().get('final')}, and the lists have {listed}")
verdict("the conflict to stay listed")
