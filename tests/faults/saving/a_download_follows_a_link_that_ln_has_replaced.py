"""A user points a link at a directory with `ln -sfn`, again and again, and downloads through it. Then she
downloads into a FIFO of her own, whose mode she has set and whose reader starts a second later. No download
has made either, so all must work. In the control the link is removed and made anew, and the mode is left."""

import os
import sys
import time

from rig import TMP, at, check, run, sh, up, verdict

CONTROL = "control" in sys.argv
up()
with at() as session:
    session.put("f", b"data")
os.chdir(TMP)
os.mkdir("results")
failures = []
for number in range(2000):
    sh("rm -f latest; ln -s results latest" if CONTROL else "ln -sfn results latest", check=True)
    link = os.lstat("latest")
    # To save time, most rounds with nothing special about the link are skipped.
    is_tried = number % 200 == 0 or link.st_mtime_ns != link.st_ctime_ns
    if is_tried and (copy := run("plait", "cp", "plait://c/f", "latest/")).returncode:
        failures.append(copy.stderr)
        break
check("downloads through the link", not failures, failures)

os.mkfifo("pipe")
time.sleep(0.05)
if not CONTROL:
    os.chmod("pipe", 0o600)
copy = sh("(sleep 1; timeout 5 cat pipe) & plait cp plait://c/f pipe")
check("the download into the FIFO", copy.stdout == "data", copy.stderr or copy.stdout)
verdict("downloads through the user's own link and FIFO")
