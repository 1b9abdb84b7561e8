"""A write whose `close` succeeded is at its offset in a hard link, after another mount has removed the name that it was made to.

The other name lacked it, and had a later append. In the control the writer has synced the file before that append.
"""

import os

from _lagging_link import lagging_links
from _mounts import site_with_mounts
from rig import at, attempt, check, refused, verdict

first, second, third = site_with_mounts(3)
session = at()
for a, b, files in lagging_links(first, second, session, 0):
    os.unlink(third / a)
    closed = attempt(files.close)
    session.wait_for(session.site_token())
    found = session.get(b)
    check(b, refused(closed) or found == b"one\ntwo\nthree\n", f"{found}, and the closes gave {closed}")
verdict("the second line at offset 4")
