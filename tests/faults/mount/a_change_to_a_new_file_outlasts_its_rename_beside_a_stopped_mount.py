"""A `chmod` or `truncate` that succeeded shows at the file's new name, also while a mount that has read its directory stands still.

A mount creates a file and changes it by path, and Python renames it at that moment. In the control, no mount is stopped.
"""

import os

from _mounts import site_with_mounts
from _stopped_reader import race_on_new_files
from rig import check, verdict

writer, reader = site_with_mounts(2)


def calls(k, name, file, session):
    return (
        lambda: os.chmod(writer / name, 0o600) if k % 2 else os.truncate(writer / name, 1),
        lambda: session.rename(name, f"{name}.old"),
    )


def is_changed(k, name, session):
    return session.stat(name).mode == 0o600 if k % 2 else session.stat(name).size == 1


changed, missed = race_on_new_files(writer, reader, 0, calls, is_changed)
check("changes that succeeded and do not show", not missed, f"{missed} of {len(changed)}")
verdict("each change at the new name")
