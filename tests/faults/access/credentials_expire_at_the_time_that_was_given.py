"""A script issues credentials that are to last 8 s. It gives the end as Python's `isoformat()` or `date --rfc-3339=ns` write it
in Tokyo: with a fraction of a second, and +09:00. The command must refuse that time, or the credentials must end then.
The control gives the same moment in UTC."""

import sys
import time
from datetime import datetime, timedelta, timezone

from rig import CLUSTER, TMP, at, check, run, up, verdict

up()
with at() as s:
    s.put("f", b"ACGT")
zone = timezone(timedelta(hours=0 if "control" in sys.argv else 9))
end = (datetime.now(zone) + timedelta(seconds=8)).replace(microsecond=123456)
issued = run(
    "plait",
    "credential",
    CLUSTER,
    "arden",
    "kim",
    "--read",
    "c",
    "--expires",
    end.isoformat(),
    "--output",
    TMP / "kim.toml",
)
if issued.returncode:
    check("the time is refused", "--expires" in issued.stderr, issued.stderr)
else:
    read = lambda: run("plait", "--config", TMP / "kim.toml", "cat", "c/f")
    check("a read before the end (control)", read().stdout == "ACGT", "works")
    time.sleep(max(0, end.timestamp() + 5 - time.time()))
    listed = [
        line for line in run("plait", "admin", "credentials", CLUSTER).stdout.splitlines() if "kim" in line
    ]
    late = read()
    check(
        f"a read 5 s after {end.isoformat()}",
        late.returncode,
        f"{late.stdout or late.stderr}; the list says {listed[0].split(chr(9))[3]}",
    )

verdict("credentials to end at the time that was given, or that time to be refused")
