"""`plait lost`: every write that does not show can be listed, copied out and dismissed."""

import contextlib
import json
import os

import plait
import pytest
from conftest import running
from harness import PATIENCE, eventually, noise, paths, run
from mounts import mounted
from test_open_files import assert_stale, pass_time, replace


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running(tmp_path_factory.mktemp("two"), "--sites", "arden,brisk", "--retention", "1s") as cluster:
        yield cluster


def listed(cluster, site, container):
    return [json.loads(line) for line in cluster.run(site, "lost", container, "--json").stdout.splitlines()]


def freed(cluster, site):
    return sum(node["freed_bytes"] for node in cluster.status(site)["nodes"])


def is_stored(cluster, site, data):
    """Whether the site's lanes have any of the samples of these random bytes."""
    samples = [data[at : at + 32] for at in [*range(0, len(data), 64 << 10), len(data) - 32]]
    try:
        files = [it.read_bytes() for it in cluster.dir.glob(f"{site}-*/data/lanes/**/*") if it.is_file()]
    except FileNotFoundError:
        return is_stored(cluster, site, data)
    return any(sample in file for file in files for sample in samples)


def await_freeing(cluster, site, since, data):
    """The count of freed bytes is net of the few KiB that a pack's index takes, so the disks decide."""
    eventually(lambda: freed(cluster, site) > since + 2 * len(data) - (16 << 10), "the count of freed bytes")
    eventually(lambda: not is_stored(cluster, site, data), "the bytes to leave the disks")


def await_a_sweep(cluster, container):
    """Returns once bytes that were deleted after this call began have been freed at both sites."""
    before = {site: freed(cluster, site) for site in ("arden", "brisk")}
    with cluster.connect("arden", container) as session:
        session.put("scratch", data := os.urandom(1 << 20))
        session.delete("scratch")
    for site, since in before.items():
        await_freeing(cluster, site, since, data)


@contextlib.contextmanager
def apart(cluster):
    cluster.dev("partition", "arden")
    try:
        yield
    finally:
        cluster.dev("heal")


def write_in_vain(cluster, container, folder, end, data, flags=os.O_APPEND, then=None):
    """Brisk writes `data` to `d/out`, which Arden has ended. It `then` uses that path again."""
    with (
        mounted(cluster, "arden", container, folder / "arden") as here,
        mounted(cluster, "brisk", container, folder / "brisk", code=1) as there,
    ):
        (there / "d").mkdir()
        file = os.open(there / "d/out", os.O_WRONLY | os.O_CREAT | flags)
        try:
            os.write(file, b"first")
            eventually(lambda: (here / "d/out").exists() and (here / "d/out").read_bytes() == b"first")
            with apart(cluster):
                end(here / "d/out")
                (here / "ended").touch()
                pass_time(there, (here / "ended").stat().st_mtime_ns)
                os.write(file, data)
                os.fsync(file)
            eventually((there / "ended").exists)
        finally:
            assert_stale(os.close, file)
        if then:
            then(there / "d/out")


def rewrite(path):
    path.write_bytes(b"finished")


@pytest.mark.parametrize(
    "end, flags, form, before",
    [
        (os.unlink, os.O_APPEND, "appends", b""),
        (replace, os.O_TRUNC, "writes", bytes(5)),
        (rewrite, os.O_TRUNC, "writes", bytes(5)),
    ],
    ids=["deleted", "replaced", "rewritten"],
)
def test_a_void_write_outlasts_the_window_until_it_is_dismissed(
    cluster, container, tmp_path, end, flags, form, before
):
    data = noise(5 << 20, container)
    write_in_vain(cluster, container, tmp_path, end, data, flags)
    eventually(lambda: [it["size"] for it in listed(cluster, "arden", container)] == [len(before + data)])
    await_a_sweep(cluster, container)
    [entry] = listed(cluster, "brisk", container)
    assert (entry["path"], entry["user"], entry["form"]) == ("d/out", "dev", form)
    assert "while it was open" in entry["why"] and entry["time"].endswith("Z")
    assert f"{entry['id']}  {entry['time']}".encode() in cluster.run("arden", "lost", container).stdout
    assert container.encode() in cluster.run("arden", "status", "--all").stdout
    for site in ("arden", "brisk"):
        assert listed(cluster, site, container) == [entry]
        cluster.run(site, "lost", container, "--get", entry["id"], tmp_path / "copy")
        assert (tmp_path / "copy").read_bytes() == before + data
        assert (tmp_path / "copy").stat().st_mode & 0o777 == 0o600
    cluster.run("arden", "flush", container)
    was = freed(cluster, "brisk")
    assert is_stored(cluster, "brisk", data)
    cluster.run("arden", "lost", container, "--dismiss", entry["id"])
    assert listed(cluster, "arden", container) == []
    assert container.encode() not in cluster.run("arden", "status", "--all").stdout
    if end is rewrite:
        # A late truncation could admit the write again, so its bytes stay with the file.
        cluster.run("arden", "rm", f"{container}/d/out")
    await_freeing(cluster, "brisk", was, data)
    assert listed(cluster, "brisk", container) == []


