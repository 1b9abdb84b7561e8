"""Version 1 of a tree has the file `a` and the link `b -> a`. Version 2 has the file `b` and the link `a
-> b`. Copying version 2 over version 1 destroys nothing, since it brings `b` too, and `cp -a` and `rsync
-a` do it. `plait cp -r` must as well: up, down and within a container. Control: version 1 has two plain
files."""

import os
import sys

from rig import TMP, check, run, sh, up, verdict

up()
old = "echo old > b" if "control" in sys.argv else "ln -s a b"
sh(
    f"mkdir v1 v2; (cd v1; echo old > a; {old}); (cd v2; echo new > b; ln -s b a); cp -a v1 down",
    cwd=TMP,
    check=True,
)


def cp(source, target, **options):
    return run("plait", "cp", "-r", source, target, cwd=TMP, **options)


for source, target in ("v1", "up"), ("v1", "within"), ("v2", "v2"):
    cp(f"./{source}", f"plait://c/{target}", check=True)
for name, source, target in (
    ("up", "./v2", "plait://c/up"),
    ("within", "plait://c/v2", "plait://c/within"),
    ("down", "plait://c/v2", "./down"),
):
    done = cp(source, target)
    if name != "down":
        cp(target, f"./{name}", check=True)
    got = {
        it.name: f"-> {os.readlink(it)}" if it.is_symlink() else it.read_text()
        for it in (TMP / name).iterdir()
    }
    check(
        name,
        not done.returncode and got == {"a": "-> b", "b": "new\n"},
        f"exit {done.returncode}, {got} {done.stderr}",
    )
verdict("version 2 at each target")
