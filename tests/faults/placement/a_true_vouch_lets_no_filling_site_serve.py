"""Brisk publishes and flushes a file, is taken away from the container, and is added back over a slow link.

While it fills, it loses power and its link. Its disks are current, so the operator vouches, as `health` advises.
Brisk must then give the file or refuse the read. In the control it has caught up before the power cut."""

import os
import sys

from rig import CLUSTER, B, at, attempt, check, dev, kill, refused, run, start, up, verdict


def admin(verb, *args):
    run("plait", "admin", verb, CLUSTER, *args, check=True)


up("--rtt", "10", sites="arden,brisk")
admin("place", "genomes", "--sites", "arden,brisk")
with at("brisk", "genomes") as session:
    session.put("result", os.urandom(16 << 20))
    session.flush()
admin("place", "genomes", "--sites", "arden")
if "control" in sys.argv:
    admin("place", "genomes", "--sites", "arden,brisk", "--wait")
else:
    admin("cap", "arden", "brisk", "1")
    admin("place", "genomes", "--sites", "arden,brisk")

dev("partition", "brisk")
kill(*B[:2])
start(*B[:2])
done = run("plait", "admin", "vouch", CLUSTER, "brisk")
print(done.returncode, done.stdout, done.stderr)
got = attempt(lambda: at("brisk", "genomes", timeout=5).exists("result"))
check("whether the file that Brisk has published and flushed exists there", refused(got) or got, repr(got))
verdict("the file, or a refusal")
