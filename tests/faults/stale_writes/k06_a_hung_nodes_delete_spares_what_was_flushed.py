"""A node hangs just as a job sends it the delete of a log, and the job is killed. Another job appends to the log through an open
file, and flushes. That line must not be void when the node goes on. With `control`, no delete is sent."""

from _k6 import append_and_judge, start_deleter
from rig import up
from triggers import CONTROL, pause, resume

up("--rtt", "40", sites="arden,brisk", nodes=3)
send = start_deleter()
pause("arden-0")
if not CONTROL:
    send()
append_and_judge(lambda: resume("arden-0"))
