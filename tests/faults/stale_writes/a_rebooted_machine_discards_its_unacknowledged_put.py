# needs root
"""A machine, with a node and a job, is reset while the job's put that empties a log is only on its disk. It
sends no FIN, has its network back 8 s later, and starts its node a second after that. Meanwhile another job
adds a line to the log through an open file, and syncs. The other two nodes run all the time. The log must
keep that line.

A seccomp filter makes the kernel refuse TCP_RTO_MAX_MS, as Linux before 6.15 does. `new-kernel` leaves that
out. Control: the network is back at once, and the node starts at the same time. A number as an argument is
the seconds without network. It needs root, `ip` and `nsenter`, and uses namespaces of its own."""

import ctypes
import os
import re
import struct
import subprocess
import sys
import time

assert ctypes.CDLL(None).unshare(0x40000000) == 0, "cannot make a network namespace"
from rig import MNT, TMP, attempt, check, now, plait, run, spawn, verdict

CONTROL, DIR = "control" in sys.argv, TMP / "cluster"
DOWN = next((float(it) for it in sys.argv[1:] if it[0].isdigit()), 8)


def ip(command, within=()):
    run(*within, "ip", *command.split(), check=True)


def boot():
    """A new network stack for the machine: what holds it, and the command that enters it."""
    holder = spawn(["unshare", "-n", "sleep", "1000"])
    while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    within = ["nsenter", "-t", str(holder.pid), "-n"]
    ip(f"link add port type veth peer name eth0 address 02:00:00:00:00:10 netns {holder.pid}")
    ip("link set port master switch up")
    for command in "link set lo up", "addr add 192.0.2.10/24 dev eth0", "link set eth0 up":
        ip(command, within)
    return holder, within


def start(node, within=()):
    return spawn(
        [*within, "plait", "node", "--config", DIR / node / "node.toml"], stderr=open(TMP / node, "a")
    )


def act_as_an_older_kernel():
    """On x86-64, setsockopt(_, IPPROTO_TCP, 44) gives ENOPROTOOPT in this process and its children."""
    load, unless = (lambda at: (0x20, 0, 0, at)), (lambda value, skip: (0x15, 0, skip, value))
    rules = [load(0), unless(54, 5), load(24), unless(6, 3), load(32), unless(44, 1)]
    rules += [(6, 0, 0, 0x50000 | 92), (6, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
    assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(rules), ctypes.addressof(code))) == 0


if "new-kernel" not in sys.argv:
    act_as_an_older_kernel()
ip("link set lo up")
ip("link add switch address 02:00:00:00:00:01 type bridge")
ip("link add idle0 type veth peer name idle1")
for command in "idle0 master switch up", "idle1 up", "switch up":
    ip(f"link set {command}")
for host in 11, 12:
    ip(f"addr add 192.0.2.{host}/24 dev switch")
kernel, machine = boot()
run(
    "plait",
    "init",
    DIR,
    "--threads",
    "1",
    "--site",
    "arden=192.0.2.10:7401,192.0.2.11:7402,192.0.2.12:7403",
    check=True,
)
node = start("arden-0", machine)
start("arden-1"), start("arden-2")
everyone = DIR / "arden.toml"
run("plait", "--config", everyone, "health", "--strict", "--wait", "40", check=True)
for name, address in ("near", "192.0.2.10:7401"), ("far", "192.0.2.11:7402"):
    (DIR / name).write_text(
        re.sub(r"nodes = \[.*?\]", f'nodes = ["{address}"]', everyone.read_text(), count=1, flags=re.S)
    )
    (DIR / name).chmod(0o600)
with plait.connect(everyone, "c") as session:
    session.put("log", b"first\n")
spawn(["plait", "--config", DIR / "far", "mount", "c", MNT])
while not os.path.ismount(MNT):
    time.sleep(0.05)
JOB = "import plait,sys; s=plait.connect(sys.argv[1],'c'); s.put('other',b'x'); print(flush=True); input(); s.put('log',b'')"
job = spawn(
    [*machine, sys.executable, "-c", JOB, DIR / "near"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
)
job.stdout.readline()
time.sleep(2)

# The copy never leaves the machine.
ip("route add blackhole 192.0.2.11/32", machine)
ip("route add blackhole 192.0.2.12/32", machine)
began = now()
job.stdin.write(b"\n")
job.stdin.flush()
time.sleep(0.2)
job.kill(), node.kill(), node.wait()
ip("link del port")
kernel.kill()
if CONTROL:
    kernel, machine = boot()
time.sleep(2)
with open(MNT / "log", "r+b") as log:
    log.seek(0, os.SEEK_END)
    log.write(b"synced\n")
    log.flush()
    os.fsync(log.fileno())
read = lambda: attempt(lambda: plait.connect(DIR / "far", "c").get("log"))
time.sleep(0.5)
check("the log before the return (control)", read() == b"first\nsynced\n", read())
time.sleep(max(0, began + DOWN - now()))
if not CONTROL:
    kernel, machine = boot()
time.sleep(1)
print(f"the node starts {now() - began:.1f} s after the crash")
start("arden-0", machine)
run("plait", "--config", everyone, "health", "--strict", "--wait", "20")
time.sleep(3)
print("the node has discarded its batch:", "discarded" in (TMP / "arden-0").read_text())
check("the log", read() == b"first\nsynced\n", read())
verdict("a log that keeps its synced line")
