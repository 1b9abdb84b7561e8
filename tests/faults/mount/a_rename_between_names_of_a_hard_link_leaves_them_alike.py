"""The names of a hard link have the same bytes after a rename of one onto the other, which does nothing.

One name lacked an append whose writer had not closed the file yet. In the control that writer has synced it.
"""

import os

from _lagging_link import lagging_links
from _mounts import append, site_with_mounts
from rig import at, attempt, check, refused, verdict

first, second, third = site_with_mounts(3)
session = at()
for a, b, files in lagging_links(first, second, session, os.O_APPEND):
    outcomes = [attempt(lambda a=a, b=b: os.rename(third / b, third / a)), attempt(files.close)]
    append(third / a, b"four\n")
    session.wait_for(session.site_token())
    found = [it for it in session.get_many([a, b]) if it is not None]
    check(f"{a} and {b}", any(map(refused, outcomes)) or len(set(found)) == 1, f"{found} after {outcomes}")
verdict("the same bytes under both names")
