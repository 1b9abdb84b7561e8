"""`admin clear-history` runs on a machine whose clock is an hour fast. A file that is written and deleted afterwards must be
in history. Variants: `slow` (that clock is an hour slow; a file that was deleted before must be gone), `control`."""

import os
import sys
import time

from _past import CONTROL, cli, moment
from rig import CLUSTER, at, check, run, up, verdict, wrong_clock


def write_and_delete(name):
    with at() as s:
        s.put(name, b"bytes")
        before = moment()
        s.delete(name)
    return lambda: cli("cat", f"c/{name}", "--at", before)


up("--retention", "2s", "--history", "1day")
earlier = write_and_delete("run/secret")
clock = {} if CONTROL else wrong_clock("-1h" if "slow" in sys.argv else "+1h")
done = run("plait", "admin", "clear-history", CLUSTER, "c/run", "--yes", env={**os.environ, **clock})
print(done.returncode, done.stdout, done.stderr)
time.sleep(2)
later = write_and_delete("run/result")
time.sleep(15)
check(
    "the earlier file is gone",
    done.returncode != 0 or earlier().returncode != 0,
    earlier().stdout + earlier().stderr,
)
check("the later file is in history", later().returncode == 0, later().stdout + later().stderr)
verdict("the command to clear just what came before it, or to fail")
