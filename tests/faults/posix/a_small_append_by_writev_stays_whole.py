"""Two mounts at one site append records of 3 KB to one file with `O_APPEND`. Each record is one `writev` of
301 buffers. Appends of up to 512 KiB are atomic, so every record whose call returned its full length must be
whole. A call may also fail or be short. Control: the same bytes go in one buffer."""

import os
import sys
import threading

from rig import TMP, attempt, check, leave, mount, threads, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(nodes=3)
mounts = [mount("c", TMP / name) for name in "ab"]
(mounts[0] / "log").touch()
whole = []


def append(k):
    log = os.open(mounts[k] / "log", os.O_WRONLY | os.O_APPEND)
    for number in range(500):
        fields = [b"<%d:%06d>" % (k, number)] * 300 + [b"\n"]
        if attempt(lambda: os.writev(log, [b"".join(fields)] if CONTROL else fields)) == 3001:
            whole.append(b"".join(fields))
    os.close(log)


threads(append, 2)
if CONTROL:
    check("appends of one buffer that succeeded (control)", len(whole) == 1000, len(whole))
# What a short write left may stand before a whole record, in its line.
ends = {line[-3001:] for line in (mounts[0] / "log").read_bytes().splitlines(keepends=True)}
torn = sum(record not in ends for record in whole)
check("torn records", not torn, f"{torn} of {len(whole)}")
verdict("none")
