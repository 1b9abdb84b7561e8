"""A Python program calls `download`, and the user ends it with Ctrl-C. No `.plait-partial-*` file may stay
behind. The control sends the Ctrl-C to `plait cp -r` instead."""

import os
import shutil
import signal
import subprocess
import sys
import time

from rig import TMP, at, check, now, spawn, up, verdict

CONTROL = "control" in sys.argv
up()
with at() as s:
    for d in range(8):
        s.put_many((f"t/d{d}/f{k}", os.urandom(20000)) for k in range(200))
        s.put(f"t/d{d}/large", os.urandom(12 << 20))
out, left = TMP / "out", []
python = [sys.executable, "-c", f"import plait\nwith plait.connect(None, 'c') as s: s.download('t', '{out}')"]
for k in range(10):
    shutil.rmtree(out, ignore_errors=True)
    command = ["plait", "cp", "-r", "plait://c/t", out] if CONTROL else python
    process = spawn(
        command, stderr=subprocess.DEVNULL, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    )
    end = now() + 30
    while not out.exists() and now() < end:
        time.sleep(0.001)
    time.sleep(0.01 * (k + 1))
    process.send_signal(signal.SIGINT)
    process.wait(60)
    left.append(len(list(out.rglob(".plait-partial-*"))))
check("partial files after each of ten runs", not any(left), left)

verdict("no partial file")
