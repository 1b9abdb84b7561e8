# timed
"""One file has gathered just under the 1 MiB of metadata that a file may have. A user who may only read asks
for its attributes 512 times in one `stat_many`, from three sessions at once. The calls may be answered or
refused, but a user of another container must be served within a second, and no node may pass 1 GiB. With
`control` the file has little metadata."""

import sys
import time
from pathlib import Path

from rig import CLUSTER, at, attempt, bystander, check, config, pid_of, plait, run, threads, up, verdict

up()
run("plait", "credential", CLUSTER, "arden", "kim", "--read", "c", check=True)
with at() as s:
    s.put("f", b"x")
    for k in range(16):
        s.set_attrs("f", {f"key{k}": "v" * (10 if "control" in sys.argv else 65000)})


def ask(_):
    with plait.connect(config("arden.kim"), "c", timeout=20) as s:
        print(repr(attempt(lambda: len(s.stat_many(["f"] * 512)))))


with bystander():
    threads(ask, 3)
    time.sleep(1)
status = [Path(f"/proc/{pid_of(node)}/status").read_text() for node in ("arden-0", "arden-1")]
peaks = [int(it.split("VmHWM:")[1].split()[0]) >> 10 for it in status]
check("the nodes' peak memory", max(peaks) < 1024, f"{peaks} MiB")
verdict("a bystander is served, and nodes stay under 1 GiB")
