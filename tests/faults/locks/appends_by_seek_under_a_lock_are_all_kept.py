"""Two jobs, in two mounts, add records to one file. Each takes `flock`, seeks to the end, writes and unlocks. Beside each job, three
readers keep opening the file and reading its start. Nobody maps it. Every record must be kept. The control has no readers."""

import fcntl
import os
import sys
import time

from rig import TMP, at, check, forks, mount, now, up, verdict

up(nodes=3)
with at() as s:
    s.put("log", b"")
mounts = [mount("c", TMP / f"m{k}") for k in range(2)]
end, written, stop = now() + 40, forks.Value("i", 0), forks.Event()


def job(k):
    file = os.open(mounts[k] / "log", os.O_RDWR)
    while now() < end and not stop.is_set():
        fcntl.flock(file, fcntl.LOCK_EX)
        if (position := os.lseek(file, 0, os.SEEK_END)) != written.value * 8:
            print(f"SEEK_END gave {position} of {written.value * 8}", flush=True)
            stop.set()
        os.write(file, b"%07d\n" % written.value)
        written.value += 1
        fcntl.flock(file, fcntl.LOCK_UN)
        time.sleep(0.002)
    os.close(file)


def reader(k):
    while now() < end and not stop.is_set():
        with open(mounts[k] / "log", "rb") as file:
            file.read(8)
        time.sleep(0.001)


work = [job] + [reader] * (0 if "control" in sys.argv else 3)
processes = [forks.Process(target=it, args=(k,)) for it in work for k in range(2)]
[it.start() for it in processes]
[it.join() for it in processes]
check(
    "all calls succeeded (control)",
    not any(it.exitcode for it in processes),
    [it.exitcode for it in processes],
)
time.sleep(0.5)
missing = sorted(set(range(written.value)) - set(map(int, at().get("log").split())))
check("the records", not missing, f"{missing} of {written.value} are gone")

verdict("every record that was added under the lock to be kept")
