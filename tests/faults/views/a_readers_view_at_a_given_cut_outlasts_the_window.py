"""A job whose credentials may only read opens a view at a cut that `plait cut` has just given. It keeps the
view open for longer than the window, while another container is written. The view must stay readable. In
the control the job's credentials may write too."""

import sys
import time

import plait
from rig import CLUSTER, at, attempt, check, now, run, up, verdict

up("--retention", "2s", "--history", "1h", sites="arden,brisk")
right = "--write" if "control" in sys.argv else "--read"
run("plait", "credential", CLUSTER, "arden", "job", right, "c", check=True)
with at() as writer, at("brisk", "other") as stranger:
    writer.put("input", b"never changed")
    stranger.put("f", b"1")
# A cut leaves out the lanes that have been quiet since the floor.
time.sleep(25)

job = plait.connect(f"{CLUSTER}/arden.job.toml", "c")
view = job.view(run("plait", "cut", check=True).stdout.strip())
began, got = now(), view.get("input")
with at("brisk", "other") as stranger:
    while got == b"never changed" and now() < began + 25:
        stranger.put("f", b"2")
        time.sleep(0.5)
        got = attempt(lambda: view.get("input"))
check(f"the open view after {now() - began:.0f} s", got == b"never changed", repr(got))
verdict("the file's bytes for as long as the view is open")
