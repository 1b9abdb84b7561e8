"""An append is in a hard link once, after a mount has stood still for over 10 s while it removed the name that had it.

Its writer had opened the file before it was linked, and closes it meanwhile. In the control the mount is not stopped.
"""

import os
import signal
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

from _mounts import CONTROL, send_signal, site_with_mounts
from rig import at, attempt, check, verdict

FILES = 12

writer, linker, remover = site_with_mounts(3)
session = at()


def write_before_link(folder):
    (writer / folder).mkdir()
    (writer / folder / "a").write_bytes(b"one\n")
    file = os.open(writer / folder / "a", os.O_WRONLY | os.O_APPEND)
    os.link(linker / folder / "a", linker / folder / "b")
    os.write(file, b"two\n")
    return file


def remove(k, folder):
    time.sleep(k / 1000)
    return attempt(lambda: os.unlink(remover / folder / "a"))


for number in range(3):
    folders = [f"d{number}-{k}" for k in range(FILES)]
    files = [write_before_link(folder) for folder in folders]
    time.sleep(0.2)
    with ThreadPoolExecutor(2 * FILES) as pool:
        wait([pool.submit(remove, *it) for it in enumerate(folders)], return_when=FIRST_COMPLETED)
        if not CONTROL:
            send_signal(remover, signal.SIGSTOP)
        wait([pool.submit(os.close, file) for file in files], 30)
        send_signal(remover, signal.SIGCONT)
    session.wait_for(session.site_token())
    if doubled := [it for it in session.get_many([f"{it}/b" for it in folders]) if it.count(b"two") > 1]:
        break
check("links with a line twice", not doubled, f"{len(doubled)} of {FILES} in round {number}: {doubled[:1]}")
verdict("each line once")
