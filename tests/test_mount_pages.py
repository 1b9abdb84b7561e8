"""Calls that the kernel serves from its own pages, or by its own idea of a file's size."""

import contextlib
import ctypes
import errno
import mmap
import os
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually, noise
from known import IN_A_RACE, KNOWN_ISSUE, PROMISE
from mounts import mounted, opened


def sent(file, offset=0, size=30_000):
    """What `sendfile` gives."""
    source, sink = os.pipe()
    with open(source, "rb") as pipe:
        with open(sink, "wb"):
            os.sendfile(sink, file, offset, size)
        return pipe.read()


@pytest.mark.parametrize("size", [0, 7, 4096, 1 << 20])
def test_sendfile_is_never_behind_read(mount, arden, size):
    arden.put("f", noise(size))
    start = max(0, size - 5000)
    with opened(mount("arden", "--after", arden.token()) / "f", os.O_RDONLY) as file:
        for more in (b"x", noise(5000), b"y"):
            assert sent(file, start) == os.pread(file, 30_000, start)
            arden.append("f", more)
            arden.write_at("f", start, more[:1])
            eventually(lambda: os.pread(file, 30_000, start) == arden.get("f", start))
            assert sent(file, start) == arden.get("f", start)


def test_pages_are_never_behind_a_marker(mount, arden):
    arden.put("data", b"000")
    top = mount("arden", "--after", arden.token())
    with opened(top / "data", os.O_RDONLY) as file, mmap.mmap(file, 3, prot=mmap.PROT_READ) as mapping:
        for number in range(1, 30):
            arden.write_at("data", 0, text := b"%03d" % number)
            arden.append("data", b".")
            arden.put(f"marker{number}", b"")
            eventually((top / f"marker{number}").exists)
            assert (mapping[:], sent(file)) == (text, text + b"." * number)


def test_pages_are_never_behind_a_marker_that_is_read_through_a_mapping(mount, arden):
    arden.put_many({"data": b"0", "marker": bytes(8 << 20)})
    top = mount("arden", "--after", arden.token())
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(opened(top / name, os.O_RDONLY)) for name in ("data", "marker")]
        data, marker = (stack.enter_context(mmap.mmap(file, 0, prot=mmap.PROT_READ)) for file in files)
        assert data[:] == b"0"
        arden.write_at("data", 0, b"1")
        arden.write_at("marker", 0, b"!" * len(marker))
        arden.publish()
        # Each look is at a page that the kernel has not read yet.
        marker.madvise(mmap.MADV_RANDOM)
        places = iter(range(0, len(marker), 4096))
        eventually(lambda: marker[next(places)] == ord("!"))
        assert data[:] == b"1"


