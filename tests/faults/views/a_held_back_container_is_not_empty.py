"""A step at Arden follows a large upload, and writes the first files of a new container. They reach Brisk before the upload,
so Brisk holds them back. There the container must be missing, or have its files. It must not be empty, and
`plait cp -r --delete` from it must not empty a local folder. With `control`, the step does not follow the upload."""

import os
import time

from rig import TMP, at, attempt, check, config, run, up, verdict
from triggers import CONTROL

up("--rtt", "40", "--mbit", "8", sites="arden,brisk", nodes=3)
local = TMP / "results"
local.mkdir()
(local / "calls.vcf").write_text("yesterday's")


def mirror():
    done = run(
        "plait",
        "--config",
        config("brisk"),
        "cp",
        "--timeout",
        "5",
        "-r",
        "--delete",
        "plait://results",
        local,
    )
    return done.returncode, sorted(os.listdir(local)), done.stderr.strip()


got = mirror()
check("a copy before any write (control)", got[0] == 1 and got[1] == ["calls.vcf"], got)
with at("arden", "inputs") as uploader:
    uploader.put("reads.bam", os.urandom(40 << 20))
    token = uploader.token()
with at("arden", "results", after=None if CONTROL else token) as step:
    step.put("calls.vcf", b"today's")
time.sleep(4)
listed = attempt(lambda: [it.path for it in at("brisk", "results", timeout=5).list()])
check("the listing at Brisk", listed != [], repr(listed))
got = mirror()
check("the copy's exit code and the local folder", got[1] == ["calls.vcf"], got)
verdict("a container that is missing or has its file")
