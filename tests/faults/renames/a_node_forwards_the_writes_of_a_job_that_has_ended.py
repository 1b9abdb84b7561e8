"""A job at Brisk writes to three files and ends, and its mount too, while Arden renames their directory twice in a
partition. After the heal each write must be in the renamed file, once, and no late file may be left."""

import os
import time

from rig import TMP, at, check, dev, mount, run, up, verdict

up(sites="arden,brisk")
near = at()
near.put_many((f"run/{name}", b"head\n") for name in ("log", "table", "emptied"))
far = at("brisk", after=near.token())
far.get("run/log")
top = mount("c", TMP / "brisk", "brisk")
dev("partition", "brisk")
for name, flags, change in [
    ("log", os.O_APPEND, lambda file: os.write(file, b"late\n")),
    ("table", 0, lambda file: (os.pwrite(file, b"E", 1), os.fchmod(file, 0o700))),
    ("emptied", 0, lambda file: os.ftruncate(file, 0)),
]:
    file = os.open(top / "run" / name, os.O_WRONLY | flags)
    change(file)
    os.close(file)
written = os.getxattr(top, "user.plait.token").decode()
assert run("fusermount3", "-u", top).returncode == 0
near.rename("run", "run.1")
near.append("run.1/log", b"next\n")
near.rename("run.1", "run.2")
near.publish()
dev("heal")
near.wait_for(written, timeout=60)


def files(session):
    view = session.view()
    return {it.path: view.get(it.path) for it in view.list(recursive=True) if not it.is_dir}


expected = {"run.2/log": b"head\nlate\nnext\n", "run.2/table": b"hEad\n", "run.2/emptied": b""}
deadline = time.monotonic() + 60
while time.monotonic() < deadline and (found := [files(near), files(far)]) != [expected] * 2:
    time.sleep(0.2)
check("the files at both sites", found == [expected] * 2, found)
check("the mode", near.stat("run.2/table").mode == 0o700, oct(near.stat("run.2/table").mode))
lost = run("plait", "lost", "c").stdout
check("lost writes", "run" not in lost, lost)
verdict("each write in its renamed file")
