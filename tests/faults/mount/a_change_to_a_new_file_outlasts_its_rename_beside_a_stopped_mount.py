# xfail sometimes
"""A `chmod` or `truncate` that succeeded shows at the file's new name, also while a mount that has read its directory stands still.

A mount creates a file and changes it by path, and Python renames it at that moment. In the control, no mount is stopped.
"""

import os
import signal
import time

from _mounts import CONTROL, send_signal, site_with_mounts, together
from rig import at, attempt, check, now, refused, threads, verdict

FILES = 8

writer, reader = site_with_mounts(2)
session, wanted, missed = at(), {}, {}
(writer / "second").touch()  # A new site delays the first `close`.


def change(k):
    name = f"{folder}/f{k}"
    file = os.open(writer / name, os.O_WRONLY | os.O_CREAT, 0o700)
    os.write(file, b"one\n")
    time.sleep(0.2 + 0.05 * k)
    outcomes = together(
        lambda: os.chmod(writer / name, 0o600) if k % 2 else os.truncate(writer / name, 1),
        lambda: sessions[k].rename(name, f"{name}.old"),
        spread=0.005 * 2 ** (number % 4),
    )
    if not any(map(refused, outcomes)):
        wanted[f"{name}.old"] = ("mode", 0o600) if k % 2 else ("size", 1)
    attempt(lambda: os.close(file))


sessions, end = [at() for _ in range(FILES)], now() + 60
for number in range(12):
    (reader / (folder := f"d{number}")).mkdir()
    for _ in range(30):
        os.listdir(reader / folder)
        time.sleep(0.01)
    if not CONTROL:
        send_signal(reader, signal.SIGSTOP)
    threads(change, FILES)
    send_signal(reader, signal.SIGCONT)
    session.wait_for(session.site_token())
    missed = {name: key for name, (key, value) in wanted.items() if getattr(session.stat(name), key) != value}
    if missed or now() > end:
        break
check("changes that succeeded and do not show", not missed, f"{missed} of {len(wanted)}")
verdict("each change at the new name")
