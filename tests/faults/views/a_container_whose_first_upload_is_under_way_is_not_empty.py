"""A container's only write is one large put. While its bytes are on their way to Brisk, the container must be missing there, or have the file.
It must not be empty, and `plait cp -r --delete` from it must not empty a local folder. The same holds at the writer's own site, while
`plait put -` still reads its pipe. With `control`, the files are small."""

import os
import subprocess
import sys
import time

from rig import TMP, at, attempt, check, config, run, spawn, up, verdict

DATA = os.urandom(100 if "control" in sys.argv else 40 << 20)
up("--rtt", "40", "--mbit", "8", sites="arden,brisk", nodes=3)


def mirror(site, container):
    (local := TMP / container).mkdir(exist_ok=True)
    (local / "calls.vcf").write_text("yesterday's")
    done = run(
        "plait",
        "--config",
        config(site),
        "cp",
        "--timeout",
        "5",
        "-r",
        "--delete",
        f"plait://{container}",
        local,
    )
    return done.returncode, os.listdir(local), done.stderr.strip()


def judge(site, container):
    time.sleep(8)
    listed = attempt(lambda: [it.path for it in at(site, container, timeout=5).list()])
    check(f"the listing at {site}", listed != [], repr(listed))
    got = mirror(site, container)
    check(f"the copy's exit code at {site}, and the local folder", got[1] == ["calls.vcf"], got)


got = mirror("brisk", "sent")
check("a copy before any write (control)", got[0] == 1 and got[1] == ["calls.vcf"], got)
with at("arden", "sent") as session:
    session.put("calls.vcf", DATA)
judge("brisk", "sent")

put = spawn(["plait", "put", "-", "piped/calls.vcf"], stdin=subprocess.PIPE)
put.stdin.write(DATA)
put.stdin.flush()
judge("arden", "piped")
put.stdin.close()
check(
    "the put from the pipe (control)",
    put.wait(30) == 0 and at("arden", "piped").get("calls.vcf") == DATA,
    put.returncode,
)
verdict("a container that is missing or has its file")
