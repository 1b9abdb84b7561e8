# timed
"""60 `multiprocessing` workers each try to rename a directory onto one that is not empty, catch the error and end.
A creation in the directory must not wait afterwards. With `control` each worker closes its session, rather than drop it."""

import sys
import threading
import time

from rig import at, attempt, check, forks, timed, up, verdict

up(nodes=3)
session, waits, creators = at(), [], []


def work(top):
    own = at()
    attempt(lambda own=own: own.rename(f"{top}/a", f"{top}/b"))
    if "control" in sys.argv:
        own.close()
    del own
    time.sleep(0.2)


for top in map(str, range(60)):
    session.put_many({f"{top}/a/f": b"", f"{top}/b/f": b""})
    session.publish()
    (worker := forks.Process(target=work, args=(top,))).start()
    worker.join()
    create = lambda top=top: waits.append(timed(lambda: at().create(f"{top}/b/new", b""))[0])
    creators.append(threading.Thread(target=create))
    creators[-1].start()
for creator in creators:
    creator.join()
check(
    "creations",
    max(waits) < 5,
    f"{sum(it >= 5 for it in waits)} of 60 waited, the longest {max(waits):.1f} s",
)
verdict("no wait")
