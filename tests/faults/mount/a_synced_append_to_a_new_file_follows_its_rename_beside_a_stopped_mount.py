"""An append whose `fsync` succeeded is at the file's new name, also while a third mount that has read its directory stands still.

One mount creates a log and appends to it, and another renames it at that moment. In the control, no mount is stopped.
"""

import os

from _mounts import site_with_mounts
from _stopped_reader import race_on_new_files
from rig import check, verdict

writer, renamer, reader = site_with_mounts(3)


def calls(k, name, file, session):
    def append():
        os.write(file, b"two\n")
        os.fsync(file)

    def rename():
        # Linux lets a mount make only one rename in a directory at a time.
        if k:
            session.rename(name, f"{name}.old")
        else:
            os.rename(renamer / name, renamer / f"{name}.old")

    return append, rename


def has_both_lines(k, name, session):
    return session.get(name) == b"one\ntwo\n"


synced, left = race_on_new_files(writer, reader, os.O_APPEND, calls, has_both_lines)
check("renamed logs that lack a synced line", not left, f"{left} of {len(synced)}")
verdict("each synced line at the new name")
