"""fsspec's caches lose no write, show the process its own, and keep a transaction whole."""

import gzip

import fsspec
import plait
import pytest
from fsspec.core import OpenFile, OpenFiles

WHOLE = ["simplecache", "filecache"]
any_cache = pytest.mark.parametrize("kind", [*WHOLE, "blockcache"])


@pytest.fixture
def fs(cluster, monkeypatch):
    monkeypatch.setenv("PLAIT_CONFIG", str(cluster.config("arden")))
    return fsspec.filesystem("plait", skip_instance_cache=True)


@pytest.fixture
def cache(fs, kind, tmp_path):
    return fsspec.filesystem(kind, fs=fs, cache_storage=str(tmp_path / "cache")) if kind else fs


def read(fs, name):
    try:
        with fs.open(name) as file:
            return file.read()
    except FileNotFoundError:
        return None


def write(fs, name, data, mode="wb"):
    with fs.open(name, mode) as file:
        file.write(data)


@any_cache
def test_a_cache_shows_each_kind_of_change_that_went_through_it(fs, cache, container, tmp_path):
    (local := tmp_path / "f").write_bytes(b"new")
    changes = {
        "w": (lambda top: write(cache, f"{top}/d/f", b"new"), b"new"),
        "r+": (lambda top: write(cache, f"{top}/d/f", b"n", "r+b"), b"nld"),
        "a": (lambda top: write(cache, f"{top}/d/f", b"er", "ab"), b"older"),
        "pipe": (lambda top: cache.pipe({f"{top}/d/f": b"new"}), b"new"),
        "put": (lambda top: cache.put(str(local), rpath=f"{top}/d/"), b"new"),
        "copy": (lambda top: cache.copy(f"{top}/other", f"{top}/d/f"), b"new"),
        "mv": (lambda top: cache.mv(f"{top}/other", f"{top}/d/f"), b"new"),
        "touch": (lambda top: cache.touch(f"{top}/d/f"), b""),
        "away": (lambda top: cache.mv(f"{top}/d", f"{top}/e"), None),
        "tree": (lambda top: cache.rm(top, recursive=True), None),
        "pattern": (lambda top: cache.rm(f"{top}/*/f"), None),
    }
    for name, (change, wanted) in changes.items():
        top = f"{container}/{name}"
        fs.pipe({f"{top}/d/f": b"old", f"{top}/other": b"new"})
        assert read(cache, f"{top}/d/f") == b"old"
        change(top)
        assert [read(it, f"{top}/d/f") for it in (fs, cache, cache)] == [wanted] * 3, name


@pytest.mark.parametrize("kind", WHOLE)
def test_a_changed_file_is_cached_again(fs, cache, container):
    cache.pipe(name := f"{container}/f", b"own")
    assert cache.cat(name) == b"own"
    fs.pipe(name, b"past the cache")
    assert cache.cat(name) == read(cache, name) == b"own"


@pytest.mark.parametrize("kind", WHOLE)
def test_open_files_of_one_name_do_not_share_bytes(fs, cache, container):
    fs.pipe(name := f"{container}/f", b"old")
    with cache.open(name) as reader, cache.open(name, "wb") as first:
        first.write(b"first")
        first.flush()
        write(cache, name, b"the second one")
        write(cache, name, b"!", "ab")
        assert read(cache, name) == b"the second one!"
        assert reader.read() == b"old"
    assert read(fs, name) == read(cache, name) == b"first"


@pytest.mark.parametrize("kind", WHOLE)
def test_open_files_appends_with_its_compression_and_encoding(fs, kind, container):
    fs.pipe(name := f"{container}/f.gz", gzip.compress(b"caf"))
    with fsspec.open_files([f"{kind}::plait://{name}"], "at", "gzip", "latin-1") as files:
        files[0].write("é")
    assert gzip.decompress(fs.cat(name)) == b"caf\xe9"


@pytest.mark.filterwarnings("ignore:the write to")
@pytest.mark.parametrize("kind", [None, *WHOLE, "blockcache"])
def test_a_transaction_whose_files_meet_saves_all_or_nothing(fs, cache, container):
    def commit(top, steps):
        with cache.transaction:
            write(cache, f"{top}/before", b"new")
            for data, (name, mode) in zip((b"1", b"2"), steps, strict=True):
                write(cache, f"{top}/{name}", data, mode)

    cases = [
        ([("f", "wb"), ("f", "wb")], True),
        ([("f", "r+b"), ("f", "wb")], True),
        ([("f", "wb"), ("f", "r+b")], False),
        ([("f", "wb"), ("link", "r+b")], False),
        ([("g", "wb"), ("g", "xb")], False),
        ([("g", "xb"), ("g", "xb")], False),
        ([("g", "wb"), ("g/below", "wb")], False),
    ]
    for number, (steps, is_saved) in enumerate(cases):
        top = f"{container}/{number}"
        fs.pipe(f"{top}/f", b"0")
        fs.session(container).symlink("f", f"{number}/link")
        if is_saved:
            commit(top, steps)
        else:
            with pytest.raises(plait.Error):
                commit(top, steps)
        wanted = [b"new", b"2", None] if is_saved else [None, b"0", None]
        for reader in fs, cache:
            assert [read(reader, f"{top}/{name}") for name in ("before", "f", "g")] == wanted, steps


@pytest.mark.filterwarnings("ignore:the write to")
@pytest.mark.parametrize("kinds", ["dir", "dir simplecache", "filecache dir", "dir blockcache"])
def test_the_transaction_of_any_layer_holds_files_back(fs, kinds, container):
    stack = [fs]
    for kind in kinds.split():
        options = {"path": container} if kind == "dir" else {}
        stack.append(fsspec.filesystem(kind, fs=stack[-1], skip_instance_cache=True, **options))
    top, modes = stack[-1], ["wb", "r+b", "xb"]
    for number, layer in enumerate(stack):
        top.pipe({f"{number}/{mode}": b"old" for mode in modes[:2]})
        for commit, wanted in (False, [b"old", b"old", None]), (True, [b"new"] * 3):
            transaction = layer.start_transaction()
            for mode in modes:
                write(top, f"{number}/{mode}", b"new", mode)
            transaction.complete(commit)
            assert [read(fs, f"{container}/{number}/{mode}") for mode in modes] == wanted
            assert [read(top, f"{number}/{mode}") for mode in modes] == wanted


@any_cache
def test_a_transaction_saves_its_last_write_whatever_it_reads(fs, cache, container):
    names = [f"{container}/{name}" for name in ("piped", "again", "listed")]
    fs.pipe(dict.fromkeys(names, b"old"))
    with cache.transaction:
        cache.pipe(dict.fromkeys(names, b"first"))
        cache.write_bytes(names[1], b"second")
        listed = OpenFile(cache, names[2], "wb")
        with OpenFiles([listed], mode="wb", fs=cache if hasattr(type(cache), "open_many") else fs) as files:
            files[0].write(b"third")
        for name in names:
            read(cache, name)
            assert read(fs, name) == b"old"
    for reader in fs, cache:
        assert [read(reader, name) for name in names] == [b"first", b"second", b"third"]


@pytest.mark.filterwarnings("ignore:the write to")
def test_a_wrappers_rollback_spares_other_users_of_the_file_system(fs, container):
    wrapper = fsspec.filesystem("dir", path=container, fs=fs)
    transaction = wrapper.start_transaction()
    wrapper.pipe("held", b"new")
    fs.pipe(f"{container}/other", b"new")
    transaction.complete(commit=False)
    assert fs.find(container) == [f"{container}/other"]
