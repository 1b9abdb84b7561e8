"""An operator shuts all users out of an endpoint by moving its `--users` directory away. Changes there take effect within
about a second, so 10 s later their keys must be refused. In the control the files are moved, and the directory stays."""

import sys
import time

from _s3 import body, client, code
from rig import CLUSTER, TMP, check, up, verdict

CONTROL = "control" in sys.argv
up("--s3")
client().create_bucket(Bucket="bkt")
client().put_object(Bucket="bkt", Key="k", Body=b"secret")
users = CLUSTER / "arden.s3/users"
for it in list(users.iterdir()) if CONTROL else [users]:
    it.rename(TMP / f"{it.name}.off")
time.sleep(10)
s3 = client()
check("a get", (got := body(s3, "k")) != b"secret", got)
check("a delete", (got := code(lambda: s3.delete_object(Bucket="bkt", Key="k"))) != "ok", got)

verdict("the keys to be refused")