@pytest.mark.parametrize("step", [4096, 8], ids=["sparse", "dense"])
def test_a_mapping_writes_only_what_it_changed(mount, arden, step):
    arden.put("table", expected := bytearray(b"." * 16384))
    with opened(mount("arden", "--after", arden.token()) / "table") as file, mmap.mmap(file, 0) as mapping:
        for mine, theirs in [(b"A", 101), (b".", 4099), (b"B", 9001)]:
            expected[::step] = mapping[::step] = mine * (16384 // step)
            expected[theirs : theirs + 3] = b"xyz"
            arden.write_at("table", theirs, b"xyz")
            arden.publish()
            mapping.flush()
            eventually(lambda: arden.get("table") == expected)


def test_two_sites_fill_alternate_columns_through_mappings(new_cluster, container, tmp_path):
    cluster, size = new_cluster("--sites", "arden,brisk"), 1 << 20
    with cluster.connect("arden", container) as session:
        session.put("table", b"." * size)
        after = "--after", session.token()
    with (
        mounted(cluster, "arden", container, tmp_path / "a", *after) as one,
        mounted(cluster, "brisk", container, tmp_path / "b", *after) as other,
    ):
        cluster.dev("partition", "brisk")
        for top, column, letter in (one, 0, b"A"), (other, 2, b"B"):
            with opened(top / "table") as file, mmap.mmap(file, 0) as mapping:
                mapping[column::4] = letter * (size // 4)
        cluster.dev("heal")
        for top in one, other:
            eventually(lambda top=top: (top / "table").read_bytes() == b"A.B." * (size // 4))


def test_a_file_that_a_mapping_has_changed_densely_can_be_renamed(mount):
    top, size = mount(), 8 << 20
    with opened(top / "table") as file:
        os.truncate(file, size)
        with mmap.mmap(file, 0) as mapping:
            for column, letter in enumerate([b"A", b"B"]):
                mapping[column::4] = letter * (size // 4)
                mapping.flush()
    (top / "table").rename(top / "done")
    assert (top / "done").read_bytes() == b"AB\0\0" * (size // 4)


def test_a_write_with_the_append_flag_keeps_what_others_wrote(mount, arden):
    with opened(mount() / "log") as file:
        os.write(file, b"first ")
        eventually(lambda: arden.get_many(["log"]) == [b"first "])
        arden.append("log", b"other ")
        arden.publish()
        os.pwritev(file, [b"last"], 0, os.RWF_APPEND)
        os.pwritev(file, [b"F"], 0, os.RWF_DSYNC)
    # The mount had not read the other append, so their clocks decide the order.
    eventually(lambda: arden.get("log") in (b"First other last", b"First lastother "))


def write_unseen(file, data, offset=0, flags=0):
    """The result of a write through `io_uring`, whose flags the mount cannot see."""
    setup, enter, write, entries = 425, 426, 23, 0x1000_0000
    call, layout = ctypes.CDLL(None).syscall, (ctypes.c_uint32 * 30)()
    if (ring := call(setup, 1, layout)) < 0:
        pytest.skip("needs io_uring")
    buffer = ctypes.create_string_buffer(data)
    with mmap.mmap(ring, 4096) as queues, mmap.mmap(ring, 64, offset=entries) as entry:
        entry[:32] = struct.pack("B3xiQQII", write, file, offset, ctypes.addressof(buffer), len(data), flags)
        tail, results = layout[11], layout[25]
        struct.pack_into("I", queues, tail, 1)
        assert call(enter, ring, 1, 1, 1, None, None) == 1
        os.close(ring)
        return struct.unpack_from("i", queues, results + 8)[0]


@pytest.mark.parametrize(
    "offset, flags, expected",
    [(0, os.RWF_APPEND, b"aaOTHERbb"), (2, 0, b"aabbHER")],
    ids=["append", "overwrite"],
)
def test_a_write_that_may_be_an_append_is_turned_back_from_bytes_that_the_kernel_has_not_heard_of(
    mount, arden, offset, flags, expected
):
    top = mount()
    with opened(top / "log") as file:
        assert write_unseen(file, b"aa", 0, flags) == 2
    eventually(lambda: arden.get_many(["log"]) == [b"aa"])
    with opened(top / "log", os.O_WRONLY) as blind:
        arden.append("log", b"OTHER")
        arden.put("marker", b"")
        eventually((top / "marker").exists)
        assert [write_unseen(blind, b"bb", offset, flags) for _ in range(2)] == [-errno.EINTR, 2]
    eventually(lambda: arden.get("log") == expected)


@KNOWN_ISSUE
def test_an_append_that_the_mount_cannot_see_keeps_what_the_site_does_not_show_yet(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden,brisk")
    with cluster.connect("brisk", "c") as far:
        far.put("log", b"start ")
        with mounted(cluster, "arden", "c", tmp_path, "--after", far.token()) as top:
            cluster.dev("partition", "arden")
            far.append("log", b"brisk ")
            far.publish()
            with opened(top / "log", os.O_WRONLY) as log:
                write_unseen(log, b"arden ", 0, os.RWF_APPEND)
            cluster.dev("heal")
            far.wait_for(os.getxattr(top, "user.plait.token").decode())
        assert sorted(far.get("log").split()) == [b"arden", b"brisk", b"start"], PROMISE


def test_a_write_that_may_be_an_append_fills_the_hole_before_another_writers_share(mount, arden):
    top = mount()
    with opened(top / "shared", os.O_WRONLY | os.O_CREAT) as file:
        os.fsync(file)
        eventually(lambda: arden.exists("shared"))
        arden.write_at("shared", 4, b"second")
        arden.put("marker", b"")
        eventually((top / "marker").exists)
        assert [write_unseen(file, b"1!", offset) for offset in (0, 2)] == [2, 2]
    eventually(lambda: arden.get("shared") == b"1!1!second")


LARGE = 1 << 20


@pytest.fixture
def resting(mount, arden):
    """A mount with two large files at rest."""
    arden.put_many({"data": bytes(LARGE), "marker": bytes(LARGE)})
    top = mount("arden", "--after", arden.token())
    time.sleep(0.7)
    return top


def is_cached(file, after=lambda _: None):
    """Whether the kernel has the first page, as `mincore` tells. Mapping may drop it, so `after` follows."""
    with mmap.mmap(file, 4096, mmap.MAP_PRIVATE) as mapping:
        after(file)
        page, present = ctypes.c_char.from_buffer(mapping), ctypes.c_char()
        assert ctypes.CDLL(None).mincore(ctypes.byref(page), 4096, ctypes.byref(present)) == 0
        del page
    return present.value == b"\1"


def all_sent(file):
    return b"".join(sent(file, offset) for offset in range(0, LARGE, 30_000))


def test_a_read_passes_the_pages_by_unless_it_is_of_a_snapshot(cluster, container, mount, arden, tmp_path):
    arden.put("data", bytes(LARGE))
    arden.create_snapshot("kept")
    time.sleep(0.7)
    with mounted(cluster, "arden", f"{container}@kept", tmp_path, "--after", arden.token()) as snapshot:
        for top in mount("arden", "--after", arden.token()), snapshot:
            with opened(top / "data", os.O_RDONLY) as file:
                assert os.pread(file, 1, 0) == b"\0"
                assert is_cached(file) == (top == snapshot)
        with opened(snapshot / "data", os.O_RDONLY) as file:
            assert is_cached(file), "pages outlast a close"


@pytest.mark.parametrize("stays_open", [False, True])
def test_pages_do_not_outlast_a_change_that_keeps_size_and_mtime(resting, arden, stays_open):
    with opened(resting / "data", os.O_RDONLY) if stays_open else contextlib.nullcontext() as kept:
        for number in range(3):
            with (
                contextlib.nullcontext(kept) if stays_open else opened(resting / "data", os.O_RDONLY) as file
            ):
                assert all_sent(file) == os.pread(file, LARGE, 0) == bytes([number]) * LARGE
            mtime = (resting / "data").stat().st_mtime_ns
            arden.write_at("data", 0, bytes([number + 1]) * LARGE)
            arden.set_attrs("data", mtime_ns=mtime)
            os.getxattr(resting, f"user.plait.after.{arden.token()}")


def plainly_read(file, offset, size):
    return os.pread(file, size, offset)


@pytest.mark.parametrize("take", [plainly_read, sent])
@pytest.mark.parametrize("evicts", [False, True])
def test_pages_never_go_behind_another_file_or_another_page(resting, arden, evicts, take):
    def read(name, offset):
        if evicts and offset == LARGE - 1:
            os.posix_fadvise(files[name], LARGE // 2, 0, os.POSIX_FADV_DONTNEED)
        return take(files[name], offset, 1)[0]

    def write():
        for number in range(1, 200):
            for name, offset in places:
                arden.write_at(name, offset, bytes([number]))

    places = [("data", 0), ("data", LARGE - 1), ("marker", LARGE // 2)]
    with opened(resting / "data", os.O_RDONLY) as data, opened(resting / "marker", os.O_RDONLY) as marker:
        files, writer = {"data": data, "marker": marker}, threading.Thread(target=write)
        assert sent(data, 0, 1) == b"\0" and is_cached(data, after=sent)
        writer.start()

        def has_ended():
            if take is sent:
                os.fstat(marker)  # Pages stay as they are until the mount is called.
            seen = [read(*place) for _ in range(100) for place in places[::-1]]
            rounds = [seen[at : at + 3] for at in range(0, len(seen), 3)]
            assert all(round == sorted(round) for round in rounds) and rounds == sorted(rounds)
            return seen[0] == 199

        try:
            while not has_ended() and writer.is_alive():
                pass
        finally:
            writer.join()
        eventually(has_ended)


@pytest.mark.parametrize(
    "is_own, take",
    [(True, plainly_read), (False, plainly_read), pytest.param(True, sent, marks=IN_A_RACE), (False, sent)],
)
def test_the_pages_of_a_file_that_grows_show_no_zeros(resting, arden, is_own, take):
    def write():
        with open(resting / "data", "ab", buffering=0) if is_own else contextlib.nullcontext() as file:
            for _ in range(1000):
                file.write(b"line\n") if is_own else arden.append("data", b"line\n")

    def has_ended():
        if take is sent:
            os.fstat(file)
        lines.extend(take(file, LARGE + len(lines), 4096))
        return len(lines) == 5000

    with opened(resting / "data", os.O_RDONLY) as file:
        assert all_sent(file) == bytes(LARGE) and is_cached(file, after=all_sent)
        (writer := threading.Thread(target=write)).start()
        lines = bytearray()
        while writer.is_alive():
            has_ended()
        eventually(has_ended)
        assert 0 not in lines, PROMISE
        assert lines == b"line\n" * 1000


def test_pages_never_go_back_for_any_of_several_readers(resting, arden):
    def read(_):
        with opened(resting / "data", os.O_RDONLY) as data, opened(resting / "marker", os.O_RDONLY) as marker:
            seen = []
            while time.monotonic() < end:
                os.posix_fadvise(marker, 0, 0, os.POSIX_FADV_DONTNEED)
                seen += [(sent(marker, 0, 1), sent(data, LARGE - 1, 1), sent(data, 0, 1))]
            assert all(list(it) == sorted(it) for it in seen) and seen == sorted(seen)
            return len(set(seen))

    end = time.monotonic() + 2
    with ThreadPoolExecutor() as pool:
        readers = pool.map(read, range(6))
        for number in range(1, 256):
            for name, offset in ("data", 0), ("data", LARGE - 1), ("marker", 0):
                arden.write_at(name, offset, bytes([number]))
        assert max(readers) > 1


def test_pages_never_go_back_while_hundreds_of_reads_wait(cluster, container, arden, tmp_path):
    size = 8 << 20
    arden.put("f", bytes(size))
    with cluster.spawn("arden", "mount", "--after", arden.token(), container, tmp_path) as process:
        try:
            eventually(lambda: os.path.ismount(tmp_path))
            with opened(tmp_path / "f", os.O_RDONLY) as file, ThreadPoolExecutor(101) as pool:
                # With read-ahead, the kernel would skip the hints once many reads wait.
                os.posix_fadvise(file, 0, 0, os.POSIX_FADV_RANDOM)
                assert sent(file, size - 1, 1) == bytes(1)
                process.send_signal(signal.SIGSTOP)
                try:
                    arden.write_at("f", size - 1, b"1")
                    arden.write_at("f", 0, b"1")
                    arden.publish()
                    seen = pool.submit(lambda: (sent(file, 0, 1), sent(file, size - 1, 1)))
                    time.sleep(0.3)
                    for start in range(1 << 20, size, 70 << 10)[:100]:
                        pages = range(start, start + (64 << 10), 12 << 10)
                        pool.submit(
                            list, (os.posix_fadvise(file, at, 1, os.POSIX_FADV_WILLNEED) for at in pages)
                        )
                    time.sleep(0.5)
                finally:
                    process.send_signal(signal.SIGCONT)
                assert seen.result() == (b"1", b"1")
        finally:
            subprocess.run(["fusermount3", "-quz", tmp_path])


@pytest.mark.parametrize("threads", [32, 100])
def test_many_readers_of_changing_pages_never_hang(resting, arden, threads):
    def read(number):
        with opened(resting / names[number % 2], os.O_RDONLY) as file:
            while time.monotonic() < end:
                offset = number * 9000 % LARGE
                os.posix_fadvise(file, offset, 8192, os.POSIX_FADV_DONTNEED)
                assert len(sent(file, offset, 100)) == 100

    names, end = ["data", "marker"], time.monotonic() + 2
    with ThreadPoolExecutor(threads) as pool, open(resting / "data", "ab", buffering=0) as log:
        readers = [pool.submit(read, number) for number in range(threads)]
        while time.monotonic() < end:
            log.write(b"line\n")
            for name in names:
                arden.write_at(name, 0, b"x")
        for reader in readers:
            reader.result()


def test_a_read_has_one_view(resting, arden):
    def write():
        for number in range(1, 200):
            arden.write_at("data", 0, bytes([number]) * size)

    size, mixed = 256 << 10, 0
    with opened(resting / "data", os.O_RDONLY) as data:
        (writer := threading.Thread(target=write)).start()
        while writer.is_alive():
            os.posix_fadvise(data, size // 2, 0, os.POSIX_FADV_DONTNEED)
            got = os.pread(data, size, 0)
            mixed += got[0] != got[-1]
    assert not mixed
