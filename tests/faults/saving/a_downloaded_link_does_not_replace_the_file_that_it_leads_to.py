"""A job stages its input by an absolute link, `ln -s ~/project/ref.fa mnt/run/`, and writes a result beside it. The user then
fetches the run into the project, with `plait cp -r` or `Session.download`. `cp -a` refuses that one name as "the same file".
The download may succeed or fail, but the input's bytes must still be there. In the control the link has another name."""

import sys

from rig import TMP, at, attempt, check, run, up, verdict

LINK = "input.fa" if "control" in sys.argv else "ref.fa"
up()
s = at()
for name, download in [
    ("command", lambda source, target: run("plait", "cp", "-r", f"plait://c/{source}", target).returncode),
    ("python", s.download),
]:
    project = TMP / name
    project.mkdir()
    (project / "ref.fa").write_bytes(b"the only copy")
    s.symlink(project / "ref.fa", f"{name}/{LINK}")
    s.put(f"{name}/result", b"42")
    s.publish()
    outcome = attempt(lambda: download(name, project))
    left = attempt((project / "ref.fa").read_bytes)
    check(name, left == b"the only copy", f"the download gave {outcome!r}, and the file gives {left!r}")

verdict("the local file's bytes")
