"""Every call of the Python module, with no faults."""

import array
import os
import pathlib
import pickle
import random
import time
from concurrent.futures import ThreadPoolExecutor

import plait
import pytest
from harness import PATIENCE, noise, paths, take


@pytest.mark.parametrize("size", [0, 1, 4096, 256 << 10, (256 << 10) + 1, (9 << 20) + 7])
def test_a_file_reads_the_same_at_every_site(arden, brisk, size):
    data = noise(size)
    arden.put("dir/file", data, {"sample": "NA12878"})
    brisk.wait_for(arden.token())
    for session in arden, brisk:
        assert session.get("dir/file") == data
        assert session.get("dir/file", size // 3, size // 2) == data[size // 3 :][: size // 2]
        assert session.get("dir/file", size + 5) == b""
        assert b"".join(session.chunks("dir/file", 1)) == data[1:]
    stat = brisk.stat("dir/file")
    assert (stat.path, stat.size, stat.meta, stat.is_dir) == ("dir/file", size, {"sample": "NA12878"}, False)
    assert stat == arden.stat("dir/file") == pickle.loads(pickle.dumps(stat))
    assert stat.mtime == pytest.approx(time.time(), abs=600)


def test_random_edits_match_a_model(arden, corvel):
    rng, model = random.Random(1), {}
    for step in range(400):
        path, data, at = f"f{rng.randrange(6)}", rng.randbytes(rng.randrange(1, 300)), rng.randrange(600)
        old = model.get(path, b"")
        match rng.choice(["put", "append", "write_at", "write_at", "truncate", "delete", "rename", "copy"]):
            case "put":
                arden.put(path, data)
                model[path] = data
            case "append":
                arden.append(path, data)
                model[path] = old + data
            case "write_at":
                arden.write_at(path, at, data)
                model[path] = old[:at].ljust(at, b"\0") + data + old[at + len(data) :]
            case "truncate":
                arden.truncate(path, at)
                model[path] = old[:at].ljust(at, b"\0")
            case "delete":
                arden.delete(path)
                model.pop(path, None)
            case verb if path in model:
                getattr(arden, verb)(path, target := f"f{rng.randrange(6)}")
                model[target] = model.pop(path) if verb == "rename" else old
        assert arden.get_many([path]) == [model.get(path)], step
    corvel.wait_for(arden.token())
    assert {stat.path: corvel.get(stat.path) for stat in corvel.list()} == model


def test_listings_are_sorted_with_full_paths(arden):
    arden.put_many((path, b"x") for path in ["a/b/c", "a/b.txt", "a/a", "ab", "z"])
    arden.mkdir("a/empty")
    assert [(it.path, it.is_dir) for it in arden.list()] == [("a", True), ("ab", False), ("z", False)]
    assert paths(arden.list("a")) == paths(arden.list("a/")) == ["a/a", "a/b", "a/b.txt", "a/empty"]
    assert paths(arden.list("a", recursive=True)) == ["a/a", "a/b.txt", "a/b/c", "a/empty"]
    assert paths(arden.list("missing")) == []
    assert arden.stat("a/b").is_dir
    arden.delete("a", recursive=True)
    assert not arden.exists("a")
    assert paths(arden.list(recursive=True)) == ["ab", "z"]


def test_a_long_listing_comes_from_one_cut(arden):
    names = [f"d/{number:05}" for number in range(10_000)]
    arden.put_many((name, name.encode()) for name in names)
    listing = arden.list("d")
    arden.delete_many(names[5000:])
    arden.put("d/late", b"")
    assert paths(listing) == names
    assert arden.get_many(names) == [name.encode() for name in names[:5000]] + [None] * 5000


def test_get_many_of_more_than_one_reply(arden):
    files = {
        f"f{number}": noise(size, number) for number, size in enumerate([3 << 20, 0, 6 << 20, 9, 2 << 20])
    }
    arden.put_many(files)
    assert arden.get_many([*files, "missing"]) == [*files.values(), None]


def test_put_many_keeps_order_and_sends_as_it_iterates(arden, brisk):
    def files():
        yield from (("same", str(number).encode()) for number in range(2000))
        yield "marker", b""
        assert next(brisk.watch("marker", PATIENCE)).path == "marker"
        yield "last", b""

    arden.put_many(files())
    assert brisk.get("same") == b"1999"
    assert arden.exists("last")


def test_a_file_and_a_directory_may_share_a_path(arden):
    arden.put_many([("a", b"file"), ("a/b", b"child")])
    assert arden.get_many(["a", "a/b"]) == [b"file", b"child"]
    assert [(it.path, it.is_dir) for it in arden.list()] == [("a", False), ("a", True)]


def test_renaming_a_directory(arden):
    arden.put_many([("old/a", b"1"), ("old/sub/b", b"2"), ("taken/c", b"3")])
    with pytest.raises(plait.NotEmptyError):
        arden.rename("old", "taken")
    with pytest.raises(FileNotFoundError):
        arden.rename("missing", "new")
    with pytest.raises(ValueError, match="inside itself"):
        arden.rename("old", "old/sub/deeper")
    arden.rename("old", "new")
    assert paths(arden.list(recursive=True)) == ["new/a", "new/sub/b", "taken/c"]
    assert arden.get("new/sub/b") == b"2"


def test_paths_and_data_of_every_type(arden):
    arden.put(b"odd/\xff\n\x1b", bytearray(b"1"))
    arden.put(pathlib.PurePosixPath("odd/é"), memoryview(b"0123")[::2])
    arden.put("odd/" + "x" * 4092, array.array("B", [1, 2]))
    assert paths(arden.list("odd")) == ["odd/" + "x" * 4092, "odd/é", os.fsdecode(b"odd/\xff\n\x1b")]
    assert arden.get_many(paths(arden.list("odd"))) == [b"\1\2", b"02", b"1"]


def test_attributes(arden):
    arden.put("f", b"x", {"a": "1", "b": "2"}, mode=0o600, mtime_ns=1_500_000_001)
    assert (arden.stat("f").mode, arden.stat("f").mtime_ns) == (0o600, 1_500_000_001)
    arden.set_attrs("f", {"a": None, "c": "3"}, mode=0o755)
    assert (arden.stat("f").mode, arden.stat("f").meta) == (0o755, {"b": "2", "c": "3"})
    arden.set_attrs("missing", mode=0o600)
    assert not arden.exists("missing")


def test_reads_follow_links_inside_the_container(arden):
    arden.put("data/real", b"content")
    for target, link in [("../data/real", "l/file"), ("../data", "l/dir"), ("dir/real", "l/chain")]:
        arden.symlink(target, link)
    for target, link in [("loop", "l/loop"), ("/data/real", "l/absolute"), ("../../data/real", "l/out")]:
        arden.symlink(target, link)
        assert arden.get_many([link]) == [None]
    assert arden.get("l/file", 1, 3) == b"ont"
    assert arden.get_many(["l/chain", "l/dir"]) == [b"content", None]
    assert (arden.stat("l/file").kind, arden.readlink("l/file")) == ("symlink", "../data/real")
    assert arden.stat("l/dir/real", follow_symlinks=True).path == "data/real"


def test_a_writer_commits_everything_or_nothing(arden):
    arden.put("f", b"old")
    with pytest.raises(ZeroDivisionError), arden.writer("f") as writer:
        writer.write(noise(1 << 20))
        raise ZeroDivisionError
    with pytest.warns(RuntimeWarning, match="dropped without close"):
        arden.writer("f").write(b"dropped")
    with arden.writer("f", {"k": "v"}) as writer:
        for seed in range(30):
            writer.write(noise(50_000, seed))
        assert arden.get("f") == b"old"
    assert arden.get("f") == b"".join(noise(50_000, seed) for seed in range(30))
    assert arden.stat("f").meta == {"k": "v"}


def test_a_view_is_fixed_and_opens_at_another_site(arden, corvel):
    arden.put_many([("f", b"one"), ("gone", b"x")])
    with arden.view() as view:
        arden.put("f", b"two")
        arden.delete("gone")
        corvel.wait_for(arden.token())
        for it in view, corvel.view(view.cut):
            assert it.get_many(["f", "gone"]) == [b"one", b"x"]
            assert paths(it.list()) == ["f", "gone"]
            assert it.stat("f") == view.stat("f")
    assert corvel.get("f") == b"two"
    with pytest.raises(plait.ClosedError):
        view.get("f")


def test_a_token_names_what_was_read_too(cluster, container, arden, brisk):
    arden.put("f", b"x")
    next(brisk.watch("f", PATIENCE))
    assert cluster.connect("corvel", container, after=brisk.token()).get("f") == b"x"


def test_close_publishes(cluster, container, monkeypatch):
    monkeypatch.setenv("PLAIT_CONFIG", str(cluster.config("brisk")))
    for number in range(30):
        with plait.connect(None, container) as session:
            assert session.get_many(["f"]) == [str(number - 1).encode() if number else None]
            session.put("f", str(number).encode())
    session.close()
    with pytest.raises(plait.ClosedError):
        session.put("f", b"")


def test_watch_gives_what_exists_then_changes(arden, brisk):
    arden.put_many([("w/old", b"1"), ("w2/other", b"")])
    brisk.wait_for(arden.token())
    cut, watch = brisk.view().cut, brisk.watch("w", PATIENCE)
    assert (event := next(watch)).stat.size == 1
    assert (event.path, event.kind) == ("w/old", "write")
    arden.append("w/deep/new", b"x")
    assert ((event := next(watch)).path, event.kind) == ("w/deep/new", "write")
    arden.delete("w/old")
    assert next(watch) == plait.Event("w/old", "delete", None)
    assert paths(brisk.watch("w", 0.2)) == ["w/deep/new"]
    assert paths(brisk.watch("", 0.2, since=cut)) == ["w/deep/new", "w/old"]
    assert list(brisk.watch("nothing", 0.1)) == []


def test_follow_waits_for_the_file_and_starts_over(arden, brisk):
    follower = brisk.follow("log", PATIENCE)
    for line in b"one\n", b"two\n":
        arden.append("log", line)
        assert next(follower) == line
    arden.put("log", big := noise(5 << 20))
    assert (take(follower, len(big)), follower.restarts) == (big, 1)
    assert b"".join(brisk.follow("log", 0.2)) == big


def test_status_names_the_site(arden):
    assert [node["name"] for node in arden.status()["nodes"]] == ["arden-0", "arden-1", "arden-2"]


def test_large_renames_go_on_beside_the_same_sessions_other_writes(arden):
    names = [f"{number:0200}" for number in range(2000)]
    arden.put_many((f"{folder}0/{name}", b"x") for folder in "ab" for name in names)

    def rename(folder):
        for turn in range(4):
            arden.rename(f"{folder}{turn}", f"{folder}{turn + 1}")

    with ThreadPoolExecutor() as pool:
        renames = [pool.submit(rename, folder) for folder in "ab"]
        while not all(it.done() for it in renames):
            arden.put_many((f"other/{number}", b"x") for number in range(50))
        [it.result() for it in renames]
    for folder in "ab":
        assert paths(arden.list(f"{folder}4")) == [f"{folder}4/{name}" for name in names]


def test_a_watch_since_a_cut_counts_the_unpublished_writes_of_its_view(arden):
    for number in range(5):
        top = f"d{number}"
        arden.put(f"{top}/old", b"")
        arden.publish()
        arden.put_many((f"{top}/{name}", b"") for name in ["gone", "kept", "parent"])
        arden.delete(f"{top}/old")
        with arden.view() as view:
            arden.delete_many([f"{top}/gone", f"{top}/parent"])
            arden.put(f"{top}/parent/child", b"")
            arden.publish()
            events = {(it.kind, it.path) for it in arden.watch(top, timeout=0.2, since=view.cut)}
        assert events - {("write", f"{top}/kept")} == {
            ("delete", f"{top}/gone"),
            ("delete", f"{top}/parent"),
            ("write", f"{top}/parent/child"),
        }
