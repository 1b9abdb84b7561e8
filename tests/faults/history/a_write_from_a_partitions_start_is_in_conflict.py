"""Arden writes one file after another while a partition begins. 70 s later brisk, which lacks the last of them, writes the
same names. Every file of arden's that brisk replaced without having it must be listed as a conflict.
Variant: `control` (brisk writes after 0.3 s)."""

import threading
import time

from _past import CONTROL, lines, meet
from rig import at, check, dev, up, verdict

up(sites="arden,brisk")
arden, brisk, names, stop = at("arden"), at("brisk"), [], threading.Event()


def write():
    while not stop.wait(0.005):
        names.append(f"out/{len(names):05}")
        arden.put(names[-1], b"arden")


writer = threading.Thread(target=write)
writer.start()
time.sleep(3)
dev("partition", "arden")
time.sleep(0.3)
stop.set()
writer.join()
time.sleep(0 if CONTROL else 70)
unseen = [name for name, data in zip(names, at("brisk").get_many(names)) if data is None]
check(
    "brisk has some, and lacks some (control)",
    0 < len(unseen) < len(names),
    f"it lacks {len(unseen)} of {len(names)}",
)
for name in unseen[::-1]:
    brisk.put(name, b"brisk")
    time.sleep(0 if CONTROL else 0.03)
brisk.close()
meet()
replaced = {name for name, data in zip(unseen, at().get_many(unseen)) if data == b"brisk"}
missed = sorted(replaced - {it["path"] for it in lines("conflicts", "c")})
check("replaced unseen, and not listed", not missed, f"{len(missed)} of {len(replaced)}: {missed[:4]}")
verdict("all to be listed")
