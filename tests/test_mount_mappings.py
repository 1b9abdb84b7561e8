"""What a program has written through a mapping comes before the mount's later changes."""

import contextlib
import ctypes
import mmap
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PATIENCE, eventually
from mounts import mounted, mounted_by_caller, opened

SIZE = 1 << 20


@contextlib.contextmanager
def mapped(path):
    """As numpy leaves it: the descriptor is closed."""
    with opened(path) as file:
        os.truncate(file, SIZE)
        mapping = mmap.mmap(file, SIZE)
    with mapping:
        yield mapping


MARKERS = {
    "create": (lambda top, log: os.close(os.open(top / "done", os.O_CREAT)), lambda it: it.exists("done")),
    "mkdir": (lambda top, log: (top / "done").mkdir(), lambda it: it.exists("done")),
    "symlink": (lambda top, log: (top / "done").symlink_to("log"), lambda it: it.exists("done")),
    "link": (lambda top, log: os.link(top / "busy", top / "done"), lambda it: it.exists("done")),
    "rename": (lambda top, log: (top / "busy").rename(top / "done"), lambda it: it.exists("done")),
    "unlink": (lambda top, log: (top / "busy").unlink(), lambda it: not it.exists("busy")),
    "rewrite": (lambda top, log: (top / "busy").write_bytes(b""), lambda it: not it.get("busy")),
    "truncate": (lambda top, log: os.truncate(top / "busy", 0), lambda it: not it.get("busy")),
    "chmod": (lambda top, log: (top / "busy").chmod(0o400), lambda it: it.stat("busy").mode == 0o400),
    "append": (lambda top, log: os.write(log, b"done"), lambda it: it.get("log")),
    "token": (lambda top, log: None, lambda it: True),
}


@pytest.mark.parametrize("kind", MARKERS)
def test_a_marker_follows_what_was_written_through_a_mapping(mount, arden, kind):
    top, (make, is_made) = mount(), MARKERS[kind]
    (top / "busy").write_bytes(b"x")
    with opened(top / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) as log, mapped(top / "result") as array:
        arden.wait_for(os.getxattr(top, "user.plait.token").decode())
        array[:] = b"7" * SIZE
        make(top, log)
        if kind == "token":
            arden.wait_for(os.getxattr(top, "user.plait.token").decode())
        eventually(lambda: is_made(arden))
        assert arden.get("result").count(b"7") == SIZE


def test_a_header_follows_what_was_written_through_a_mapping_of_its_file(mount, arden):
    with mapped((top := mount()) / "result") as array, opened(top / "result") as file:
        array[4096:] = b"7" * (SIZE - 4096)
        os.pwrite(file, b"done", 0)
        eventually(lambda: (arden.get_many(["result"])[0] or b"").startswith(b"done"))
        assert arden.get("result").count(b"7") == SIZE - 4096


@pytest.mark.parametrize("how", ["descriptor", "shared", "hidden name"])
def test_a_marker_follows_a_mapping_in_any_kind_of_mount(cluster, container, arden, tmp_path, how):
    if how != "hidden name" and os.geteuid() != 0:
        pytest.skip("needs root")
    options = ["--allow-other"] * (how == "shared")
    mounting = mounted_by_caller if how == "descriptor" else mounted
    with mounting(cluster, "arden", container, tmp_path, *options) as top, mapped(top / "first") as array:
        # The kernel has not looked up the name that is left.
        name = "result" if how == "hidden name" else "first"
        if name != "first":
            os.link(top / "first", top / name)
            (top / "first").unlink()
        array[:] = b"7" * SIZE
        (top / "done").touch()
        eventually(lambda: arden.exists("done"))
        assert arden.get(name).count(b"7") == SIZE


def test_a_marker_leaves_the_mapping_its_pages(mount):
    with mapped((top := mount()) / "result") as array:
        array[:] = b"7" * SIZE
        (top / "done").write_bytes(b"x")
        start, present = ctypes.c_char.from_buffer(array), (ctypes.c_char * (SIZE // mmap.PAGESIZE))()
        assert ctypes.CDLL(None).mincore(ctypes.byref(start), SIZE, present) == 0
        del start
    assert set(present.raw) == {1}


def test_a_mapped_files_new_size_follows_what_was_written_through_another_mapping(mount, arden):
    with mapped((top := mount()) / "result") as array, mapped(top / "index") as index:
        index[0], array[:] = 1, b"7" * SIZE
        os.truncate(top / "index", SIZE + 1)
        eventually(lambda: arden.exists("index") and arden.stat("index").size == SIZE + 1)
        assert arden.get("result").count(b"7") == SIZE


@pytest.mark.parametrize("mounting", [mounted, mounted_by_caller])
@pytest.mark.timed
def test_mapped_files_that_are_resized_at_once_do_not_wait_for_each_other(
    cluster, container, tmp_path, mounting
):
    def longest(name):
        times = []
        with mapped(top / name) as array, opened(top / name) as file:
            all_mapped.wait()
            for number in range(100):
                array[0], began = number, time.monotonic()
                os.truncate(file, SIZE + number)
                times.append(time.monotonic() - began)
        return max(times)

    all_mapped = threading.Barrier(3, timeout=PATIENCE)
    with mounting(cluster, "arden", container, tmp_path) as top, ThreadPoolExecutor(3) as pool:
        assert max(pool.map(longest, "abc")) < 4
