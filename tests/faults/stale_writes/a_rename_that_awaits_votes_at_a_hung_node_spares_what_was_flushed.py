"""A job renames a file onto a log, and its machine is lost. The rename reaches its node 0.15 s after its claim, so the node asks the
voters again, and it hangs before their votes come. Another job appends to the log through an open file, and flushes. That line must not
be void when the node goes on. With `control`, the node hangs just before the rename reaches it."""

import os
import re
import signal
import threading
import time

from _k6 import append_and_judge
from rig import TMP, A, at, forks, leave, pid_of, plait, up
from triggers import CONTROL, address, at_node, client_file, hang, pause, relay, resume, until

up("--rtt", "40", sites="arden,brisk", nodes=3)
with at() as session:
    session.put("log", b"first\n")
    # The metadata makes the rename the job's only long message.
    session.put("new", b"new\n", {"padding": os.urandom(4000).hex()})
own, is_sent, may_arrive = TMP / "job.toml", threading.Event(), threading.Event()
pipe, theirs = forks.Pipe()


def job():
    theirs.recv()
    plait.connect(own, "c").rename("new", "log")


def hook(state, data):
    if state["outward"] and len(data) > 6000 and not is_sent.is_set():
        # Like a lost machine, a stopped job closes no connection.
        os.kill(process.pid, signal.SIGSTOP)
        is_sent.set()
        may_arrive.wait()
    return True


def hang_node():
    """Unlike SIGSTOP, this nearly always lets the node read its sockets before its timers."""
    calls = "/^epoll_p?wait"
    tracer = hang(pid_of(A[0]), "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=600s")
    time.sleep(0.2)
    return tracer


process = forks.Process(target=job, daemon=True)
process.start()
nodes = f'nodes = ["{relay(address(A[0]), hook)}"]'
own.write_text(re.sub(r"nodes = \[.*?\]", nodes, client_file(A[0]).read_text(), count=1))
own.chmod(0o600)
pipe.send(None)
assert until(lambda: is_sent.is_set() or not process.is_alive(), 90), "the job did not rename"
time.sleep(0.15)
if CONTROL:
    tracer = hang_node()
    may_arrive.set()
else:
    # This only stretches the round trip in which the node hangs.
    pause(*A[1:])
    may_arrive.set()
    time.sleep(0.08)
    tracer = hang_node()
    resume(*A[1:])
time.sleep(3)
if at_node(A[1], timeout=90).get("log") != b"first\n":
    leave(3, "expected the rename to wait at its node; got that it took effect at once")
append_and_judge(tracer.kill)
