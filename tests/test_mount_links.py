"""Hard links. The site keeps a file for each name, and a mount sends its changes to all of them."""

import contextlib
import errno
import fcntl
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import fsspec
import plait
import pytest
from harness import PATIENCE, eventually
from mounts import mounted, opened, rename_a_linked_name_twice


def test_all_names_show_every_change_and_the_site_stores_it_under_each(mount, arden):
    top = mount()
    (top / "d").mkdir()
    (top / "a").write_text("one")
    os.link(top / "a", top / "d/b")
    (top / "d").rename(top / "e")
    os.link(top / "e/b", top / "c")
    with opened(top / "c", os.O_WRONLY | os.O_APPEND) as file:
        os.write(file, b" two")
        (top / "a").unlink()
        os.write(file, b" three")
    (top / "e/b").chmod(0o600)
    assert (top / "e/b").stat() == (top / "c").stat()
    assert ((top / "c").stat().st_nlink, (top / "e/b").read_text()) == (2, "one two three")
    eventually(lambda: arden.get_many(["a", "e/b", "c"]) == [None, b"one two three", b"one two three"])
    eventually(lambda: arden.stat("e/b").mode == arden.stat("c").mode == 0o600)


def test_a_change_in_any_mount_reaches_all_names_wherever_they_have_moved(mount, arden):
    one, two, three = mount(), mount(), mount()
    (one / "d").mkdir()
    (one / "d/a").write_text("1")
    os.link(one / "d/a", one / "d/b")
    os.link(two / "d/b", two / "c")
    (three / "d").rename(three / "e")
    arden.rename("c", "f")
    arden.copy("f", "copy")
    arden.publish()
    names = ["e/a", "e/b", "f"]
    expected = "1"
    for top, name in zip((one, two, three), names, strict=True):
        os.getxattr(top, f"user.plait.after.{arden.token()}")
        with open(top / name, "a") as file:
            expected += name
            file.write(name)
        assert {(top / name).read_text() for top in (one, two, three) for name in names} == {expected}
    (one / "f").chmod(0o600)
    os.truncate(two / "e/a", 2)
    assert {((three / name).stat().st_mode & 0o777, (three / name).read_text()) for name in names} == {
        (0o600, "1e")
    }
    assert (three / "copy").read_text() == "1"
    assert arden.stat("f").meta == {}


def test_a_change_spares_what_has_taken_the_place_of_a_link(mount):
    one, two = mount(), mount()
    (one / "a").write_text("old")
    for name in ("removed", "replaced"):
        os.link(one / "a", one / name)
        (one / name).unlink()
    (one / "replaced").write_text("old")
    (two / "a").write_text("new")
    assert {path.name: path.read_text() for path in one.iterdir()} == {"a": "new", "replaced": "old"}


def test_a_reader_of_one_name_sees_a_write_through_another(mount):
    one, two = mount(), mount()
    (one / "a").write_text("old")
    os.link(one / "a", one / "b")
    # By this `cp b a` knows that it would empty its source.
    assert (two / "b").samefile(two / "a")
    with opened(two / "b", os.O_RDONLY) as reader, opened(two / "a", os.O_RDONLY):
        assert os.pread(reader, 9, 0) == b"old"
        with opened(two / "a", os.O_WRONLY) as writer:
            os.write(writer, b"new")
        assert os.pread(reader, 9, 0) == b"new"
        (two / "a").write_text("newer")
        assert os.pread(reader, 9, 0) == b"newer"


def test_a_change_that_cannot_reach_all_names_is_refused(mount):
    one, two = mount(), mount()
    (one / "a").write_text("old")
    os.link(one / "a", one / "b")
    names = ["b", *map(str, range(70))]
    for name in names[1:]:
        os.link(one / "a", one / name)
    with pytest.raises(OSError, match="Too many links"):
        (two / "a").write_text("new")
    for name in names[-33:]:
        (one / name).unlink()
    del names[-33:]
    with pytest.raises(OSError, match="Too many links"):
        (two / "a").write_text("new")
    assert {path.read_text() for path in two.iterdir()} == {"old"}
    (one / "a").write_text("mine")
    assert {path.read_text() for path in two.iterdir()} == {"mine"}
    for name in names:
        (one / name).unlink()
    (two / "a").write_text("new")
    assert (one / "a").read_text() == "new"


def stored(session, tops, names):
    for top in tops:
        session.wait_for(os.getxattr(top, "user.plait.token").decode(), PATIENCE)
    return session.get_many(list(names))


