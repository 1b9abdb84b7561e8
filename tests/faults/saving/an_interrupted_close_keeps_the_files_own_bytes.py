"""A Python file of 3 MB has streamed to the site. Ctrl-C comes while `close()` waits for a site that is slow for 1 s.
The file must then be saved, or `plait lost` must have exactly its bytes. One file has its header filled in last, as a
WAV, TIFF or zip file has, and one is written in order. With `control` there is no Ctrl-C."""

import os
import random
import signal
import sys
import threading
import time

from rig import A, at, check, pid_of, up, verdict

up()
session = at()
session.put("other", b"")
session.publish()


def tell_nodes(number):
    for node in A[:2]:
        os.kill(pid_of(node), number)


for name in ("header", "in order"):
    data, file = random.randbytes(3_000_000), session.writer(name)
    file.write(bytes(100) if name == "header" else data[:100])
    file.write(data[100:1_000_000])
    time.sleep(0.5)
    tell_nodes(signal.SIGSTOP)
    file.write(data[1_000_000:])
    if name == "header":
        file.seek(0)
        file.write(data[:100])
    threading.Timer(1, tell_nodes, [signal.SIGCONT]).start()
    if "control" not in sys.argv:
        threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
    try:
        told = file.close()
    except KeyboardInterrupt as error:
        told = getattr(error, "__notes__", None)
    time.sleep(3)
    session.publish()
    copies = [session.get_lost(it) for it in session.lost() if it.path == name]
    copies += [session.get(name)] if session.exists(name) else []
    found = [f"{len(it)} bytes, {'right' if it[:100] == data[:100] else 'wrong'} header" for it in copies]
    check(name, data in copies, f"{found} for {len(data)} bytes; told {told}")
verdict("each file saved, or kept byte for byte")
