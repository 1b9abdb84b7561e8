"""`history`, `find`, `du` and `restore` must follow a link to a directory, as other commands do, or refuse it.

The control names the directory itself.
"""

import json
import sys

from rig import at, attempt, check, plait, refused, run, up, verdict

name = "run7" if "control" in sys.argv else "latest"
up()
with at() as s:
    s.put("run7/qc.txt", b"passed\n")
    s.put("run7/calls.vcf", b"calls\n")
    s.symlink("run7", "latest")
then = json.loads(run("plait", "history", "--json", "c", check=True).stdout.splitlines()[-1])["time"]
got = run("plait", "cat", f"c/{name}/qc.txt").stdout, run("plait", "ls", f"c/{name}").stdout.split()
check("cat and ls follow it (control)", got[0] == "passed\n" and len(got[1]) == 2, got)


def judge(args, is_right):
    got = run("plait", *args)
    is_honest = got.returncode != 0 and "link" in got.stderr
    check(
        f"plait {' '.join(args[:2])}",
        is_honest or is_right(got),
        f"exit {got.returncode}, {got.stdout + got.stderr!r}",
    )


judge(["history", f"c/{name}/qc.txt"], lambda got: " put " in got.stdout)
judge(["history", f"c/{name}/"], lambda got: "qc.txt" in got.stdout)
judge(["find", f"c/{name}", "--name", "*.vcf"], lambda got: "calls.vcf" in got.stdout)
judge(["du", f"c/{name}", "--json"], lambda got: got.stdout and json.loads(got.stdout)["files"] == 2)
for call, ask in [
    ("history", lambda s: s.history(f"{name}/qc.txt")),
    ("find", lambda s: list(s.find(name, name="*.vcf"))),
]:
    got = attempt(lambda: ask(at()))
    check(
        f"Python's {call}",
        isinstance(got, plait.LinkError | plait.InvalidError) or (not refused(got) and len(got) == 1),
        repr(got),
    )
run("plait", "rm", f"c/{name}/calls.vcf", check=True)
judge(["restore", f"c/{name}", "--at", then], lambda got: at().exists("run7/calls.vcf"))
verdict("each command to follow the link, or to say that it does not")
