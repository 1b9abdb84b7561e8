# needs root
"""At a site of 25 nodes, one stores the delete of a log and is killed before it has sent a copy. Another job appends to the log
through an open file, and flushes. That line must not be void when the node is back. With `control`, the site has 24 nodes."""

import time

from _k6 import append_and_judge, start_deleter
from rig import dev, kill, pid_of, start, up
from triggers import CONTROL, hang

up("--rtt", "40", "--threads", "1", nodes=24 if CONTROL else 25)
dev("add", "brisk", "--nodes", "2")
time.sleep(5)
send = start_deleter()
hang(pid_of("arden-0"), "-e", "inject=sendto,sendmsg,writev:error=EAGAIN")
send()
time.sleep(0.5)
kill("arden-0")
append_and_judge(lambda: start("arden-0"))
