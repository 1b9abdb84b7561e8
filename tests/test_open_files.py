"""An open file is one file, whatever takes its path later, and a directory's time follows its entries."""

import contextlib
import errno
import fcntl
import os
import stat

import fsspec
import plait
import pytest
from conftest import running
from harness import eventually, run
from mounts import mounted, opened

OLD = 1_000_000_000
APPEND = os.O_WRONLY | os.O_CREAT | os.O_APPEND


@pytest.fixture(scope="module")
def own_cluster(tmp_path_factory):
    with running(tmp_path_factory.mktemp("two"), "--sites", "arden,brisk") as cluster:
        yield cluster


class Sites:
    """A mount at each of two sites, and the link between them."""

    def __init__(self, cluster, container, folder, stack):
        self.cluster, self.container, self._folder, self._stack = cluster, container, folder, stack

    def mount(self, site, code=0):
        return self._stack.enter_context(
            mounted(self.cluster, site, self.container, self._folder / site, code=code)
        )

    @contextlib.contextmanager
    def apart(self):
        self.cluster.dev("partition", "arden")
        try:
            yield
        finally:
            self.cluster.dev("heal")

    def meet(self, *mounts):
        """Waits until each mount shows all that the others have written."""
        name = os.urandom(4).hex()
        for mount in mounts:
            (mount / f".{name}-{mount.name}").touch()
        eventually(lambda: all((mount / f".{name}-{it.name}").exists() for mount in mounts for it in mounts))

    def voided(self, site):
        files = self.cluster.status(site)["voided"] or []
        return {it["path"]: it["writes"] for it in files if it["container"] == self.container}


@pytest.fixture
def sites(own_cluster, container, tmp_path):
    with contextlib.ExitStack() as stack:
        yield Sites(own_cluster, container, tmp_path, stack)


def assert_stale(call, *args):
    with pytest.raises(OSError) as raised:
        call(*args)
    assert raised.value.errno == errno.ESTALE


def pass_time(mount, time):
    """Makes the mount's next write come after `time`. Two sessions' clocks differ by a few milliseconds."""
    eventually(lambda: (mount / ".clock").touch() or (mount / ".clock").stat().st_mtime_ns > time)


def replace(path):
    path.with_name("new").write_bytes(b"finished")
    path.with_name("new").rename(path)


@pytest.mark.parametrize("end", [replace, os.unlink])
def test_a_file_that_was_renamed_into_place_closes_well_whoever_ends_it_then(sites, end):
    here, there = sites.mount("arden"), sites.mount("brisk")
    with open(here / "draft", "wb", 0) as file:
        os.fsync(file.fileno())
        file.write(b"first")
        (here / "draft").rename(here / "out")
        sites.meet(here, there)
        assert (there / "out").read_bytes() == b"first"
        end(there / "out")
        sites.meet(here, there)
    assert not sites.voided("arden")


