# needs root
"""Dun keeps only placed containers, and is the only site of `genomes`. All sites have gateways, and every node and link is up. The operator works at
Arden, from where a firewall lets her reach only Arden's nodes. `retire dun` without `--force` must refuse. In the control Dun is an ordinary site.
The firewall is a network namespace, into which only Arden's ports are relayed. Needs root."""

import contextlib
import re
import socket
import sys
import threading
import time
from pathlib import Path


def relay(listener, dial):
    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            near = listener.accept()[0]
            with contextlib.suppress(OSError):
                far = dial()
                for ends in (near, far), (far, near):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def unix(path):
    (end := socket.socket(socket.AF_UNIX)).connect(path)
    return end


if sys.argv[1:2] == ["operator"]:  # In the namespace.
    import fcntl
    import struct
    import subprocess

    fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH22x", b"lo", 0x41))  # Brings its loopback up.
    for path in Path(sys.argv[2]).glob("*.port"):
        relay(socket.create_server(("127.0.0.1", int(path.stem))), lambda path=path: unix(str(path)))
    sys.exit(subprocess.run(sys.argv[3:]).returncode)

from _placed import CONTROL, admin, cli, said, until
from rig import CLUSTER, TMP, at, attempt, check, config, dev, run, up, verdict

up("--rtt", "10", "--gateways", "2", sites="arden", nodes=2)
dev("add", "dun", "--nodes", "2", "--gateways", "2", *([] if CONTROL else ["--placed-only"]))
assert admin("apply") and until(lambda: admin("place", "genomes", "--sites", "dun"))
with at("dun", "genomes") as session:
    session.put("f", b"the only copy")
for site in "arden", "dun":
    assert cli(site, "health", "--strict", "--wait", "30").returncode == 0

for port in map(int, re.findall(r'"127\.0\.0\.1:(\d+)"', Path(config("arden")).read_text())):
    listener = socket.create_server(f"{TMP}/{port}.port", family=socket.AF_UNIX)
    relay(listener, lambda port=port: socket.create_connection(("127.0.0.1", port)))
operator = lambda *args: run("unshare", "-n", sys.executable, __file__, "operator", TMP, "plait", *args)
assert (done := operator("--config", config("arden"), "health")).returncode == 0, said(done)
done = operator("admin", "retire", CLUSTER, "dun", "--yes")
print("retire exits", done.returncode, said(done))
time.sleep(8)
got = attempt(lambda: at("dun", "genomes", timeout=5).get("f"))
check(
    "retire, and the file afterwards",
    done.returncode != 0 and got == b"the only copy",
    f"exit code {done.returncode}, {got!r}",
)
verdict("a refusal")
