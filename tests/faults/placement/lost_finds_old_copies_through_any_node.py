"""Brisk has old copies of a placed container, which alone have an acknowledged file. Brisk is then added to the container again,
and gets one more machine. Each `plait lost` at Brisk must list the file, or fail: an empty list tells the operator that
`--delete-old-copies` destroys nothing. In the control no machine is added."""

import time

from _placed import CONTROL, admin, cli, force_away, lost, until
from rig import CLUSTER, check, dev, run, up, verdict

FILES = {"result": b"the only copy"}
up("--rtt", "10", sites="arden,brisk", nodes=3)
assert admin("place", "genomes", "--sites", "arden,brisk")
assert cli("arden", "put", "--flush", "-", "genomes/earlier", input="").returncode == 0
force_away(FILES)
assert admin("place", "genomes", "--sites", "arden,brisk", "--wait")
assert until(lambda: "result" in lost("brisk")), "plait lost does not have the file"
if not CONTROL:
    dev("add", "brisk", "--nodes", "1")
    assert admin("apply", "--wait")
time.sleep(5)
run("plait", "credential", CLUSTER, "brisk", "kim", "--write", "genomes", check=True)

answers = [cli("brisk.kim", "lost", "genomes", "--timeout", "8") for _ in range(40)]
empty = [it for it in answers if it.returncode == 0 and "result" not in it.stdout]
check(
    "runs that exit 0 without the file",
    not empty,
    f"{len(empty)} of {len(answers)} {[it.stdout + it.stderr for it in empty[:1]]}",
)
verdict("none")
