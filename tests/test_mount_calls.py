"""Calls whose meaning FUSE does not convey, and answers that depend on what a program did before."""

import ctypes
import errno
import fcntl
import os
import platform
import struct

import pytest
from mounts import mounted, opened


def show(top, session):
    """Has the mount show all that the session has written."""
    os.getxattr(top, f"user.plait.after.{session.token()}")


def submit(file, *writes):
    """The results of one `io_submit`. Each write is its bytes, offset and flags."""
    numbers = {"x86_64": range(206, 210), "aarch64": (0, 1, 4, 2)}
    setup, destroy, get_events, start = numbers[platform.machine()]
    call, context, count = ctypes.CDLL(None).syscall, ctypes.c_ulong(), ctypes.c_long(len(writes))
    buffers, events = [], (ctypes.c_int64 * 4 * len(writes))()
    for data, offset, flags in writes:
        buffer = ctypes.create_string_buffer(data)
        request = struct.pack("12xiH2xIQQq16x", flags, 1, file, ctypes.addressof(buffer), len(data), offset)
        buffers.append((buffer, ctypes.create_string_buffer(request)))
    requests = (ctypes.c_void_p * len(writes))(*(ctypes.addressof(request) for _, request in buffers))
    assert call(setup, len(writes), ctypes.byref(context)) == 0
    assert call(start, context, count, requests) == len(writes)
    assert call(get_events, context, count, count, events, None) == len(writes)
    call(destroy, context)
    return [event[2] for event in events]


def test_each_write_of_an_asynchronous_batch_goes_where_its_flags_say(mount, arden):
    arden.put("log", b"aa")
    top = mount("arden", "--after", arden.token())
    with opened(top / "log", os.O_WRONLY) as file:
        arden.append("log", b"OTHER")
        show(top, arden)
        writes = (b"bb", 0, os.RWF_APPEND), (b"oth", 2, 0), (b"cc", 0, os.RWF_APPEND)
        assert submit(file, *writes) == [2, 3, 2]
    assert (top / "log").read_bytes() == b"aaothERbbcc"


@pytest.mark.parametrize("buffers", [65, 257, 1024])
def test_an_append_from_many_buffers_is_written_once(mount, buffers):
    top, parts = mount(), [b"%d," % number for number in range(buffers)]
    with opened(top / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) as log:
        for _ in range(2):
            assert os.writev(log, parts) == len(b"".join(parts))
            os.write(log, b"\n")
        end = os.lseek(log, 0, os.SEEK_CUR)
    assert (top / "log").read_bytes() == (b"".join(parts) + b"\n") * 2
    assert end == (top / "log").stat().st_size


def test_a_reader_goes_on_behind_bytes_that_were_overwritten(mount, arden):
    arden.put("f", b"old ")
    top = mount("arden", "--after", arden.token())
    with opened(top / "f", os.O_RDONLY) as file:
        assert os.read(file, 100) == b"old "
        arden.write_at("f", 0, b"new ")
        arden.append("f", b"more")
        show(top, arden)
        assert os.read(file, 100) == b"more"


