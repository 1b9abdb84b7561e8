"""A small file is deleted in `results`. Then a user who may write only `scratch` uploads until both sites are full, and
deletes her files again. The deleted file takes 19 bytes, so giving it up makes no room. It must still be in history at
some site. With `control` she stops at a quarter of the room."""

import os
import time

from commands import CONTROL, cli, issue, moment, until
from rig import at, attempt, check, refused, up, verdict

SITES, WORK = ("arden", "brisk"), "three years of work"
up(
    "--retention",
    "2s",
    "--history",
    "1day",
    "--space-limit",
    "128MiB",
    "--rtt",
    "20",
    "--threads",
    "1",
    sites="arden,brisk",
)
with at("arden", "results") as session:
    session.put("thesis.txt", WORK.encode())
    before = moment()
    session.delete("thesis.txt")
    session.flush(30)


def past():
    return {
        site: (done := cli("cat", "results/thesis.txt", "--at", before, site=site)).stdout or done.stderr
        for site in SITES
    }


time.sleep(8)
check("history after the window (control)", set(past().values()) == {WORK}, past())
kim = at(issue("kim", "--write", "scratch"), "scratch", timeout=20)
for count in range(32 if CONTROL else 200):
    if refused(outcome := attempt(lambda: kim.put(f"upload/{count}", os.urandom(1 << 20)))):
        break
print(f"she stops after {count} MiB: {outcome!r}")
until(lambda: WORK not in past().values(), 25)
cli("rm", "-r", "scratch/upload", site="arden.kim", check=True)
has_room = until(lambda: not refused(attempt(lambda: at("arden", "results", timeout=5).put("new", b"x"))), 45)
check("room again (control)", has_room, has_room)
check("the deleted file of the other container", WORK in past().values(), past())
verdict("a file that was deleted a minute ago in history")
