"""What Linux keeps from a mount, as the manual states it. journal/bugs has the reasons."""

import fcntl
import os

import pytest
from mounts import opened


def test_a_lock_on_a_directory_holds_only_within_its_mount(mount):
    one, other = mount(), mount()
    (one / "d").mkdir()
    with (
        opened(one / "d", os.O_RDONLY) as holder,
        opened(one / "d", os.O_RDONLY) as near,
        opened(other / "d", os.O_RDONLY) as far,
    ):
        fcntl.flock(holder, fcntl.LOCK_EX)
        with pytest.raises(BlockingIOError):
            fcntl.flock(near, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(far, fcntl.LOCK_EX | fcntl.LOCK_NB)
