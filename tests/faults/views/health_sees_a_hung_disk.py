# needs root
"""One of three machines has a disk that hangs: its syncs never return. Writers have been moving off it for 40
s. An operator restarts nodes one at a time as the manual says: once `plait health --strict` passes, the next
node may stop. If it passes and that node stops, writes must go on. And whenever `plait health` exits with 0,
a job must be able to write. The control has no hung disk. The node whose disk hangs may exit. Needs strace,
which holds the syncs."""

import sys
import time
from pathlib import Path

from rig import A, at, attempt, check, dev, now, pid_of, refused, run, up, verdict
from tracing import hang


def has_exited(pid):
    state = attempt(Path(f"/proc/{pid}/status").read_text)
    return refused(state) or "State:\tZ" in state


up(nodes=3)
sessions = [at(timeout=10) for _ in range(8)]
if "control" not in sys.argv:
    tracer = hang(
        pid := pid_of(A[0]), "-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:delay_enter=200s"
    )
began = now()
while now() < began + 40:
    for number, session in enumerate(sessions):
        session.put(f"f{number}", b"data")
    time.sleep(0.5)

strict = run("plait", "health", "--strict")
print("health --strict:", (strict.stdout + strict.stderr).strip())
if strict.returncode:
    check("health --strict", "control" not in sys.argv, "fails")
else:
    dev("stop", A[1])
    time.sleep(3)
    before = run("plait", "health")
    outcome = attempt(lambda: at(timeout=15).put("next", b"data"))
    after = run("plait", "health")
    check(
        "a write after health --strict passed and the next node stopped", not refused(outcome), repr(outcome)
    )
    lies = refused(outcome) and before.returncode == after.returncode == 0
    check(
        "plait health before and after that write",
        not lies,
        f"exit codes {before.returncode} and {after.returncode}",
    )
if "control" not in sys.argv:
    state = "it hangs" if tracer.poll() is None else "it has exited" if has_exited(pid) else None
    check("the node still hangs, or has exited (control)", state, state or "strace has let go of it")

verdict("health to pass only while writes can go on")