def rotate(out):
    with open(out, "ab") as log:
        log.write(b"after the reopening")
    out.rename(out.with_suffix(".1"))


@pytest.mark.parametrize("go_on", [rotate, os.mkdir, rewrite])
def test_a_void_write_outlasts_the_next_use_of_its_path(cluster, container, tmp_path, go_on):
    data = noise(1 << 20, container)
    write_in_vain(cluster, container, tmp_path, os.unlink, data, then=go_on)
    await_a_sweep(cluster, container)
    for site in ("arden", "brisk"):
        [entry] = listed(cluster, site, container)
        copy = cluster.run(site, "lost", container, "--get", entry["id"], "-").stdout
        assert (entry["path"], copy == data) == ("d/out", True)
    was = freed(cluster, "brisk")
    assert is_stored(cluster, "brisk", data)
    cluster.run("arden", "lost", container, "--dismiss-all")
    await_freeing(cluster, "brisk", was, data)


def test_a_job_that_writes_to_a_file_that_it_has_unlinked_leaves_nothing(cluster, container, tmp_path):
    with (
        mounted(cluster, "arden", container, tmp_path / "mount") as top,
        open(top / "scratch", "wb", 0) as file,
    ):
        file.write(b"first")
        os.fsync(file.fileno())
        (top / "scratch").unlink()
        file.write(noise(1 << 20))
        os.fsync(file.fileno())
    assert listed(cluster, "arden", container) == []
    assert container.encode() not in cluster.run("arden", "status", "--all").stdout


def test_only_a_reader_lists_and_only_the_owner_or_an_administrator_dismisses(cluster, container, tmp_path):
    write_in_vain(cluster, container, tmp_path, os.unlink, b"private")
    eventually(lambda: listed(cluster, "arden", container))
    [entry] = listed(cluster, "arden", container)

    def as_user(right, granted):
        name = f"{container}{right}{granted}"[-30:].replace("-", "")
        run("credential", cluster.dir, "arden", name, "--output", tmp_path / name, right, granted)
        return lambda *args, code=0: run("--config", tmp_path / name, "lost", *args, code=code)

    reader, stranger, writer = (
        as_user("--read", container),
        as_user("--write", "other"),
        as_user("--write", container),
    )
    assert reader(container, "--get", entry["id"], "-").stdout == b"private"
    assert b"denied" in reader(container, "--dismiss", entry["id"], code=1).stderr
    for args in [("--json",), ("--get", entry["id"], "-")]:
        assert b"denied" in stranger(container, *args, code=1).stderr
    assert b"no lost write" in stranger("other", "--get", entry["id"], tmp_path / "none", code=1).stderr
    assert not (tmp_path / "none").exists()
    assert b"only dev or an administrator" in writer(container, "--dismiss", entry["id"], code=1).stderr
    assert b"left 1 of other users" in writer(container, "--dismiss-all").stderr
    assert listed(cluster, "arden", container) == [entry]
    cluster.run("arden", "lost", container, "--dismiss-all")
    assert listed(cluster, "arden", container) == []