def test_a_reader_whose_bytes_have_moved_must_start_over(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden,brisk")
    with cluster.connect("arden", "c") as near, cluster.connect("brisk", "c") as far:
        near.put("log", b"first ")
        far.wait_for(near.token())
        with (
            mounted(cluster, "arden", "c", tmp_path, "--after", near.token()) as top,
            opened(top / "log", os.O_RDONLY) as ahead,
            opened(top / "log", os.O_RDONLY) as behind,
        ):
            cluster.dev("partition", "arden")
            far.append("log", b"brisk ")
            late = far.token()
            far.publish()
            # Several, so that they do not move as one, and the last surely sorts after the other site's.
            for _ in range(3):
                near.append("log", b"arden ")
                near.publish()
            show(top, near)
            assert (os.read(ahead, 100), os.read(behind, 6)) == (b"first arden arden arden ", b"first ")
            cluster.dev("heal")
            near.wait_for(late)
            near.append("log", b"last")
            show(top, near)
            whole = near.get("log")
            assert os.read(behind, 100) == whole[6:]
            with pytest.raises(OSError, check=lambda error: error.errno == errno.ESTALE):
                os.read(ahead, 100)
            assert os.pread(ahead, 100, 0) == whole


def test_sendfile_copies_all_of_a_file_that_is_opened_without_a_look_up(mount, tmp_path):
    writer, reader = mount(), mount()
    (writer / "f").write_bytes(b"old")
    with opened(reader / "f", os.O_PATH) as place:
        with open(writer / "f", "ab") as file:
            file.write(b" and new")
        with opened(f"/proc/self/fd/{place}", os.O_RDONLY) as file, opened(tmp_path / "copy") as copy:
            assert os.sendfile(copy, file, 0, 100) == 11


def test_a_directory_that_a_program_has_found_stays_until_it_is_renamed_or_removed(mount, arden):
    names = ["found", "listed", "made", "moved", "removed", "renamed here", "removed here", "above/inner"]
    arden.put_many({f"{name}/file": b"" for name in [*names, "unseen", "above"]})
    top = mount("arden", "--after", arden.token())
    with pytest.raises(FileExistsError):
        (top / "made").mkdir()
    assert all((top / name).is_dir() for name in names)
    arden.delete_many([f"{name}/file" for name in [*names, "unseen"] if name != "moved"])
    arden.rename("moved", "elsewhere")
    arden.delete("removed", recursive=True)
    show(top, arden)
    (top / "found/sub").mkdir()
    assert (top / "made").is_dir()
    assert (os.listdir(top / "listed"), sorted(os.listdir(top / "above"))) == ([], ["file", "inner"])
    with pytest.raises(FileExistsError):
        (top / "listed").mkdir()
    for name in "moved", "removed", "unseen":
        with pytest.raises(FileNotFoundError):
            (top / name / "sub").mkdir()
    (top / "renamed here").rename(top / "new name")
    (top / "removed here").rmdir()
    arden.rename("above", "away")
    arden.put("above/file", b"")
    show(top, arden)
    assert os.listdir(top / "above") == ["file"]
    assert sorted(os.listdir(top)) == ["above", "away", "elsewhere", "found", "listed", "made", "new name"]


def test_an_untraced_mkdir_p_works_beside_a_delete(blind_mount, arden):
    arden.put("d/file", b"")
    show(blind_mount, arden)
    with pytest.raises(FileExistsError):
        (blind_mount / "d").mkdir()
    arden.delete("d/file")
    show(blind_mount, arden)
    assert (blind_mount / "d").is_dir()


def test_a_name_that_the_kernel_cannot_list_fails_the_listing_after_the_others(mount, arden):
    arden.put_many({"a": b"", "k" * 1025: b"", "z": b""})
    top, names = mount("arden", "--after", arden.token()), []
    with pytest.raises(OSError, match="too long"):
        names.extend(entry.name for entry in os.scandir(top))
    assert names == ["a", "z"]


def test_an_appenders_position_follows_a_file_that_another_mount_has_shortened(mount):
    one, two = mount(), mount()
    with open(one / "log", "ab", buffering=0) as log:
        log.write(b"a long record")
        os.fsync(log.fileno())
        with open(two / "log", "r+b") as other:
            fcntl.flock(other, fcntl.LOCK_EX)
            other.truncate(1)
        fcntl.flock(log, fcntl.LOCK_EX)
        log.write(b"b")
        assert log.tell() == 2


def test_a_hard_link_is_one_file_in_another_mount(mount):
    one, two = mount(), mount()
    (one / "a").write_text("old")
    os.link(one / "a", one / "b")
    (two / "a").write_text("new")
    assert (two / "b").read_text() == "new"


def test_a_file_that_has_a_directorys_path_shows(mount, arden):
    arden.put("a", b"saved")
    arden.put("a/b", b"")
    top = mount("arden", "--after", arden.token())
    assert b"saved" in [path.read_bytes() for path in top.rglob("*") if path.is_file()]


def test_a_hidden_files_alias_avoids_real_names_and_takes_no_change(mount, arden):
    large = os.urandom(300_000)
    arden.put_many({"a": large, "a/b": b"", "a%file": b"real"})
    top = mount("arden", "--after", arden.token())
    alias = top / "a%file2"
    assert (alias.read_bytes(), (top / "a%file").read_bytes()) == (large, b"real")
    assert sorted(os.listdir(top)) == ["a", "a%file", "a%file2"]
    assert not any((top / name).exists() for name in ("a%file1", "a%file3", "a%file%file"))
    for change in (
        lambda: alias.write_bytes(b""),
        lambda: os.truncate(alias, 0),
        lambda: alias.chmod(0o600),
        lambda: alias.rename(top / "other"),
        lambda: os.link(alias, top / "other"),
        alias.unlink,
    ):
        with pytest.raises(PermissionError):
            change()
    (top / "a/b").unlink()
    assert (sorted(os.listdir(top)), (top / "a").read_bytes()) == (["a", "a%file"], large)