@pytest.mark.parametrize("flags", [os.O_APPEND, 0], ids=["appends", "overwrites"])
def test_a_busy_writer_reaches_the_links_that_another_mount_makes_meanwhile(mount, arden, flags):
    mine, other = mount(), mount()
    expected = b""
    with opened(mine / "a", os.O_WRONLY | os.O_CREAT | flags) as file, ThreadPoolExecutor() as pool:
        for name in "bcdef":
            linking = pool.submit(os.link, other / "a", other / name)
            is_last = False
            while not is_last:
                is_last = linking.done()
                os.pwrite(file, data := os.urandom(100), 0)
                expected = expected + data if flags else data
            linking.result()
    assert set(stored(arden, [mine], "abcdef")) == {expected}


@pytest.mark.parametrize("appender", ["mount", "fsspec"])
def test_a_link_has_the_append_that_it_races(cluster, container, mount, arden, appender):
    def append(file, delay):
        time.sleep(delay)
        with file:
            file.write(b" new")

    mine, other = mount(), mount()
    fs = fsspec.filesystem("plait", config=str(cluster.config("arden")))
    names = [(f"{number}/a", f"{number}/b") for number in range(60)]
    with ThreadPoolExecutor() as pool:
        for number, (a, b) in enumerate(names):
            (mine / a).parent.mkdir()
            (mine / a).write_text("old")
            stored(fs.session(container), [mine], [])
            file = (mine / a).open("ab") if appender == "mount" else fs.open(f"{container}/{a}", "ab")
            appending = pool.submit(append, file, number / 5000)
            os.link(other / a, other / b)
            appending.result()
    arden.wait_for(fs.session(container).token(), PATIENCE)
    assert set(stored(arden, [mine, other], sum(names, ()))) == {b"old new"}


def test_an_append_that_races_the_rename_of_another_name_reaches_all_names(mount, arden):
    def append(file, delay):
        time.sleep(delay)
        with file:
            file.write(b" new")

    mine, other = mount(), mount()
    with ThreadPoolExecutor() as pool:
        for number in range(200):
            a, b, c = (f"{name}{number}" for name in "abc")
            (mine / a).write_text("old")
            os.link(mine / a, mine / b)
            appending = pool.submit(append, (mine / a).open("ab"), number % 20 / 2500)
            os.rename(other / b, other / c)
            appending.result()
            arden.wait_for(arden.site_token(), PATIENCE)
            assert arden.get_many([a, c]) == [b"old new"] * 2, number


@pytest.mark.parametrize("then", ["touch b", "rm a", "echo other > c; mv c a"])
def test_a_link_catches_up_with_a_writer_that_could_not_know_of_it(
    cluster, container, mount, arden, tmp_path, then
):
    other = mount()
    # A child that began later would close its copy of the descriptor, and so save the write itself.
    with (
        subprocess.Popen(["sh", "-e"], cwd=other, stdin=subprocess.PIPE, text=True) as shell,
        mounted(cluster, "arden", container, tmp_path / "mine") as mine,
    ):
        (mine / "a").write_text("old and long")
        with opened(mine / "a", os.O_WRONLY) as file:
            os.link(other / "a", other / "b")
            os.write(file, b"new")
            os.getxattr(other, f"user.plait.after.{os.getxattr(mine, 'user.plait.token').decode()}")
            shell.communicate(then, PATIENCE)
            found = stored(arden, [mine, other], "b")
    assert (shell.returncode, found) == (0, [b"new and long"])


@pytest.mark.parametrize(
    "link, calls, left",
    [
        ("b", ["unlink d/a"], ["b"]),
        ("b", ["rename new d/a"], ["b"]),
        ("b", ["rename d/a c"], ["b", "c"]),
        ("b", ["rename d e", "rename b c"], ["c", "e/a"]),
        ("d/b", ["rename d e"], ["e/a", "e/b"]),
    ],
)
def test_a_write_reaches_an_unknown_link_though_the_writers_only_name_goes(mount, arden, link, calls, left):
    mine, other = mount(), mount()
    for number in range(5):
        (folder := other / str(number)).joinpath("d").mkdir(parents=True)
        (folder / "new").touch()
        (folder / "d/a").write_text("old")
        with opened(mine / f"{number}/d/a", os.O_WRONLY | os.O_APPEND) as file:
            os.link(folder / "d/a", folder / link)
            os.write(file, b" new")
            os.getxattr(other, f"user.plait.after.{os.getxattr(mine, 'user.plait.token').decode()}")
            for verb, *names in map(str.split, calls):
                getattr(os, verb)(*(folder / name for name in names))
        names = [f"{number}/{name}" for name in left]
        assert {(top / name).read_bytes() for top in (mine, other) for name in names} == {b"old new"}, calls
        assert set(stored(arden, [mine, other], names)) == {b"old new"}, calls


