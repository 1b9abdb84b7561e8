# needs root
"""A job opens a view of a file, which is then replaced. Three seconds later the job's way to its site breaks:
its connection is closed, and new ones fail for 50 s. A process that is cut off loses its leases only after 60
s, so the job must then still read its view. The window is 15 s, the shortest with a term of 60 s. In the
control the view is 70 s old when the outage begins.

The job runs in a network namespace of its own, and reaches the nodes through a relay. Needs root."""

import contextlib
import ctypes
import os
import re
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from rig import at, check, config, run, spawn, threads, up, verdict

JOB = """
import plait, sys
view = plait.connect(sys.argv[1], "c").view()
print("open", flush=True)
for line in sys.stdin:
    try:
        print("old bytes" if view.get("input") == bytes(range(256)) * 4096 else "other bytes", flush=True)
    except plait.Error as error:
        print(repr(error), flush=True)
"""
listeners, connections, jobs, is_cut = [], [], [], threading.Event()


def start_job(_):
    assert ctypes.CDLL(None).unshare(0x40000000) == 0  # For this thread and its children only.
    run("ip", "link", "set", "lo", "up", check=True)
    ports = re.findall(r"127\.0\.0\.1:(\d+)", Path(config()).read_text())
    listeners.extend(socket.create_server(("127.0.0.1", int(port))) for port in ports)
    jobs.append(
        spawn([sys.executable, "-c", JOB, config()], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    )


def close(*sockets):
    for it in sockets:
        with contextlib.suppress(OSError):
            it.shutdown(socket.SHUT_RDWR)


def pump(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
    close(source, target)


def relay(listener):
    for _ in range(100_000):
        client, _ = listener.accept()
        if is_cut.is_set():
            client.close()
            continue
        node = socket.create_connection(listener.getsockname())
        connections.extend([client, node])
        for ends in ((client, node), (node, client)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def read():
    print(file=job.stdin, flush=True)
    return job.stdout.readline().strip()


up("--retention", "15s", nodes=3)
with at() as s:
    s.put("input", bytes(range(256)) * 4096)
time.sleep(20)
threads(start_job, 1)
for listener in listeners:
    threading.Thread(target=relay, args=(listener,), daemon=True).start()
(job,) = jobs
job.stdout.readline()
with at() as s:
    s.put("input", os.urandom(1 << 20))
time.sleep(70 if "control" in sys.argv else 3)
check("the view before the outage (control)", (got := read()) == "old bytes", got)

is_cut.set()
close(*connections)
time.sleep(50)
is_cut.clear()
check("the view after an outage of 50 s", (got := read()) == "old bytes", got)

verdict("a process that was cut off for under 60 s to keep its view")
