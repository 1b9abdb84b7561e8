# needs root
# also: remove
"""Corvel is lost for good, and the operator retires it. Arden's disks are slow to sync, and its power fails
just after the command has said "corvel is retired". A retirement is for good, so once Arden's nodes run again
they must serve, as a site that is alone does. The command may also wait or fail. In the control the power
fails 15 s later. Variant `remove`: a lone site's dead node is removed instead.

Each node's data is on a loop-mounted ext4 of its own, and the power cut drops all that was not synced. Needs
root and strace."""

import ctypes
import fcntl
import os
import shutil
import signal
import struct
import sys
import time

assert ctypes.CDLL(None).unshare(0x20000) == 0  # Mounts of its own, which end with it.
from rig import CLUSTER, TMP, A, C, at, attempt, check, dev, kill, pid_of, run, spawn, start, up, verdict

SHUT_DOWN, WITHOUT_A_FLUSH = 0x8004587D, 2
run("mount", "--make-rprivate", "/", check=True)


def mount_disk(node):
    run(
        "mount",
        "-o",
        "loop,commit=300,noinit_itable",
        TMP / f"{node}.img",
        CLUSTER / node / "data",
        check=True,
    )


def unmount_disk(node):
    assert any(run("umount", CLUSTER / node / "data").returncode == 0 or time.sleep(0.2) for _ in range(100))


def cut_power(nodes):
    pids = [pid_of(node) for node in nodes]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for node in nodes:
        disk = os.open(CLUSTER / node / "data", os.O_RDONLY)
        assert os.fstat(disk).st_dev != TMP.stat().st_dev and os.major(os.fstat(disk).st_dev) == 7, (
            "not its own disk"
        )
        fcntl.ioctl(disk, SHUT_DOWN, struct.pack("I", WITHOUT_A_FLUSH))
        os.close(disk)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    for tracer in tracers:
        tracer.kill()
    for node in nodes:
        unmount_disk(node)
        mount_disk(node)


is_remove = "remove" in sys.argv
YES = ["--yes"] if "--yes" in run("plait", "admin", "remove", "--help", check=True).stdout else []
up("--rtt", "20", sites="arden" if is_remove else "arden,corvel", nodes=3)
dev("down")
for node in A:
    run("truncate", "-s", "2G", TMP / f"{node}.img", check=True)
    run(
        "mkfs.ext4",
        "-qF",
        "-Jsize=16",
        "-Elazy_journal_init=1",
        "-d",
        CLUSTER / node / "data",
        TMP / f"{node}.img",
        check=True,
    )
    mount_disk(node)
dev("up")
if is_remove:  # The only site now runs on copies of its disks.
    run("plait", "admin", "vouch", CLUSTER, "arden", check=True)
with at() as s:
    s.put("f", b"data")
    is_remove or s.flush()
operators = TMP / "cluster"  # The operator's directory is on another machine than the nodes' files.
shutil.copytree(CLUSTER, operators, ignore=shutil.ignore_patterns("data", "log", "pid", "wan"))

dead, live = (A[2:], A[:2]) if is_remove else (C, A)
kill(*dead)
time.sleep(3)
slow = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=4s"]
tracers = [
    spawn(
        [
            "strace",
            "-qf",
            "-o",
            os.devnull,
            *slow,
            "-p",
            str(pid_of(node)),
            *(f"-P{CLUSTER}/{node}/data/topology.{k}" for k in "01"),
        ]
    )
    for node in live
]
time.sleep(1)
change = run(
    "plait",
    "admin",
    *(["remove", operators, A[2], *YES] if is_remove else ["retire", operators, "corvel", "--yes"]),
)
time.sleep(15 if "control" in sys.argv else 0)
cut_power(live)
print("the command exits", change.returncode, change.stdout.strip())
start(*live, *(dead if is_remove else []))
time.sleep(10)
if change.returncode:
    check("the command", True, "failed")
elif is_remove:
    names = [node["name"] for node in at().status()["nodes"] if node["up"]]
    check("the nodes that serve", A[2] not in names, names)
else:
    got = attempt(lambda: at(timeout=20).get("f"))
    check("a read at Arden after the power cut", got == b"data", got)
    print(run("plait", "health").stderr.strip())
dev("down")
for node in A:
    unmount_disk(node)

verdict("a change of the cluster that was confirmed to outlast a power cut")
