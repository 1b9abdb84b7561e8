# xfail
"""One of Brisk's three nodes has been dead for a while. Brisk is added to a placed container. Unless `place` refuses that, `plait flush`
and `plait health` must work there, with no further command. In the control the container is first placed at both sites, with that node dead too."""

import time

from _placed import CONTROL, admin, cli, said, until
from rig import B, check, kill, up, verdict

up("--rtt", "10", "--repair-after", "5s", sites="arden,brisk", nodes=3)
kill(B[2])
time.sleep(6)
assert admin("place", "genomes", "--sites", "arden,brisk" if CONTROL else "arden")
assert cli("arden", "put", "-", "genomes/f", input="data").returncode == 0
if admin("place", "genomes", "--sites", "arden,brisk"):
    assert cli("brisk", "put", "-", "genomes/g", input="data").returncode == 0
    until(lambda: cli("brisk", "flush", "genomes").returncode == 0, 35)
    check("plait flush at Brisk", (done := cli("brisk", "flush", "genomes")).returncode == 0, said(done))
check("Brisk's health", (done := cli("brisk", "health")).returncode == 0, said(done)[:150])
verdict("a refusal, or a site that works")