@pytest.mark.parametrize(
    "calls",
    [["rename a c", "rename b d"], ["link a c", "link a d"], ["link a c", "rename a d"]],
    ids=" and ".join,
)
def test_names_that_two_mounts_change_at_once_stay_one_file(mount, arden, calls):
    def call(folder, words):
        verb, old, new = words.split()
        with contextlib.suppress(FileNotFoundError):
            getattr(os, verb)(folder / old, folder / new)

    tops = [mount(), mount(), mount()]
    for number in range(10):
        one, two, three = folders = [top / str(number) for top in tops]
        one.mkdir()
        (one / "a").write_text("old")
        if "rename b d" in calls:
            os.link(one / "a", one / "b")
        with ThreadPoolExecutor() as pool:
            list(pool.map(call, folders, calls))
        (two / "a").unlink(missing_ok=True)
        (three / "d").write_text("new")
        assert set(stored(arden, tops, [f"{number}/{name}" for name in os.listdir(one)])) == {b"new"}


def test_one_of_two_renames_of_a_linked_name_succeeds(mount):
    rename_a_linked_name_twice([mount(), mount()])


def test_rewrites_by_several_mounts_at_once_leave_one_version(cluster, container, arden, tmp_path):
    def rewrite(file, data):
        with contextlib.suppress(OSError), open(file, "wb", buffering=0) as out:
            for byte in data:
                out.write(bytes([byte]))

    outputs = [b"A" * 12, b"b" * 3]
    with contextlib.ExitStack() as stack:
        one, two = tops = [
            stack.enter_context(mounted(cluster, "arden", container, tmp_path / it, code=mock.ANY))
            for it in "12"
        ]
        (one / "a").touch()
        os.link(one / "a", one / "b")
        for _ in range(30):
            with ThreadPoolExecutor() as pool:
                list(pool.map(rewrite, [one / "a", two / "b"], outputs))
            assert stored(arden, tops, "ab") in [[output] * 2 for output in outputs]


@pytest.mark.parametrize("flags", [os.O_APPEND, os.O_TRUNC], ids=["a log", "a lock file"])
def test_two_mounts_take_turns_at_an_open_linked_file(mount, flags):
    one, two = mount(), mount()
    (one / "a").touch()
    os.link(one / "a", one / "b")
    with opened(one / "a", os.O_WRONLY | flags) as ours, opened(two / "b", os.O_WRONLY | flags) as theirs:
        for file, line in zip([ours, theirs] * 2, [b"1", b"2", b"3", b"4"], strict=True):
            fcntl.flock(file, fcntl.LOCK_EX)
            os.write(file, line)
            os.fsync(file)
            fcntl.flock(file, fcntl.LOCK_UN)
    expected = b"1234" if flags == os.O_APPEND else b"24"
    assert {(top / name).read_bytes() for top in (one, two) for name in "ab"} == {expected}


@pytest.mark.parametrize("changed, other", ["ab", "ba"])
def test_a_name_that_another_writer_replaces_becomes_a_file_of_its_own(linked, arden, changed, other):
    arden.put(changed, b"new")
    eventually(lambda: (linked / changed).read_bytes() == b"new")
    assert (linked / other).read_bytes() == b"old"
    (linked / other).write_text("mine")
    assert ((linked / changed).read_bytes(), (linked / other).stat().st_nlink) == (b"new", 1)


@pytest.mark.parametrize("is_known", [False, True])
def test_plain_appends_to_two_names_end_in_one_order_under_both(linked, mount, arden, is_known):
    for name, data in zip("abab", [b"1", b"2", b"3", b"4"], strict=True):
        arden.append(name, data)
    top = linked if is_known else mount()
    os.getxattr(top, f"user.plait.after.{arden.token()}")
    if is_known:
        assert {(top / name).read_bytes() for name in "ab"} == {b"old1234"}
    with open(top / "b", "ab") as file:
        file.write(b"5")
    assert (stored(arden, [top], "ab"), (top / "a").stat().st_nlink) == ([b"old12345"] * 2, 2)


def test_an_open_file_lives_on_under_the_name_that_another_writer_leaves(mount, arden):
    top = mount()
    with opened(top / "a") as file:
        os.write(file, b"old")
        os.link(top / "a", top / "b")
        arden.wait_for(os.getxattr(top, "user.plait.token").decode())
        arden.delete("a")
        eventually(lambda: os.fstat(file).st_nlink == 1)
        os.write(file, b" new")
    assert (os.listdir(top), (top / "b").read_text()) == (["b"], "old new")


