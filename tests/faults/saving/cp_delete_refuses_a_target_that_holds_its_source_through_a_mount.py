"""`cp -r --delete` spares its source if the target is a mount's folder that holds it.

The control names the same target by its URL.
"""

import sys

from rig import at, attempt, check, mount, run, up, verdict

up()
with at() as session:
    session.put("run/final/calls.vcf", b"calls")
    session.put("run/reads.fq", b"reads")
top = mount("c")
target = "plait://c/run" if "control" in sys.argv else top / "run"
done = run("plait", "cp", "-r", "--delete", "plait://c/run/final", target)
with at() as session:
    session.wait_for(session.site_token())
    got = [attempt(lambda path=path: session.get(path)) for path in ("run/final/calls.vcf", "run/reads.fq")]
check("the exit code and the files", done.returncode and got == [b"calls", b"reads"], (done.returncode, got))
verdict("a refusal that deletes nothing")