def test_a_write_behind_a_lost_site_is_listed_with_its_user(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden,brisk", "--mbit=2")
    source = cluster.connect("arden")
    source.put("bulk", noise(32 << 20))
    source.put("input", b"1")
    run("credential", cluster.dir, "brisk", "kim", "--write", "test")
    early = plait.connect(cluster.config("brisk.kim"), "test", source.token(), early=True)
    assert early.get("input") == b"1"
    data, path = noise(9 << 20, 2), "out/caf\udcff"
    with early.writer(path) as file:
        file.write(data)
    early.append("log", b"done")
    abandon(early, "half", b"unsaved")
    with pytest.raises(plait.InvalidError, match="ordinary session"):
        early.lost()
    early.abort()
    cluster.destroy(*cluster.nodes("arden"))
    session = cluster.connect("brisk")
    eventually(lambda: len(session.lost()) == 3)
    half, log, output = session.lost()
    assert (half.path, half.user, session.get_lost(half)) == ("half", "kim", b"unsaved")
    assert "; held back" in half.why
    assert [(it.path, it.user, it.form, it.size) for it in (log, output)] == [
        ("log", "kim", "appends", 4),
        (path, "kim", "file", len(data)),
    ]
    assert output.why.startswith("held back") and not session.exists(path)
    assert bytes(listed(cluster, "brisk", "test")[2]["path_bytes"]) == b"out/caf\xff"
    session.download_lost(output, tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == data and session.get_lost(log.id) == b"done"
    session.dismiss_lost(output.id, half.id)
    assert session.lost() == [log]
    with pytest.raises(plait.InvalidError, match="no lost write"):
        session.get_lost(output.id)


def abandon(session, path, data):
    with (
        pytest.warns(RuntimeWarning, match="not saved"),
        pytest.raises(KeyError),
        session.writer(path) as file,
    ):
        file.write(data)
        raise KeyError


def test_an_unsaved_file_reaches_every_site_and_shows_as_no_file(cluster, container, tmp_path):
    session, data = cluster.connect("arden", container), noise(5 << 20)
    session.put("d/f", b"old")
    watch = cluster.connect("brisk", container, session.token()).watch("", PATIENCE)
    assert next(watch).path == "d/f"
    abandon(session, "d/f", data)
    abandon(session, "new/g", b"small")
    session.create_snapshot("s")
    session.put("last", b"")
    session.flush()
    assert next(watch).path == "last"
    watch.close()
    await_a_sweep(cluster, container)
    there = cluster.connect("brisk", container)
    assert [(it.path, there.get_lost(it)) for it in there.lost()] == [("new/g", b"small"), ("d/f", data)]
    assert paths(there.list()) == ["d", "last"] and there.get("d/f") == b"old"
    with there.snapshot("s") as view:
        assert paths(view.list(recursive=True)) == ["d/f"]
    with mounted(cluster, "brisk", container, tmp_path / "mount") as top:
        assert sorted(str(it.relative_to(top)) for it in top.rglob("*")) == ["d", "d/f", "last"]
    assert b"NOT SAVED" in cluster.run("brisk", "status").stdout
    for granted, expected in [(container, ["new/g", "d/f"]), ("other", [])]:
        run(
            "credential",
            cluster.dir,
            "brisk",
            f"r{granted}",
            "--output",
            tmp_path / granted,
            "--read",
            granted,
        )
        with plait.connect(tmp_path / granted, granted) as reader:
            assert [it["path"] for it in reader.status()["unsaved"]] == expected
    there.dismiss_lost(*there.lost())
    assert not [it for it in there.status()["unsaved"] if it["container"] == container]


def test_unsaved_files_count_against_a_quota_once_they_exceed_it(cluster, container):
    def used():
        return cluster.run("arden", "quota", container).stdout

    cluster.admin("quota", container, "--bytes", "1000")
    session = cluster.connect("arden", container)
    for _ in range(3):
        abandon(session, "f", bytes(600))
    session.publish()
    eventually(lambda: b"800" in used())
    with pytest.raises(plait.QuotaError):
        session.put("f", bytes(600))
    session.dismiss_lost(session.lost()[0])
    session.put("f", bytes(600))


def test_a_site_that_unsaved_files_have_filled_recovers_by_dismissing_them(new_cluster):
    cluster = new_cluster("--sites=arden", "--nodes=2", "--space-limit=32MiB", "--retention=1s")
    session = cluster.connect("arden")
    abandon(session, "f", noise(16 << 20))
    with pytest.raises(plait.NoSpaceError):
        for number in range(1000):
            session.put(f"{number}", noise(200_000, number))
    eventually(lambda: not any(node["has_room"] for node in cluster.status("arden")["nodes"]), "no room")
    cluster.run("arden", "lost", "test", "--dismiss-all")
    eventually(
        lambda: all(it["has_room"] and it["free_bytes"] > 16 << 20 for it in cluster.status("arden")["nodes"])
    )
    session.put("f", noise(4 << 20))
