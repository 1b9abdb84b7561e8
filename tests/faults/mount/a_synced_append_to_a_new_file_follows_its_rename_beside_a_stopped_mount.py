"""An append whose `fsync` succeeded is at the file's new name, also while a third mount that has read its directory stands still.

One mount creates a log and appends to it, and another renames it at that moment. In the control, no mount is stopped.
"""

import os
import signal
import time

from _mounts import CONTROL, send_signal, site_with_mounts, together
from rig import at, attempt, check, now, refused, threads, verdict

LOGS = 8

writer, renamer, reader = site_with_mounts(3)
session, synced, left = at(), [], []
(writer / "second").touch()  # A new site delays the first `close`.


def rotate(k):
    name = f"{folder}/log{k}"
    file = os.open(writer / name, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(file, b"one\n")
    time.sleep(0.2 + 0.05 * k)

    def append():
        os.write(file, b"two\n")
        os.fsync(file)

    def rename():
        # Linux lets a mount make only one rename in a directory at a time.
        if k:
            sessions[k].rename(name, f"{name}.old")
        else:
            os.rename(renamer / name, renamer / f"{name}.old")

    if not any(map(refused, together(append, rename, spread=0.005 * 2 ** (number % 4)))):
        synced.append(f"{name}.old")
    attempt(lambda: os.close(file))


sessions, end = [at() for _ in range(LOGS)], now() + 60
for number in range(12):
    (reader / (folder := f"d{number}")).mkdir()
    for _ in range(30):
        os.listdir(reader / folder)
        time.sleep(0.01)
    if not CONTROL:
        send_signal(reader, signal.SIGSTOP)
    threads(rotate, LOGS)
    send_signal(reader, signal.SIGCONT)
    session.wait_for(session.site_token())
    if (left := [name for name in synced if session.get(name) != b"one\ntwo\n"]) or now() > end:
        break
check("renamed logs that lack a synced line", not left, f"{left} of {len(synced)}")
verdict("each synced line at the new name")
