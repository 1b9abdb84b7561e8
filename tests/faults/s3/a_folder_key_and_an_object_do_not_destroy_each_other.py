"""Two clients of one site act at once on the keys `a` and `a/`, which are different objects. One of the calls may be
refused. But an object whose put succeeded must be there afterwards, since nobody wrote or deleted its key. In the control
the calls come one after the other."""

import sys
import threading

from _s3 import body, client, code
from rig import check, threads, up, verdict

CONTROL = "control" in sys.argv
ROUNDS = 100
up("--s3", nodes=3)
one, two = client(), client(number=1)
one.create_bucket(Bucket="bkt")
data = lambda key: b"" if key.endswith("/") else b"results"
put = lambda s3, key: s3.put_object(Bucket="bkt", Key=key, Body=data(key))
create = lambda s3, key: s3.put_object(Bucket="bkt", Key=key, Body=data(key), IfNoneMatch="*")
delete = lambda s3, key: s3.delete_object(Bucket="bkt", Key=key)
races = {
    "put a, put a/": (put, "a", put, "a/"),
    "put a, put a/, both with If-None-Match": (create, "a", create, "a/"),
    "put a/, delete a": (put, "a/", delete, "a"),
}
for number, (name, (first, kept, second, other)) in enumerate(races.items()):
    lost = 0
    for k in range(ROUNDS):
        codes, barrier = {}, threading.Barrier(1 if CONTROL else 2)
        calls = [lambda: first(one, f"{number}-{k}/{kept}"), lambda: second(two, f"{number}-{k}/{other}")]

        def act(who):
            barrier.wait()
            codes[who] = code(calls[who])

        (act(0), act(1)) if CONTROL else threads(act, 2)
        lost += codes[0] == "ok" and body(one, f"{number}-{k}/{kept}") != data(kept)
    check(name, not lost, f"{kept} was confirmed and is gone in {lost} of {ROUNDS}")

verdict("each confirmed object to be there")
