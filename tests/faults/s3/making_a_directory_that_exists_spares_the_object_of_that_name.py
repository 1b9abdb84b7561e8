"""S3 has put the keys `a` and `a/b`, which may both exist. Other interfaces show `a` as a directory. Python then calls
`mkdir` on it, or `plait cp -r` merges a local directory into it. Either may refuse, but the object `a` must stay. In the
control they make and fill the directory `other`."""

import sys

from _s3 import body, client
from rig import TMP, at, attempt, check, run, up, verdict

CONTROL = "control" in sys.argv
up("--s3")
s3, name = client(), "other" if CONTROL else "a"
s3.create_bucket(Bucket="bkt")
for top in ("python", "cp"):
    s3.put_object(Bucket="bkt", Key=f"{top}/a", Body=b"results")
    s3.put_object(Bucket="bkt", Key=f"{top}/a/b", Body=b"more")

session = at(container="bkt")
made = attempt(lambda: session.mkdir(f"python/{name}"))
session.publish()
(TMP / "local" / name).mkdir(parents=True)
(TMP / "local" / name / "new").write_text("new")
copied = run("plait", "cp", "-r", f"{TMP}/local/", "plait://bkt/cp/")
kept = [it.path for it in at(container="bkt").lost()]
for top, outcome in (("python", f"mkdir gave {made}"), ("cp", f"cp -r exited {copied.returncode}")):
    got = body(s3, f"{top}/a")
    check(f"the object after {outcome}", got == b"results", f"{got}, in plait lost: {f'{top}/a' in kept}")

verdict("the object to stay")