@pytest.mark.parametrize("renamed", "ab")
@pytest.mark.parametrize("is_noticed", [False, True])
@pytest.mark.parametrize("writes_on", [False, True])
def test_a_write_reaches_a_name_that_another_mount_has_renamed(mount, renamed, is_noticed, writes_on):
    top, other = mount(), mount()
    (top / "a").touch()
    os.link(top / "a", top / "b")
    with opened(top / renamed, os.O_WRONLY | os.O_APPEND) as file:
        os.write(file, b"old")
        os.fsync(file)
        (other / renamed).rename(other / "c")
        if is_noticed:
            assert not (top / renamed).exists()
        if writes_on:
            os.write(file, b" new")
    (kept,) = {"a", "b"} - {renamed}
    assert {(other / name).read_bytes() for name in (kept, "c")} == {b"old new" if writes_on else b"old"}
    (top / kept).write_bytes(b"again")
    assert [(other / name).read_bytes() for name in (kept, "c")] == [b"again"] * 2


@pytest.mark.parametrize("changed, other", ["ab", "ba"])
@pytest.mark.parametrize("moves", [False, True])
def test_a_write_through_a_hard_link_covers_no_other_mounts(
    cluster, container, mount, tmp_path, changed, other, moves
):
    there = mount()
    with mounted(cluster, "arden", container, tmp_path / "mine", code=mock.ANY) as top:
        (folder := top / "d").mkdir()
        (folder / "a").touch()
        os.link(folder / "a", folder / "b")
        with contextlib.suppress(OSError), opened(folder / "a", os.O_WRONLY | os.O_APPEND) as file:
            with open(there / "d" / changed, "ab") as log:
                log.write(b"theirs ")
            os.write(file, b"mine")
        if moves:
            folder = folder.rename(top / "e")
        assert [(folder / name).read_bytes() for name in (other, changed)] == [b"theirs mine"] * 2


@pytest.mark.parametrize("raced", ["source", "target"])
def test_an_open_file_stays_itself_when_a_name_is_replaced_during_a_link(mount, arden, raced):
    top = mount()
    for number in range(100):
        source, target = top / f"source{number}", top / f"target{number}"
        arden.put(source.name, b"old", meta={"which": "old"})
        eventually(source.exists)
        with opened(source, os.O_RDONLY) as file, opened(top, os.O_RDONLY) as folder:
            other = threading.Timer(number / 5000, arden.put, [f"{raced}{number}", b"other"])
            other.start()
            with contextlib.suppress(FileNotFoundError, FileExistsError):
                os.link(f"/proc/self/fd/{file}", target.name, dst_dir_fd=folder)
            other.join()
            arden.put(source.name, b"newest")
            eventually(lambda source=source: source.read_bytes() == b"newest")
            assert (os.pread(file, 9, 0), os.fstat(file).st_size) == (b"old", 3)
            assert os.getxattr(file, "user.which") == b"old"
        if raced == "source":
            assert arden.get_many([target.name]) in ([None], [b"old"])


def test_a_file_without_a_name_gets_no_new_one(mount):
    top = mount()
    with opened(top / "a") as file, opened(top, os.O_RDONLY) as folder, pytest.raises(OSError) as raised:
        (top / "a").unlink()
        os.link(f"/proc/self/fd/{file}", "b", dst_dir_fd=folder)
    assert raised.value.errno == errno.ENOENT


def test_git_clones_within_a_mount(mount):
    script = """git init -q a; echo 1 > a/f; git -C a add f
        git -C a -c user.name=t -c user.email=t commit -qm 1
        git clone -q a b; rm -r a; git -C b fsck --no-progress; cat b/f"""
    assert (
        subprocess.run(["sh", "-ec", script], cwd=mount(), check=True, stdout=subprocess.PIPE).stdout
        == b"1\n"
    )


def test_a_new_name_moves_the_change_time_alone(mount):
    (file := mount() / "f").write_bytes(b"x")
    before = file.stat()
    os.link(file, file.with_name("g"))
    assert file.stat().st_ctime_ns > before.st_ctime_ns
    assert file.stat().st_mtime_ns == before.st_mtime_ns


@pytest.fixture
def linked(mount, arden):
    """A mount in which `a` and `b` are one file."""
    ((top := mount()) / "a").write_text("old")
    os.link(top / "a", top / "b")
    arden.wait_for(os.getxattr(top, "user.plait.token").decode())
    return top


