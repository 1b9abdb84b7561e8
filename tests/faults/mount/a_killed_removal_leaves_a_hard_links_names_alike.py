"""The names of a hard link have the same bytes after a mount has died while it removed one, if that is still there.

The other lacked an append whose writer had not closed the file yet. In the control that writer has synced it.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from _lagging_link import lagging_links
from _mounts import send_signal, site_with_mounts
from rig import at, attempt, check, refused, run, verdict

first, second, *removers = site_with_mounts(7)
session = at()
for a, b, files in lagging_links(first, second, session, os.O_APPEND):
    remover = removers.pop()
    with ThreadPoolExecutor(1) as pool:
        removal = pool.submit(os.unlink, remover / a)
        while not removal.done() and b"two" not in session.get(b):
            pass
        send_signal(remover, signal.SIGKILL)
    run("fusermount3", "-uz", remover)
    closed = attempt(files.close)
    session.wait_for(session.site_token())
    found = [it for it in session.get_many([a, b]) if it is not None]
    check(f"{a} and {b}", refused(closed) or len(set(found)) == 1, f"{found} after {closed}")
verdict("the same bytes under both names")
