"""Races on new files, in directories whose read leases a stopped mount has."""

import os
import signal
import time

from _mounts import CONTROL, send_signal, together
from rig import at, attempt, now, refused, threads

FILES = 8


def race_on_new_files(writer, reader, flags, calls, is_right):
    """Makes `calls(k, name, file, session)` at once, which rename a new, open file to `NAME.old`.

    Gives the new names for which all succeeded, and those of them that fail `is_right(k, name, session)`.
    """

    def race(k):
        name = f"{folder}/f{k}"
        file = os.open(writer / name, os.O_WRONLY | os.O_CREAT | flags, 0o700)
        os.write(file, b"one\n")
        time.sleep(0.2 + 0.05 * k)
        outcomes = together(*calls(k, name, file, sessions[k]), spread=0.005 * 2 ** (number % 4))
        if not any(map(refused, outcomes)):
            succeeded[f"{name}.old"] = k
        attempt(lambda: os.close(file))

    (writer / "second").touch()  # A new site delays the first `close`.
    session, sessions, succeeded, end = at(), [at() for _ in range(FILES)], {}, now() + 60
    for number in range(12):
        (reader / (folder := f"d{number}")).mkdir()
        for _ in range(30):
            os.listdir(reader / folder)
            time.sleep(0.01)
        if not CONTROL:
            send_signal(reader, signal.SIGSTOP)
        threads(race, FILES)
        send_signal(reader, signal.SIGCONT)
        session.wait_for(session.site_token())
        wrong = [name for name, k in succeeded.items() if not is_right(k, name, session)]
        if wrong or now() > end:
            break
    return list(succeeded), wrong
