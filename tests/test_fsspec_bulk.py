"""Trees, lists, ranges and concurrent chunks, which fsspec sends through bulk calls."""

import asyncio
import os

import fsspec
import plait
import pytest
from fsspec.callbacks import Callback
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from plait.filesystem._sessions import SharedSession


@pytest.fixture
def fs(cluster):
    return fsspec.filesystem("plait", config=str(cluster.config("arden")), skip_instance_cache=True)


@pytest.fixture
def publications(monkeypatch):
    calls, publish = [], SharedSession.publish
    monkeypatch.setattr(SharedSession, "publish", lambda self: (calls.append(self.container), publish(self)))
    return calls


def write(top, files):
    for name, data in files.items():
        (top / name).parent.mkdir(parents=True, exist_ok=True)
        (top / name).write_bytes(data)
    return [str(top / name) for name in files]


def state(top):
    describe = lambda it: it.is_file() and (it.read_bytes(), it.stat().st_mode)  # noqa: E731
    return {it.relative_to(top): describe(it) for it in top.rglob("*")}


class Tally(Callback):
    def __init__(self):
        super().__init__()
        self.children = []

    def branched(self, *_, **__):
        self.children.append(Callback())
        return self.children[-1]


def test_a_tree_comes_back_whole_and_each_call_publishes_once(fs, container, tmp_path, publications):
    sizes = {
        f"{n % 7}/{n}": {100: 256 << 10, 200: (256 << 10) + 1, 300: 9 << 20}.get(n, n) for n in range(600)
    }
    source, copy, up, down = tmp_path / "source", tmp_path / "copy", Tally(), Tally()
    write(source, {name: os.urandom(size) for name, size in sizes.items()})
    (source / "empty").mkdir()
    (source / "1/1").chmod(0o600)
    fs.put(str(source), f"{container}/a", recursive=True, callback=up)
    fs.copy(f"{container}/a", f"{container}/b", recursive=True)
    assert publications == [container] * 2
    fs.get(f"{container}/b", str(copy), recursive=True, callback=down)
    is_same = state(copy) == state(source)
    assert is_same
    for tally in up, down:
        assert tally.value == tally.size == 609
        assert sum(child.value for child in tally.children) == sum(sizes.values())


@pytest.mark.parametrize("obstacle", ["a missing source", "a directory", "an earlier file"])
def test_a_list_is_put_and_published_up_to_its_first_error(fs, cluster, container, tmp_path, obstacle):
    sources, targets = write(tmp_path, {"a": b"1", "b": b"2", "done": b""}), ["a", "b", "done"]
    fs.pipe_file(f"{container}/d/f", b"")
    if obstacle == "a missing source":
        os.remove(sources[1])
    else:
        targets[1] = "d" if obstacle == "a directory" else "a/b"
    with pytest.raises((FileNotFoundError, IsADirectoryError, NotADirectoryError)):
        fs.put(sources, [f"{container}/{name}" for name in targets])
    with plait.connect(cluster.config("arden"), container) as other:
        assert [stat.path for stat in other.list(recursive=True)] == ["a", "d/f"]


def test_a_list_is_written_in_its_order(fs, container, tmp_path, publications):
    sources = write(tmp_path, {"first": b"1", "second": b"2"})
    fs.put(sources, [f"{container}/f"] * 2)
    fs.copy([f"{container}/f", f"{container}/g"], [f"{container}/g", f"{container}/h"])
    assert fs.cat_file(f"{container}/h") == b"2"
    publications.clear()
    fs.put(sources, [f"{container}x/data", f"{container}/done"])
    assert publications == [f"{container}x", container]


def test_a_put_of_many_follows_links_and_widens_no_mode(fs, container, tmp_path):
    session = fs.session(container)
    session.put("secret", b"", mode=0o600)
    session.symlink("../secret", "d/a")
    write(tmp_path, {"a": b"1", "b": b"2"})
    fs.put(f"{tmp_path}/", f"{container}/d", recursive=True)
    assert (session.get("secret"), session.stat("secret").mode) == (b"1", 0o600)
    assert session.stat("d/a").is_symlink


