"""A job's machine loses its network just as the job deletes a log, and the job is killed. All nodes run, and reach each other. Another
job appends to the log through an open file, and flushes. That line must not be void when the network is back, and TCP delivers what
the dead job had sent. With `control`, no delete is sent."""

from _dead_job import CutOffJob
from _k6 import append_and_judge
from rig import at, check, up, verdict
from triggers import CONTROL

up("--rtt", "40", sites="arden,brisk", nodes=3)
with at() as session:
    session.put("log", b"first\n")
job = CutOffJob()
job.cut_off(deletes=not CONTROL)
with at(timeout=90) as session:
    session.wait_for(session.site_token(90), 90)
    is_gone = not session.exists("log")
if is_gone and not CONTROL:
    check("the delete", True, "it went through another node before the job died")
    verdict("no append to be void")
append_and_judge(job.flowing.set)
