# needs root
"""In one mount a user runs `mv out out.old`, makes `out` again, and archives both with `tar`. While `tar`
waits for its pipe, the kernel drops its unused names, as it does under memory pressure; here `mount -o
remount` has it do so for this mount alone. If `tar` succeeds, the archive must have each file's own bytes.
Likewise an extraction after such a `mv` must make its symbolic links. In the control the kernel keeps its
names."""

import subprocess
import sys
import tarfile
import time

from rig import TMP, check, mount, run, sh, spawn, up, verdict

up()
top = mount("c")


def evict():
    time.sleep(1)
    if "control" not in sys.argv:
        run("mount", "-i", "-o", "remount", top, check=True)
    time.sleep(1)


sh("mkdir out; echo old > out/result; mv out out.old; mkdir out; echo new > out/result", cwd=top, check=True)
(top / "large").write_bytes(bytes(1 << 20))
tar = spawn(["tar", "cf", "-", "out.old", "large", "out"], cwd=top, stdout=subprocess.PIPE)
evict()
(TMP / "backup.tar").write_bytes(tar.stdout.read())
with tarfile.open(TMP / "backup.tar") as backup:
    member = backup.getmember("out/result")
    got, kind = (
        backup.extractfile(member).read(),
        f"a hard link to {member.linkname}" if member.islnk() else "a file",
    )
check("the mount (control)", (top / "out/result").read_bytes() == b"new\n", "has the new bytes")
check(
    "archiving", tar.wait() or got == b"new\n", f"tar exits with {tar.returncode}, and has {kind} with {got}"
)

sh("mkdir p; ln -s ../ref p/link; cp mnt/large p; tar cf p.tar p/link p/large", cwd=TMP, check=True)
sh("tar xf ../p.tar; mv p p.old", cwd=top, check=True)
tar, archive = spawn(["tar", "xf", "-"], cwd=top, stdin=subprocess.PIPE), (TMP / "p.tar").read_bytes()
tar.stdin.write(archive[: 1 << 19])
evict()
tar.communicate(archive[1 << 19 :])
listed = run("stat", "-c", "%F, mode %a", top / "p/link").stdout
check(
    "extracting",
    tar.returncode or (top / "p/link").is_symlink(),
    f"tar exits with {tar.returncode}; the link: {listed}",
)

verdict("each file's own bytes, and a link")