def test_ranges_come_in_their_order(fs, container):
    data, name = os.urandom(1 << 20), f"{container}/f"
    fs.pipe({name: data, f"{container}x/f": data[::-1]})
    bounds = [(n * 7919, n * 7919 + n % 5) for n in range(200, 0, -1)] + [(-3, None), (5, 9), (5, 9), (9, 5)]
    names = [f"{container}x/f", f"{container}/missing", *[name] * len(bounds)]
    other, missing, *got = fs.cat_ranges(names, *map(list, zip((0, 1), (0, 1), *bounds, strict=True)))
    assert got == [data[start:end] for start, end in bounds]
    assert other == data[-1:] and isinstance(missing, FileNotFoundError)


def test_concurrent_chunks_share_calls_and_keep_their_own_errors(fs, container, publications):
    chunks = {f"{container}/d/{n}": os.urandom(n) for n in range(50)}

    async def work():
        store = AsyncFileSystemWrapper(fs, asynchronous=True)
        await asyncio.gather(*map(store._pipe_file, chunks, chunks.values()))
        assert publications == [container]
        names = [f"{container}/d", f"{container}/new"]
        refused, saved = await asyncio.gather(
            *map(store._pipe_file, names, [b"1", b"2"]), return_exceptions=True
        )
        assert isinstance(refused, IsADirectoryError) and saved is None
        reads = [asyncio.ensure_future(store._cat_file(it)) for it in [*names, f"{container}/none", *chunks]]
        await asyncio.sleep(0)
        reads[0].cancel()
        _, new, missing, *got = await asyncio.gather(*reads, return_exceptions=True)
        assert new == b"2" and isinstance(missing, FileNotFoundError) and got == list(chunks.values())

    asyncio.run(work())


def test_a_list_is_moved_in_its_order_with_one_publication(fs, container, arden, publications):
    names = [f"{number * 37 % 100}" for number in range(100)]
    fs.pipe({f"{container}/in/{name}": name.encode() for name in names} | {f"{container}/in/d/f": b"f"})
    names.insert(50, "d")
    targets = [f"in/{name}.done" if number % 3 else f"out/{name}" for number, name in enumerate(names)]
    publications.clear()
    fs.mv([f"{container}/in/{name}" for name in names], [f"{container}/{it}" for it in targets])
    assert publications == [container]
    arden.wait_for(fs.session(container).token())
    files = [f"{it}/f" if name == "d" else it for name, it in zip(names, targets, strict=True)]
    assert [it.path for it in arden.history() if it.path in files] == files
    assert arden.get_many(files) == [name.replace("d", "f").encode() for name in names]
    assert {it.path for it in arden.list(recursive=True)} == set(files)


def test_a_file_that_is_opened_for_writing_follows_a_link_that_was_just_published(fs, container, arden):
    for number in range(20):
        arden.symlink(f"target{number}", f"link{number}")
        arden.publish()
        with fs.open(f"{container}/link{number}", "wb") as file:
            file.write(b"new")
        assert fs.cat_file(f"{container}/target{number}") == b"new"


def test_a_copy_is_dated_now_and_a_move_is_not(fs, container):
    other = f"{container}-other"
    for name in "ab":
        fs.session(container).put(f"d/{name}", b"ACGT", mode=0o600, mtime_ns=5, meta={"k": "v"})
    for top in container, other:
        fs.copy(f"{container}/d/a", f"{top}/one")
        fs.copy(f"{container}/d", f"{top}/tree", recursive=True)
        for copy in fs.session(top).stat_many(["one", "tree/a", "tree/b"]):
            assert (copy.size, copy.mode, copy.meta) == (4, 0o600, {"k": "v"}) and copy.mtime_ns > 5
    fs.mv(f"{container}/d/a", f"{other}/moved")
    assert fs.session(other).stat("moved").mtime_ns == 5
