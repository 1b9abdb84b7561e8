# also: nanoseconds
"""Arden's clocks are an hour fast, and it writes one file to another container. At brisk, whose clocks are right, a user
then saves a second version of a file, deletes it by mistake, and restores it as of a moment between the two. She must get
the second version, or an error. Variants: `control` (right clocks), and `nanoseconds` (her clock gives those)."""

import sys
import time

from _past import CONTROL, cli, lines, moment
from rig import A, at, attempt, check, kill, start, up, verdict, wrong_clock

up(sites="arden,brisk")
with at("brisk") as s:
    s.put("report.txt", b"first draft")
kill(*A[:2])
start(*A[:2], **({} if CONTROL else wrong_clock("+1h")))


def tick():
    with at("arden", "other") as s:
        s.put("tick", b"")
        s.flush()


attempt(tick)  # A site with a wrong clock may refuse, or be held back.
kill(*A[:2])
start(*A[:2])  # From here on every clock is right.
time.sleep(3)
with at("brisk") as s:
    s.put("report.txt", b"final text")
time.sleep(2)
before = moment().replace("+", "123+") if "nanoseconds" in sys.argv else moment()
time.sleep(2)
cli("rm", "c/report.txt", site="brisk", check=True)
done = cli("restore", "c/report.txt", "--at", before, site="brisk")
print(
    "restored as of",
    before,
    [(it["change"], it["time"]) for it in lines("history", "c/report.txt", site="brisk")],
)
got = cli("cat", "c/report.txt", site="brisk").stdout
check(
    "the restored file",
    done.returncode != 0 or got == "final text",
    f"{got!r}, exit {done.returncode}: {done.stderr}",
)
verdict("'final text', or an error")