ENDINGS = {
    "replaced": (replace, {"d/out": b"finished"}),
    "rewritten": (lambda path: path.write_bytes(b"finished"), {"d/out": b"finished"}),
    "removed": (os.unlink, {}),
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_writer_that_has_not_heard_leaves_no_byte_and_is_told(sites, ending):
    (end, left), here, there = ENDINGS[ending], sites.mount("arden"), sites.mount("brisk", code=1)
    (there / "d").mkdir()
    file = os.open(there / "d/out", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    try:
        os.write(file, b"first")
        sites.meet(here, there)
        with sites.apart():
            end(here / "d/out")
            (here / ".ended").touch()
            pass_time(there, (here / ".ended").stat().st_mtime_ns)
            os.write(file, b" and a second, longer line")
            os.fsync(file)
        sites.meet(here, there)
        assert_stale(os.fsync, file)
        assert_stale(os.write, file, b"third")
    finally:
        assert_stale(os.close, file)
    for top in (here, there):
        assert {str(it.relative_to(top)): it.read_bytes() for it in top.glob("*/out")} == left
    assert sites.voided("arden") == sites.voided("brisk") == {"d/out": 1}
    assert f"{sites.container}/d/out".encode() in sites.cluster.run("arden", "status", "--all").stdout


def test_void_writes_are_listed_only_to_those_who_can_read_their_container(sites):
    cluster, session = sites.cluster, sites.cluster.connect("arden", sites.container)
    session.put("f", b"")
    top = sites.mount("brisk")
    eventually((top / "f").exists)
    with sites.apart():
        session.put("f", b"new")
        pass_time(top, session.stat("f").mtime_ns)
        os.utime(top / "f")
    eventually(lambda: sites.voided("arden") == {"f": 1})
    for readable, listed in [(sites.container, ["f"]), ("another", [])]:
        output = cluster.dir / f"arden.{readable}.toml"
        run("credential", cluster.dir, "arden", readable, "--output", output, "--read", readable)
        with plait.connect(output, readable) as reader:
            assert [it["path"] for it in reader.status()["voided"]] == listed


def test_a_writer_that_never_syncs_is_told_by_a_write(sites):
    top = sites.mount("arden", code=1)
    session = sites.cluster.connect("arden", sites.container)
    file = os.open(top / "log", APPEND)

    def is_told():
        try:
            os.write(file, b"old\n")
        except OSError as error:
            return error.errno == errno.ESTALE

    session.wait_for(os.getxattr(top, "user.plait.token").decode())
    session.put("log", b"new\n")
    try:
        eventually(is_told)
    finally:
        assert_stale(os.close, file)
    assert (top / "log").read_bytes() == b"new\n"


def test_an_open_file_does_not_follow_its_replacement_through_a_rename(sites):
    top = sites.mount("arden", code=1)
    session = sites.cluster.connect("arden", sites.container)
    (top / "d").mkdir()
    file = os.open(top / "d/f", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    session.wait_for(os.getxattr(top, "user.plait.token").decode())
    session.put("d/f", b"new")
    session.put("marker", b"")
    eventually((top / "marker").exists)
    (top / "d").rename(top / "e")
    assert_stale(os.write, file, b"old")
    assert_stale(os.close, file)
    assert (top / "e/f").read_bytes() == b"new"


@pytest.mark.parametrize("mode, exists", [("xb", False), ("wb", False), ("wb", True)])
def test_of_two_creators_one_whole_file_wins(sites, mode, exists):
    tops, contents = (sites.mount("arden"), sites.mount("brisk")), (b"the longer of the two", b"shorter")
    if exists:
        (tops[0] / "f").write_bytes(b"before")
    sites.meet(*tops)
    with sites.apart(), open(tops[0] / "f", mode, 0) as first, open(tops[1] / "f", mode, 0) as second:
        for file, data in zip((first, second), contents, strict=True):
            os.fsync(file)
            file.write(data)
            os.fsync(file)
    sites.meet(*tops)
    assert {(top / "f").read_bytes() for top in tops} in ({data} for data in contents)


def test_appenders_that_each_create_the_file_are_all_kept(sites):
    tops = sites.mount("arden"), sites.mount("brisk")
    with contextlib.ExitStack() as stack:
        with sites.apart():
            files = [stack.enter_context(opened(top / "log", APPEND)) for top in tops]
            for file, line in zip(files * 2, [b"a\n", b"b\n", b"c\n", b"d\n"], strict=True):
                os.write(file, line)
                os.fsync(file)
        sites.meet(*tops)
        for file, line in zip(files, [b"e\n", b"f\n"], strict=True):
            os.write(file, line)
    sites.meet(*tops)
    assert [sorted((top / "log").read_text().split()) for top in tops] == [list("abcdef")] * 2
    assert sites.voided("arden") == {}


def test_readers_and_appenders_stay_with_a_file_that_another_mount_starts_over(sites):
    here, there = sites.mount("arden"), sites.mount("brisk")
    with opened(there / "log", APPEND) as log, opened(there / "log", os.O_RDONLY) as reader:
        os.write(log, b"old\n")
        sites.meet(here, there)
        (here / "log").write_bytes(b"head\n")
        sites.meet(here, there)
        os.write(log, b"more\n")
        assert os.pread(reader, 100, 0) == b"head\nmore\n"


def test_a_lock_holder_still_writes_after_a_waiter_has_truncated_the_lock_file(mount):
    here, there = mount(), mount()
    with open(here / "lock", "wb", 0) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        holder.write(b"1")
        eventually(lambda: (there / "lock").exists() and (there / "lock").stat().st_size)
        (there / "lock").write_bytes(b"")
        eventually(lambda: not (here / "lock").stat().st_size)
        holder.seek(0)
        holder.write(b"2")
    eventually(lambda: (there / "lock").read_bytes() == b"2")


def test_within_a_mount_an_open_file_outlasts_truncation_and_renames(mount):
    top = mount()
    with opened(top / "a") as file:
        os.write(file, b"1234")
        (top / "a").write_bytes(b"ab")
        os.write(file, b"5")
        (top / "a").rename(top / "b")
        os.write(file, b"6")
    assert (
        mount("arden", "--after", os.getxattr(top, "user.plait.token")).joinpath("b").read_bytes()
        == b"ab\0\x0056"
    )


@pytest.mark.parametrize(
    "change", [os.utime, lambda path: os.truncate(path, 2), lambda path: os.chmod(path, 0o777)]
)
def test_a_change_of_attributes_revives_nothing_and_spares_a_successor(sites, change):
    here, there = sites.mount("arden"), sites.mount("brisk")

    def attributes(path):
        found = path.stat()
        return found.st_size, found.st_mode, found.st_mtime_ns

    for name in ("deleted", "renamed", "replaced", "new"):
        (here / name).write_bytes(b"data")
    sites.meet(here, there)
    with sites.apart():
        (here / "deleted").unlink()
        (here / "renamed").rename(here / "moved")
        (here / "new").rename(here / "replaced")
        before = attributes(here / "replaced")
        for name in ("deleted", "renamed", "replaced"):
            change(there / name)
        changed = attributes(there / "renamed")
    sites.meet(here, there)
    for top in (here, there):
        eventually(lambda top=top: attributes(top / "moved") == changed)
        assert sorted(name for name in os.listdir(top) if name[0] != ".") == ["moved", "replaced"]
        assert attributes(top / "replaced") == before


def test_an_fsspec_appender_does_not_write_into_a_successor(cluster, container, arden):
    system = fsspec.filesystem("plait", config=cluster.config("arden"), skip_instance_cache=True)
    file = system.open(f"{container}/log", "ab")
    file.write(b"old\n")
    file.flush()
    eventually(lambda: arden.get_many(["log"]) == [b"old\n"])
    arden.put("log", b"new\n")
    eventually(lambda: system.cat(f"{container}/log") == b"new\n")
    file.write(b"late\n")
    assert_stale(file.close)
    assert system.cat(f"{container}/log") == b"new\n"


def moves_time(folder, action):
    os.utime(folder, (OLD, OLD))
    assert folder.stat().st_mtime == OLD
    action()
    return folder.stat().st_mtime != OLD


def append_to(path):
    with path.open("ab") as file:
        file.write(b"more")


def test_a_directory_changes_its_time_when_one_on_a_local_disk_does(mount, tmp_path):
    def outcomes(top):
        (folder := top / "d").mkdir()
        actions = [
            lambda: (folder / "f").write_bytes(b"x"),
            lambda: (folder / "f").write_bytes(b"again"),
            lambda: append_to(folder / "f"),
            lambda: append_to(folder / "g"),
            lambda: os.utime(folder / "f"),
            lambda: (folder / "f").chmod(0o600),
            lambda: (folder / "sub").mkdir(),
            lambda: (folder / "sub/deep").touch(),
            lambda: (folder / "f").rename(folder / "sub/f"),
            lambda: (folder / "sub/f").rename(folder / "f"),
            lambda: os.link(folder / "f", folder / "twin"),
            lambda: (folder / "link").symlink_to("f"),
            lambda: (folder / "g").unlink(),
            lambda: folder.chmod(0o700),
        ]
        return [moves_time(folder, action) for action in actions], moves_time(top, (top / "new").touch)

    assert outcomes(mount()) == outcomes(tmp_path)


def test_a_directory_has_one_time_everywhere_and_keeps_it_when_it_is_renamed(mount, brisk):
    top = mount()
    (top / "a/b").mkdir(parents=True)
    os.utime(top / "a/b", (OLD, OLD))
    (top / "a/b/f").touch()
    changed = (top / "a/b").stat().st_mtime_ns
    assert 0 < changed - (top / "a/b/f").stat().st_mtime_ns < 256
    (top / "a/b").chmod(0o700)
    (top / "a").rename(top / "z")
    token = os.getxattr(top, "user.plait.token").decode()
    brisk.wait_for(token)
    far = mount("corvel", "--after", token)
    assert {(it / "z/b").stat().st_mtime_ns for it in (top, far)} | {brisk.stat("z/b").mtime_ns} == {changed}


@pytest.mark.parametrize("name", ["d/new", "d/implicit/deep/new"])
def test_a_directory_follows_what_other_sites_put_in_it(mount, brisk, name):
    top = mount()
    (top / "d").mkdir()
    brisk.put_many((f"d/{number}", b"") for number in range(3000))
    eventually((top / "d/2999").exists)
    os.utime(top / "d", (OLD, OLD))
    assert (top / "d").stat().st_mtime == OLD
    brisk.wait_for(os.getxattr(top, "user.plait.token").decode())
    brisk.put(name, b"")
    eventually((top / name).exists)
    assert (changed := (top / "d").stat().st_mtime_ns) == brisk.stat("d").mtime_ns
    assert 0 <= changed - brisk.stat(name).mtime_ns < 1 << 16


def test_a_put_does_not_hide_a_directory_and_is_not_lost(mount, arden):
    arden.put("run/reads", b"r")
    arden.put("run", b"x")
    assert arden.stat("run").kind == "directory"
    assert "directory" in [it.kind for it in arden.list() if it.path == "run"]
    top = mount("arden", "--after", arden.token())
    assert sorted((it.name, it.is_dir()) for it in os.scandir(top)) == [("run", True), ("run%file", False)]
    assert stat.S_ISDIR((top / "run").stat().st_mode) and (top / "run/reads").read_bytes() == b"r"
    (top / "run/reads").unlink()
    eventually((top / "run").is_file)
    assert (top / "run").read_bytes() == b"x"


def test_plain_writes_at_a_directory_or_a_link_are_kept(sites):
    with sites.cluster.connect("arden", sites.container) as session:
        session.mkdir("empty"), session.mkdir("full"), session.put("full/f", b"kept")
        session.symlink("full/f", "appended"), session.symlink("full/f", "written")
        session.put_many({"empty": b"1", "full": b"2"})
        session.append("appended", b"3"), session.write_at("written", 1, b"4")
        session.publish()
        kinds = {
            "empty": "file",
            "full": "directory",
            "appended": "file",
            "written": "file",
            "full/f": "file",
        }
        assert {path: session.stat(path).kind for path in kinds} == kinds
        assert [session.get(path) for path in kinds] == [b"1", b"2", b"3", b"\x004", b"kept"]
        assert not sites.voided("arden")


def test_an_implicit_directory_that_is_renamed_away_and_back_dates_its_parents(arden):
    arden.put_many({"a/run/f": b"", "a/stays": b"", "b/stays": b""})
    for source, target in ("a", "b"), ("b", "a"):
        before = max(arden.stat(top).mtime_ns for top in "ab")
        arden.rename(f"{source}/run", f"{target}/run")
        assert min(arden.stat(top).mtime_ns for top in "ab") > before
