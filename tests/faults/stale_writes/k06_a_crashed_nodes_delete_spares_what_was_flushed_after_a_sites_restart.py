# needs root
"""A node stores the delete of a log, and is killed before it has sent a copy. Another job appends to the log through an open file, and
flushes. Later the rest of the site is stopped, and all its nodes start together. The line must not be void. With `control`, no
delete is sent."""

import time

from _k6 import append_and_judge, start_deleter
from rig import at, check, dev, kill, pid_of, run, up, verdict
from triggers import CONTROL, hang


def bring_back():
    dev("stop", "arden-1")
    dev("stop", "arden-2")
    dev("up")
    run("plait", "health", "--strict", "--wait", "90s", check=True)


up("--rtt", "40", sites="arden,brisk", nodes=3)
send = start_deleter()
hang(pid_of("arden-0"), "-e", "inject=sendto,sendmsg,writev:error=EAGAIN")
if not CONTROL:
    send()
time.sleep(0.5)
kill("arden-0")
with at(timeout=90) as session:
    session.wait_for(session.site_token(90), 90)
    is_gone = not session.exists("log")
if is_gone:
    check("the delete", True, "it went through another node before the job died")
    verdict("no append to be void")
append_and_judge(bring_back)
