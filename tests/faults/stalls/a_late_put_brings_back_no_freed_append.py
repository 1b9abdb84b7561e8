"""A job starts a log over with a put, and its machine (the job and its node) hangs with that put on its
way, for longer than the retention window. Meanwhile another job appends to the log, and `truncate -s 0` in
a mount empties it. When the machine goes on, the put sorts before the append and makes the truncation
void, so the append shows again. The log must be readable, whichever of those writes it shows, and flushes
must work. Control: the machine goes on at once."""

import os
import re
import signal
import sys
import time
from pathlib import Path

import plait
from rig import at, attempt, check, config, disk_mib, forks, mount, now, pid_of, refused, run, up, verdict

up("--retention", "1s", "--rtt", "10", sites="arden,brisk", nodes=3)
top, session = mount("c"), at(timeout=4)
session.put("log", b"first\n")
session.flush()
# The job's client file names only the node on its own machine.
beside = Path(config()).with_name("beside.toml")
beside.write_text(re.sub(r'nodes = \[\s*("[^"]+")[^]]*]', r"nodes = [\1]", Path(config()).read_text()))


def job(pipe):
    with plait.connect(beside, "c", timeout=300) as mine:
        mine.put("other", b"x")
        pipe.send(None)
        pipe.recv()
        mine.put("log", b"again\n")


pipe, theirs = forks.Pipe()
process = forks.Process(target=job, args=(theirs,), daemon=True)
process.start()
machine = [pid_of("arden-0"), process.pid]
pipe.recv()
os.kill(machine[0], signal.SIGSTOP)
pipe.send(None)
time.sleep(0.05)
os.kill(machine[1], signal.SIGSTOP)
try:
    session.append("log", os.urandom(8 << 20))
    session.flush()
    run("truncate", "-s", "0", top / "log", check=True)
    session.wait_for(session.site_token())
    session.append("log", b"last\n")
    session.flush()
    full, until = disk_mib(), now() + 25
    while "control" not in sys.argv and disk_mib() > full - 30 and now() < until:
        time.sleep(0.5)
    print(f"the disks have gone from {full:.0f} to {disk_mib():.0f} MiB")
finally:
    for pid in machine:
        os.kill(pid, signal.SIGCONT)
process.join(20)
check("the job's put (control)", process.exitcode == 0, process.exitcode)
token = session.site_token(20)
time.sleep(4)
for site in "arden", "brisk":
    got = attempt(lambda: at(site, after=token, timeout=4).get("log"))
    check(
        f"the log at {site}",
        not refused(got) and got.endswith((b"last\n", b"again\n")),
        got if refused(got) else got[-5:],
    )
stranger = at("brisk", "unrelated")
stranger.put("result", b"x")
outcome = attempt(lambda: stranger.flush(5))
check("a flush in another container", not refused(outcome), outcome or "done")
verdict("a readable log, and flushes that work")
