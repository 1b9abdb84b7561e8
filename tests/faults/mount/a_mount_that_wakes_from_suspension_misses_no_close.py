"""A mount has a read lease when its machine is suspended, and another rewrites the file meanwhile. An `open` just after the waking,
before the network is back, must not find the old file.

The mount is stopped, and its monotonic clock is then set back by that time. The clock that counts suspensions goes on."""

import os
import signal
import threading
import time

from rig import TMP, check, mount, now, spawn, up, verdict, wrong_clock
from triggers import address, client_file, relay, until

up(nodes=3)
writer, place, offset, flowing = mount("c"), TMP / "sleeper", TMP / "offset", threading.Event()
(writer / "file").write_text("old")
flowing.set()
relayed, own = relay(address("arden-0"), lambda *_: flowing.wait()), client_file("arden-0")
own.write_text(own.read_text().replace(address("arden-0"), relayed))
offset.write_text("+0")
clock = {"LD_PRELOAD": wrong_clock("")["LD_PRELOAD"], "FAKETIME_TIMESTAMP_FILE": str(offset)}
clock |= {"FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
place.mkdir()
sleeper = spawn(["plait", "--config", own, "mount", "c", place], env=os.environ | clock)
assert until(lambda: os.path.ismount(place), 60)
slept = 0
for text in "new", "newer":
    began = now()
    while now() < began + 4:  # No lease is given for 2 s after a change.
        (place / "file").read_text()
        time.sleep(0.05)
    flowing.clear()
    began = now()
    sleeper.send_signal(signal.SIGSTOP)
    (writer / "file").write_text(text)
    slept += max(0, now() - began - 0.1)
    offset.write_text(f"-{slept:.3f}")
    sleeper.send_signal(signal.SIGCONT)
    threading.Timer(1, flowing.set).start()
    found = (place / "file").read_text()
    check("the file after the waking", found == text, found)
verdict("what was closed")
