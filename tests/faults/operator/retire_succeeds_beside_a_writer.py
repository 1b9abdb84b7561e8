# also: again
# timed
"""Two jobs write small files at Corvel, on good links, while `plait admin retire corvel --yes` runs. It must retire the site with
every acknowledged file at Arden, or refuse without stopping the jobs for seconds. With `again` the command is killed once it has
closed the site, the jobs are stopped, and it is run again, as `health` advises: the site must end retired or open.
In the control no job writes during the command."""

import subprocess
import sys
import threading
import time

from rig import CLUSTER, at, attempt, check, config, dev, refused, run, spawn, timed, verdict

dev("up", "--sites", "arden,corvel", "--nodes", "3", "--rtt", "40")
RETIRE = ["plait", "admin", "retire", "--yes", CLUSTER, "corvel"]
acknowledged, waits, stop = [], [0], threading.Event()
sessions = [at("corvel", timeout=20) for _ in range(2)]


def job(k):
    while not stop.wait(0.002):
        name = f"r/{k}-{len(acknowledged)}"
        seconds, outcome = timed(lambda: sessions[k].put(name, b"x"))
        if refused(outcome):
            return
        waits.append(seconds)
        acknowledged.append(name)


for k in range(2):
    threading.Thread(target=job, args=(k,), daemon=True).start()
time.sleep(1.5)
if "control" in sys.argv:
    stop.set()
if "again" in sys.argv:
    first = spawn(RETIRE, stdout=subprocess.DEVNULL)
    while first.poll() is None and "closed" not in (CLUSTER / "topology.toml").read_text():
        time.sleep(0.005)
    time.sleep(0.15)
    first.kill()
    stop.set()
    for session in sessions:
        session.abort()
    time.sleep(2)
done = run(*RETIRE)
print(done.returncode, done.stdout, done.stderr)
time.sleep(1.5)
stop.set()
if done.returncode == 0 or "or it is retired" in done.stderr:
    gone = set(acknowledged) - {it.path for it in at().list("r")}
    check("acknowledged files", not gone, f"{len(gone)} of {len(acknowledged)} are gone")
elif "again" in sys.argv:
    health = run("plait", "--config", config("corvel"), "health").stderr
    put = attempt(lambda: at("corvel", timeout=5).put("later", b"x"))
    check("a put after the second run has refused", not refused(put), f"{put!r}; {health}")
else:
    check("the longest put beside a refusal", max(waits) < 3, f"{max(waits):.1f} s; {done.stderr}")
verdict("`retire` to retire a site with good links, or leave it writable")
