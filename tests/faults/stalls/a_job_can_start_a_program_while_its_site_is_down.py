# timed
"""A job has unsaved bytes in an open file of a mount while its site is down, and starts a program. That closes the descriptor which
it has inherited, and must not wait for the site. The job's own `close` still does."""

import threading

from rig import A, at, check, kill, mount, run, start, timed, up, verdict

up(sites="arden,brisk")
file = open(mount("c") / "log", "wb", buffering=0)
kill(*A[:2])
file.write(b"line")
seconds, _ = timed(lambda: run("true"))
check("starting a program", seconds < 5, f"{seconds:.1f} s")
closer = threading.Thread(target=file.close)
closer.start()
closer.join(1)
check("close waits for the site", closer.is_alive(), closer.is_alive())
start(*A[:2])
closer.join()
run("plait", "flush", "c", check=True)
with at() as session:
    check("the file", session.get("log") == b"line", session.get("log"))
verdict("a program to start at once")
