# needs root
"""The mount is behind `/dev/fd/N`, as under Apptainer, so the kernel lists it under another type and name. Copies whose two
sides overlap through it must be refused, and keep the files."""

import os

from rig import TMP, at, check, run, spawn, up, verdict

FILES = {"run/final/calls.vcf": b"the only copy", "run/log": b"log"}
up()
with at() as session:
    session.put_many(FILES)
(home := TMP / "home").mkdir()
(top := home / "mnt").mkdir()
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
run("mount", "-it", "fuse", "-o", options, "fuse", top, pass_fds=[device], check=True)
spawn(["plait", "mount", "c", f"/dev/fd/{device}"], pass_fds=[device])
os.close(device)
(TMP / "links").mkdir()
(TMP / "links/log").symlink_to(top / "run/log")
COPIES = {
    "an upload onto its parent": ("--delete", top / "run/final", "plait://c/run"),
    "a download onto its parent": ("--delete", "plait://c/run/final", top / "run"),
    "a download onto what holds the mount": ("--delete", "plait://c/run/final", home),
    "an upload of what holds the mount": ("--delete", home, "plait://c/run"),
    "a link onto its file": (TMP / "links", "plait://c/run"),
}
for name, arguments in COPIES.items():
    assert (top / "run/final/calls.vcf").exists()
    copy = run("plait", "cp", "-r", *arguments)
    with at() as session:
        left = {it.path: it.size for it in session.list("", recursive=True) if not it.is_dir}
    is_whole = left == {path: len(data) for path, data in FILES.items()}
    check(name, is_whole and copy.returncode == 1, f"{left}, exit {copy.returncode}, {copy.stderr[:200]}")
    if not is_whole:
        break
else:
    for target in "plait://c/run", "plait://c/copy":
        copy = run("plait", "cp", "-r", "--delete", top / "run", target)
        check(f"a mirror to {target} (control)", copy.returncode == 0, copy.stderr)
verdict("a refusal, and all files")
