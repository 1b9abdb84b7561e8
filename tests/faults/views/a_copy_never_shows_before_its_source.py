"""A copy must not show at another site before the file that it was made from.

Arden writes a large file and then its manifest, in one session, behind a slow link. The manifest is then copied.
The control copies it from the live container to the same container.
"""

import os
import subprocess
import sys
import time

import fsspec
from rig import at, check, config, now, run, spawn, up, verdict

control = "control" in sys.argv
up("--mbit", "10", sites="arden,brisk")
with at("arden", "release") as s:
    s.put("README", b"x")
with at() as s:
    s.put("run/big.bam", os.urandom(20 << 20))
    s.put("run/manifest", b"run/big.bam is complete\n")
run("plait", "snapshot", "create", "c", "v1", check=True)


def cp(*args):
    return run("plait", "cp", "--token", *args, check=True).stdout.strip()


live, other = "plait://c/run/manifest", "c" if control else "release"
token = cp(live, f"plait://{other}/by-command")
cp(live if control else "plait://c@v1/run/manifest", "plait://c/from-snapshot")
cp(*([] if control else ["--at", "now"]), live, "plait://c/from-history")
fsspec.filesystem("plait").cp(live, f"plait://{other}/by-fsspec")
copies = [(other, "by-command"), ("c", "from-snapshot"), ("c", "from-history"), (other, "by-fsspec")]

waiter = spawn(
    ["plait", "--config", config("brisk"), "cat", "--timeout", "80", "--after", token, "c/run/manifest"],
    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
)  # fmt: skip
sessions = {name: at("brisk", name) for name in ("c", "release")}
began, early, arrived = now(), {}, None
while arrived is None:
    assert now() - began < 80, "the source never arrived"
    shown = [copy for copy in copies if sessions[copy[0]].exists(copy[1])]
    # The reader carries all that it has seen over to the source's container.
    sessions["c"].wait_for(sessions["release"].token(), 80)
    if sessions["c"].exists("run/manifest") and sessions["c"].exists("run/big.bam"):
        arrived = now()
    else:
        early = {copy: now() for copy in shown} | early
        time.sleep(0.1)
for copy in copies:
    got = (
        f"shown {arrived - early[copy]:.0f} s before its source" if copy in early else "not before its source"
    )
    check("/".join(copy), copy not in early, got)
output = waiter.communicate()[0]
check("the source, read after the copy's token", waiter.returncode == 0, output)
verdict("no copy to show at Brisk without the file that it was made from")
