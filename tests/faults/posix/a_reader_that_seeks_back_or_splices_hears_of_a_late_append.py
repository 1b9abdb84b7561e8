# also: beside; xfail
"""A reader whose bytes a late append has moved must get `ESTALE`, or else one state of the file.

Three readers stop halfway while another site's append lands at the file's start: bash's `while read`, `sendfile`,
and `read` in lines that repeat. The control reads with plain `read` in lines that differ.
With `beside`, another descriptor splices the whole file before the first goes on.
"""

import errno
import os
import subprocess
import sys
import time

from rig import MNT, TMP, at, attempt, check, dev, mount, refused, spawn, up, verdict

control = "control" in sys.argv
up(sites="arden,brisk")
LATE = b"late one\n"
SAMPLES = b"".join(b"sample-%05d\n" % k for k in range(2000))
files = {"bash": SAMPLES, "sendfile": SAMPLES, "repeats": SAMPLES if control else b"ok\n" * 8000 + b"END\n"}
with at() as s:
    s.put_many(dict.fromkeys(files, b""))
    token = s.token()
brisk = at("brisk", after=token)
dev("partition", "arden")
for name in files:
    brisk.append(name, LATE)
token = brisk.token()
time.sleep(1.5)  # So Arden's appends sort later.
with at() as s:
    for name, data in files.items():
        s.append(name, data)
mount("c")


def plain(name):
    with open(MNT / name, "rb", buffering=0) as file:
        start = file.read(8192)
        yield
        yield start + file.readall()


def spliced(name):
    with open(MNT / name, "rb") as file, open(TMP / "copy", "wb") as copy:
        os.sendfile(copy.fileno(), file.fileno(), None, 8192)
        yield
        while os.sendfile(copy.fileno(), file.fileno(), None, 8192):
            pass
    yield (TMP / "copy").read_bytes()


def bash(name):
    loop = 'while read -r -u 3 line; do echo "$line"; [ $((++n)) != 5 ] || read; done 3< "$0"'
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    shell = spawn(["bash", "-c", loop, MNT / name], bufsize=0, env={**os.environ, "LC_ALL": "C"}, **pipes)
    start = b"".join(shell.stdout.readline() for _ in range(5))
    yield
    rest, complaint = shell.communicate(b"\n")
    if b"Stale" in complaint:
        raise OSError(errno.ESTALE, "Stale file handle")
    assert not complaint, complaint
    yield start + rest


kinds = {"bash": bash, "sendfile": spliced, "repeats": plain}
readers = {name: (plain if control else kind)(name) for name, kind in kinds.items()}
for reader in readers.values():
    next(reader)
dev("heal")
os.getxattr(MNT, f"user.plait.after.{token}")
if "beside" in sys.argv:
    with open(MNT / "sendfile", "rb") as other:
        os.sendfile(os.memfd_create("copy"), other.fileno(), 0, 1 << 20)
for name, reader in readers.items():
    got, old = attempt(reader.__next__), files[name]
    assert (MNT / name).read_bytes() == LATE + old, "the append did not land first"
    if refused(got):
        check(name, got.errno == errno.ESTALE, repr(got))
    else:
        strange = set(got.splitlines()) - set((LATE + old).splitlines())
        lines = len(got.splitlines()) - len(old.splitlines())
        told = (
            f"no error; late line read: {LATE in got}; {lines} more lines; never written: {strange or None}"
        )
        check(name, got in (old, LATE + old, old + LATE), told)
verdict("ESTALE, or each line once")
