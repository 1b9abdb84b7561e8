"""Two mounts at one site take turns under `flock`. Each appends a record with `O_APPEND` and asks for its
position, as `f.tell()` does, to note in an index where the record lies. A lock's taker sees all that earlier
holders wrote, so each noted position must be that of the record. Control: both programs use one mount."""

import fcntl
import sys
import threading

from rig import TMP, check, leave, mount, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(nodes=3)
mounts = [mount("c", TMP / "a")]
mounts.append(mounts[0] if CONTROL else mount("c", TMP / "b"))
files, index = [open(place / "records", "ab") for place in mounts], {}
for turn in range(20):
    file, record = files[turn % 2], b"record %02d\n" % turn
    fcntl.flock(file, fcntl.LOCK_EX)
    file.write(record)
    file.flush()
    index[record] = file.tell() - len(record)
    fcntl.flock(file, fcntl.LOCK_UN)
for file in files:
    file.close()
data = (mounts[0] / "records").read_bytes()
check("the records (control)", data == b"".join(index), "are in order")
wrong = [record for record, offset in index.items() if not data[offset:].startswith(record)]
check("positions that name another record", not wrong, f"{len(wrong)} of 20: {list(index.values())[:6]}")
verdict("none")