def test_attributes_that_python_sets_reach_all_names_and_no_file_that_took_one(linked, arden):
    os.link(linked / "a", linked / "replaced")
    arden.wait_for(os.getxattr(linked, "user.plait.token").decode())
    arden.put("replaced", b"old", mode=0o644)
    arden.rename("b", "c")
    arden.set_attrs("a", {"key": "value"}, mode=0o600)
    found = [(it.mode, it.meta) for it in arden.stat_many(["a", "c", "replaced"])]
    assert found == [(0o600, {"key": "value"})] * 2 + [(0o644, {})]


@pytest.mark.parametrize("how", ["truncate", "ab", "r+b", "command"])
def test_python_and_the_command_change_no_bytes_until_the_other_name_is_gone(
    cluster, container, linked, arden, tmp_path, how
):
    fs = fsspec.filesystem("plait", config=str(cluster.config("arden")))
    (more := tmp_path / "more").write_bytes(b"!")

    def change():
        if how == "truncate":
            arden.truncate("a", 1)
        elif how == "command":
            with cluster.spawn("arden", "append", more, f"{container}/a") as command:
                if command.wait(PATIENCE):
                    raise plait.InvalidError(command.stderr.read())
        else:
            with fs.open(f"{container}/a", how) as file:
                file.write(b"!")

    with pytest.raises(plait.InvalidError, match="hard link"):
        change()
    assert arden.get_many(["a", "b"]) == [b"old", b"old"]
    arden.delete("b")
    arden.publish()
    change()
    eventually(lambda: arden.get("a") == {"truncate": b"o", "r+b": b"!ld"}.get(how, b"old!"))


def test_a_name_can_be_linked_while_the_files_other_name_is_removed(mount):
    def poll(path, until):
        while not until.done():
            assert path.stat().st_nlink in (1, 2, 3)

    top = mount("arden", "--no-read-leases")
    (top / "d").mkdir()
    with ThreadPoolExecutor(4) as pool:
        for number in range(100):
            gone, kept, new = top / f"{number}", top / f"d/{number}", top / f"d/{number}.new"
            kept.touch()
            os.link(kept, gone)
            removal = pool.submit(gone.unlink)
            polls = [pool.submit(poll, kept, removal) for _ in range(3)]
            os.link(kept, new)
            for call in removal, *polls:
                call.result()
            new.unlink()
            assert kept.stat().st_nlink == 1


def test_an_open_file_can_be_linked_while_it_has_a_name_that_its_mount_has_not_seen(mount):
    one, two = mount(), mount()
    (one / "a").write_text("data")
    os.link(one / "a", one / "b")
    with opened(two / "a", os.O_RDONLY) as file, opened(two, os.O_RDONLY) as top:
        (two / "a").unlink()
        os.link(f"/proc/self/fd/{file}", "c", dst_dir_fd=top)
    assert (one / "c").read_text() == "data"


def test_a_truncation_reaches_a_name_that_the_mount_has_emptied_without_looking_it_up(mount, arden):
    one, two = mount(), mount()
    (two / "d").mkdir()
    (two / "a").write_text("first")
    os.link(two / "a", two / "d/a")
    with opened(one / "d/a", os.O_WRONLY | os.O_TRUNC | os.O_APPEND):
        (two / "a").write_text("second")
        os.truncate(one / "d/a", 3)
        arden.wait_for(os.getxattr(one, "user.plait.token").decode())
        assert arden.get_many(["a", "d/a"]) == [b"sec", b"sec"]


def test_a_name_that_is_being_replaced_can_be_linked_by_a_thread_that_has_had_estale(mount):
    def replace(number):
        os.rename(two / f"new{number}", two / f"old{number}")

    one, two = mount("arden", "--no-read-leases"), mount()
    (two / "gone").touch()
    with opened(one / "gone", os.O_PATH) as gone, ThreadPoolExecutor(1) as pool:
        (two / "gone").unlink()
        for number in range(40):
            for name in "old", "new":
                (two / f"{name}{number}").touch()
            # A local disk may refuse a file that has just lost its only name.
            os.link(two / f"old{number}", two / f"other{number}")
            with pytest.raises(OSError, match="Stale"):
                os.chmod(f"/proc/self/fd/{gone}", 0o600)
            replacing = pool.submit(replace, number)
            time.sleep(number % 10 / 2000)
            os.link(one / f"old{number}", one / f"link{number}")
            replacing.result()
