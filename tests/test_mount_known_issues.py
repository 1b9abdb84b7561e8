"""Open bugs that come from what the kernel does not tell a mount."""

import contextlib
import fcntl
import os

from known import IN_A_RACE, KNOWN_ISSUE, PROMISE
from mounts import opened, rename_a_linked_name_twice

pytestmark = KNOWN_ISSUE
RWF_NOAPPEND = 0x20


def test_a_lock_on_a_directory_excludes_another_mount(mount):
    one, two = mount(), mount()
    (one / "d").mkdir()
    with opened(one / "d", os.O_RDONLY) as first, opened(two / "d", os.O_RDONLY) as second:
        fcntl.flock(first, fcntl.LOCK_EX)
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
            raise AssertionError(PROMISE)


def test_an_untraced_rwf_noappend_keeps_its_offset_beside_another_writer(blind_mount, mount):
    other = mount()
    (other / "f").write_bytes(b"0123")
    with opened(blind_mount / "f", os.O_WRONLY | os.O_APPEND) as file:
        with (other / "f").open("ab") as more:
            more.write(b"4567")
        os.pwritev(file, [b"XX"], 4, RWF_NOAPPEND)
    assert (other / "f").read_bytes() == b"0123XX67", PROMISE


@IN_A_RACE
def test_one_of_two_untraced_renames_of_a_linked_name_succeeds(blind_mount, mount):
    rename_a_linked_name_twice([mount(), blind_mount])
