"""Writes from programs that the mount cannot trace."""

import errno
import fcntl
import mmap
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually
from mounts import mounted_blind, opened

APPEND = os.O_WRONLY | os.O_CREAT | os.O_APPEND
RWF_NOAPPEND = 0x20
RECORD = b"r" * 999 + b"\n"


@pytest.mark.parametrize("buffers, size, count", [(300, 1, 500), (1023, 1, 200), (1023, 500, 20)])
def test_an_untraced_append_by_writev_stays_whole(blind_mount, mount, buffers, size, count):
    def append(top, letter):
        with opened(top / "log", APPEND) as log:
            for _ in range(count):
                assert os.writev(log, [letter * size] * buffers + [b"\n"]) == size * buffers + 1

    (blind_mount / "log").touch()
    other = mount()
    with ThreadPoolExecutor() as pool:
        list(pool.map(append, (blind_mount, blind_mount, other), (b"a", b"b", b"c")))
    lines = (other / "log").read_bytes().split()
    assert sorted((len(line), *set(line)) for line in lines) == sorted(
        [(size * buffers, letter) for letter in b"abc"] * count
    )


def test_an_untraced_append_is_sent_with_no_further_call(blind_mount, arden):
    with opened(blind_mount / "log", APPEND) as log:
        os.write(log, RECORD)
        eventually(lambda: arden.get_many(["log"]) == [RECORD])


def test_untraced_appends_keep_their_order_among_other_writes(blind_mount, arden):
    def write():
        with opened(blind_mount / "data", APPEND) as data, opened(blind_mount / "marks", APPEND) as marks:
            for number in range(300):
                os.write(data, RECORD)
                os.write(marks, RECORD if number % 2 else RECORD[:1] * 10)

    (writer := threading.Thread(target=write)).start()
    while writer.is_alive():
        data, marks = (len(it or b"") for it in arden.get_many(["data", "marks"]))
        assert data // 1000 - (marks // 1010 * 2 + (marks % 1010 > 0)) in (0, 1)
    assert (blind_mount / "data").read_bytes() == RECORD * 300


FOLLOWERS = {
    "fsync": lambda path, log: os.fsync(log),
    "seek": lambda path, log: os.lseek(log, 0, os.SEEK_END),
    "seek data": lambda path, log: os.lseek(log, 0, os.SEEK_DATA),
    "stat": lambda path, log: path.stat(),
    "chmod": lambda path, log: path.chmod(0o600),
    "xattr": lambda path, log: os.setxattr(log, "user.key", b"value"),
    "fallocate": lambda path, log: os.posix_fallocate(log, 0, 1),
    "lock": lambda path, log: fcntl.flock(log, fcntl.LOCK_EX),
    "link": lambda path, log: os.link(path, path.with_name("twin")),
    "rename": lambda path, log: path.rename(path.with_name("moved")),
    "replace": lambda path, log: path.with_name("other").rename(path),
    "rename above": lambda path, log: path.parent.rename(path.parent.with_name("moved dir")),
    "unlink": lambda path, log: path.unlink(),
    "create": lambda path, log: path.with_name("new").touch(),
    "sendfile": lambda path, log: os.sendfile(os.memfd_create("copy"), log, 0, 1000),
}


@pytest.mark.timed
def test_no_call_stalls_behind_an_untraced_append_or_misses_it(blind_mount):
    """Many of these hold the file's lock in the kernel, which the mount otherwise waits for."""
    for name, follow in FOLLOWERS.items():
        (folder := blind_mount / name).mkdir()
        (folder / "other").touch()
        with opened(folder / "log", os.O_RDWR | os.O_CREAT | os.O_APPEND) as log:
            began = time.monotonic()
            os.write(log, RECORD)
            follow(folder / "log", log)
            assert os.pread(log, 2000, 0) == RECORD, name
            assert time.monotonic() - began < 2.5, name


@pytest.mark.timed
def test_resizing_a_mapped_file_stalls_no_untraced_append(blind_mount):
    """The append waits for the mapping's pages, which the kernel holds until the truncation is answered."""

    def longest(call):
        times, end = [], time.monotonic() + 1.5
        while (began := time.monotonic()) < end:
            call(len(times))
            times.append(time.monotonic() - began)
        return max(times)

    def resize(number):
        mapping[0] = number % 256
        os.truncate(file, 4096 + number)

    with opened(blind_mount / "log", APPEND) as log, opened(blind_mount / "mapped") as file:
        os.truncate(file, 4096)
        with mmap.mmap(file, 0) as mapping, ThreadPoolExecutor() as pool:
            assert max(pool.map(longest, [resize, lambda _: os.write(log, RECORD)])) < 2.5


def test_an_untraced_append_that_is_void_fails_its_close(cluster, container, arden, tmp_path):
    with mounted_blind(cluster, "arden", container, tmp_path, code=1) as top:
        log = os.open(top / "log", APPEND)
        os.fsync(log)
        eventually(lambda: arden.exists("log"))
        arden.delete("log")
        arden.publish()
        with pytest.raises(OSError, check=lambda error: error.errno == errno.ESTALE):
            try:
                os.write(log, RECORD)
            finally:
                os.close(log)


@pytest.mark.parametrize("offset, expected", [(0, b"XX234567end"), (10, b"01234567\0\0XXend")])
@pytest.mark.parametrize("is_new", [True, False])
def test_an_untraced_write_with_rwf_noappend_goes_to_its_offset(blind_mount, mount, is_new, offset, expected):
    if not is_new:
        (mount() / "f").write_bytes(b"01234567")
    with opened(blind_mount / "f", APPEND) as file:
        if is_new:
            os.write(file, b"01234567")
        assert os.pwritev(file, [b"XX"], offset, RWF_NOAPPEND) == 2
        os.write(file, b"end")
    assert (blind_mount / "f").read_bytes() == expected


def test_no_untraced_append_is_taken_for_a_write_at_an_offset(blind_mount, mount):
    """Calls that tell the kernel new sizes race with the appends, and so does a second mount."""

    def append(top, letter):
        with opened(top / "log", APPEND) as log:
            for _ in range(1000):
                os.write(log, letter)

    (blind_mount / "log").touch()
    other = mount()
    with ThreadPoolExecutor() as pool, opened(blind_mount / "log", os.O_RDONLY) as file:
        appends = [pool.submit(append, *it) for it in ((blind_mount, b"a"), (other, b"b"))]
        while not all(it.done() for it in appends):
            (blind_mount / "log").stat()
            with opened("/dev/null", os.O_WRONLY) as sink:
                os.sendfile(sink, file, 0, 2000)
        [it.result() for it in appends]
    assert sorted((other / "log").read_bytes()) == sorted(b"ab" * 1000)
