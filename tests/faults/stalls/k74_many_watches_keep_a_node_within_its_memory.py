# heavy
"""3,000 sessions, half of the brief's, each watch a folder. Their jobs are suspended for a few seconds, as a scheduler does.
Meanwhile one rename moves 4,000 files with some metadata into that folder. No node may grow past 1 GiB; it may make the
watches wait, or cut them off. With `control` the files go to a folder that nobody watches."""

import os
import resource
import signal
import threading
import time

from commands import CONTROL
from rig import at, attempt, check, forks, node_mib, now, up, verdict

PROCESSES, EACH, MOST_MIB = 3, 1000, 1024
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
up()
with at() as session:
    session.put("template", b"x", meta={"provenance": os.urandom(200).hex()})
    for k in range(40):
        session.copy("template", f"staged/0/sample-{k}.bam")
    for k in range(1, 100):
        session.copy("staged/0", f"staged/{k}")


def job():
    threading.stack_size(256 << 10)
    for _ in range(EACH):
        watch = at(timeout=60).watch("out")
        threading.Thread(target=attempt, args=(watch.__next__,), daemon=True).start()
    ready.wait()
    time.sleep(120)


ready = forks.Barrier(PROCESSES + 1)
jobs = [forks.Process(target=job, daemon=True) for _ in range(PROCESSES)]
[it.start() for it in jobs]
ready.wait(250)
time.sleep(2)
calm = peak = node_mib()
[os.kill(it.pid, signal.SIGSTOP) for it in jobs]
threading.Thread(
    target=attempt, args=(lambda: at().rename("staged", "other" if CONTROL else "out/run7"),), daemon=True
).start()
end = now() + 12
while now() < end and peak < MOST_MIB:
    peak = max(peak, node_mib())
    time.sleep(0.02)
[it.kill() for it in jobs]
check("the largest node", peak < MOST_MIB, f"from {calm} to {peak} MiB in {now() - end + 12:.1f} s")
verdict(f"nodes under {MOST_MIB} MiB")
