"""fsspec's caches lose no write, show the process its own, and keep a transaction whole."""

import contextlib
import gzip
import itertools
import multiprocessing
import os
import pickle
from pathlib import Path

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
def test_a_changed_file_is_cached_again(fs, cache, container, monkeypatch):
    cache.pipe(name := f"{container}/f", b"own")
    assert cache.cat(name) == b"own"
    for download in "get", "get_file", "_open":
        monkeypatch.setattr(fs, download, lambda *_, **__: pytest.fail("it was downloaded again"))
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


@pytest.mark.parametrize("kind", WHOLE)
def test_a_put_of_the_caches_own_copy_spares_it(fs, cache, container):
    fs.pipe(name := f"{container}/f", b"old")
    with cache.open(name) as file:
        (copy := Path(file.name)).write_bytes(b"edited")
    with pytest.raises(FileExistsError):
        cache.put_file(copy, name, mode="create")
    read(cache, name)
    assert copy.read_bytes() == b"edited"
    cache.put(lpath=[str(copy)], rpath=[name])
    assert copy.read_bytes() == read(fs, name) == read(cache, name) == b"edited"


@pytest.mark.parametrize("kind", WHOLE)
def test_a_pickled_writer_keeps_its_bytes_whatever_the_cache_does(fs, cache, container):
    fs.pipe(name := f"{container}/f", b"old")
    with cache.open(name, "wb") as file:
        file.write(b"ne")
        pickled = pickle.dumps(file)
        cache.touch(f"{name}[1]")
        assert read(cache, name) == b"old"
        with pickle.loads(pickled) as copy:
            copy.write(b"w")
        assert read(fs, name) == read(cache, name) == b"new"
    assert read(fs, name) == b"new"


def in_a_child(work, *args):
    child = multiprocessing.get_context("fork").Process(target=work, args=args)
    child.start()
    child.join()
    if child.exitcode:
        raise ChildProcessError(child.exitcode)


@pytest.mark.parametrize("kind", WHOLE)
def test_processes_that_write_one_name_in_one_folder_save_their_own_bytes(fs, cache, container):
    with cache.open(name := f"{container}/f", "wb") as file:
        file.write(b"parent")
        file.flush()
        in_a_child(write, cache, name, b"the child")
        assert read(fs, name) == read(cache, name) == b"the child"
    assert read(fs, name) == read(cache, name) == b"parent"


@pytest.mark.parametrize("kind", WHOLE)
def test_open_files_spares_another_writer_of_its_name(fs, cache, container, tmp_path):
    name = f"{container}/f"
    with OpenFiles([OpenFile(cache, name, "wb")], mode="wb", fs=cache) as (first,):
        first.write(b"first")
        first.close()
        later = cache.open(name, "wb")
        later.write(b"later")
    later.close()
    assert not list((tmp_path / "cache").glob("plait-*"))
    assert read(fs, name) == read(cache, name) == b"later"


@pytest.mark.filterwarnings("ignore:the write to")
@pytest.mark.parametrize("kind", ["simplecache"])
def test_simplecache_shows_a_held_file_until_the_rollback(fs, cache, container):
    fs.pipe(name := f"{container}/f", b"old")
    transaction = cache.start_transaction()
    cache.pipe(name, b"new")
    assert cache.cat(name) == read(cache, name) == b"new"
    transaction.complete(commit=False)
    assert read(cache, name) == b"old"


@pytest.mark.parametrize("kind", ["blockcache"])
def test_blockcache_gives_no_compressed_bytes_for_plain_ones(fs, kind, container):
    cache = fsspec.filesystem(kind, fs=fs, compression="infer")
    cache.pipe({f"{container}/f.gz": gzip.compress(b"new"), f"{container}/f": b"new"})
    assert read(cache, f"{container}/f") == b"new"
    with pytest.raises(plait.InvalidError, match="cannot decompress"):
        read(cache, f"{container}/f.gz")


@pytest.mark.parametrize("kind", WHOLE)
def test_cat_takes_a_generator(fs, cache, container):
    fs.pipe(files := {f"{container}/a": b"1", f"{container}/b": b"2"})
    assert cache.cat(name for name in files) == cache.cat(path=iter(files)) == files


@any_cache
@pytest.mark.parametrize("way", ["past", "link"])
def test_a_cache_shows_a_change_past_it_or_through_a_link(fs, cache, container, way):
    fs.pipe(name := f"{container}/f", b"old")
    fs.session(container).symlink("f", "link")
    read(cache, name)
    fs.pipe(name, b"new") if way == "past" else cache.pipe(f"{container}/link", b"new")
    assert read(cache, name) == b"new"


@pytest.mark.parametrize("kind", WHOLE)
def test_a_download_hides_no_write_of_a_process_that_shares_the_folder(fs, cache, container, monkeypatch):
    fs.pipe(name := f"{container}/f", b"old")
    replace = os.replace

    def write_first(*paths):
        monkeypatch.setattr(os, "replace", replace)
        in_a_child(write, cache, name, b"new")
        replace(*paths)

    monkeypatch.setattr(os, "replace", write_first)
    read(cache, name)
    assert read(cache, name) == b"new"


@pytest.mark.parametrize("kind", WHOLE)
def test_open_files_writes_inside_a_dir_file_system_over_a_cache(fs, cache, container):
    wrapper = fsspec.filesystem("dir", path=f"{container}/top", fs=cache)
    with OpenFiles([OpenFile(wrapper, f"{container}/f", "wb")], mode="wb", fs=wrapper) as (file,):
        file.write(b"new")
    assert fs.find(container) == [f"{container}/top/{container}/f"]
    with OpenFiles([OpenFile(wrapper, f"{container}/f")], fs=wrapper) as (file,):
        assert file.read() == b"new"


@pytest.mark.parametrize("kind", WHOLE)
def test_open_files_writes_with_its_compression_and_encoding(fs, kind, container):
    name = f"{container}/f.gz"
    with fsspec.open_files([f"{kind}::plait://{name}"], "wt", "gzip", "latin-1") as files:
        files[0].write("é")
    assert gzip.decompress(fs.cat(name)) == b"\xe9"


@any_cache
def test_every_read_of_a_cache_gives_the_present_bytes(fs, cache, container):
    def listed(name):
        with OpenFiles([OpenFile(cache, name)], fs=cache) as (file,):
            return file.read()

    name = f"{container}/f"
    ways = [cache.cat, cache.cat_file, cache.head, lambda it: cache.cat_ranges([it], [-1], [None])[0]]
    for number, way in enumerate((ways + [listed] * hasattr(type(cache), "open_many")) * 2):
        fs.pipe(name, data := bytes([number]))
        assert way(name) == data


@pytest.mark.parametrize("kind", WHOLE)
def test_a_read_only_folder_serves_a_copy_only_while_it_is_current(fs, cache, kind, container, tmp_path):
    both = fsspec.filesystem(kind, fs=fs, cache_storage=[*cache.storage, str(tmp_path / "own")])
    fs.pipe(name := f"{container}/f", b"old")
    with cache.open(name) as first, both.open(name) as second:
        assert first.name == second.name
    both.pipe(name, b"new")
    assert read(both, name) == b"new"


@pytest.mark.parametrize("kind", WHOLE)
def test_files_whose_copies_have_one_name_keep_their_own_bytes(fs, kind, container, tmp_path):
    cache = fsspec.filesystem(kind, fs=fs, cache_storage=str(tmp_path), same_names=True, compression="infer")
    for folder in "aba":
        fs.pipe(name := f"{container}/{folder}/f.gz", gzip.compress(folder.encode()))
        assert read(cache, name) == (tmp_path / "f.gz").read_bytes() == folder.encode()


@pytest.mark.filterwarnings("ignore:the write to")
@pytest.mark.parametrize("kind", [None, *WHOLE, "blockcache"])
@pytest.mark.parametrize("folders", ["ab", "aa"])
def test_two_dir_file_systems_have_transactions_at_once(fs, cache, container, folders):
    first, second = (fsspec.filesystem("dir", path=f"{container}/{it}", fs=cache) for it in folders)
    with first.transaction:
        write(first, "1", b"first")
        with second.transaction:
            write(second, "2", b"second")
            first.pipe("3", b"first")
        with contextlib.suppress(KeyError), second.transaction:
            second.pipe("4", b"second")
            raise KeyError
        assert fs.find(container) == [f"{container}/{folders[1]}/2"]
    assert sorted(name[-1] for name in fs.find(container)) == ["1", "2", "3"]


def stack_up(fs, kinds, container):
    """The highest layer, and the container's prefix there."""
    for kind in kinds.split():
        fs = fsspec.filesystem(
            kind, fs=fs, skip_instance_cache=True, **{"path": container} if kind == "dir" else {}
        )
    return fs, "" if "dir" in kinds else f"{container}/"


def change_at_each_step(fs, monkeypatch, change):
    """Calls `change` with a new number whenever the file system takes a name apart."""
    split, numbers = type(fs)._split, itertools.count(1)

    def change_and_split(self, name):
        change(next(numbers))
        return split(self, name)

    monkeypatch.setattr(type(fs), "_split", change_and_split)


@pytest.mark.parametrize("kinds", [*WHOLE, "blockcache", "dir", "dir simplecache", "filecache dir"])
def test_one_call_reads_one_cut_through_any_layers(fs, container, kinds, monkeypatch):
    top, prefix = stack_up(fs, kinds, container)
    a, b = names = [f"{prefix}d/a", f"{prefix}d/b"]
    session = fs.session(container)
    change_at_each_step(fs, monkeypatch, lambda it: session.put_many({"d/a": b"%d" % it, "d/b": b"%d" % it}))
    for _ in "downloaded", "downloaded again":
        assert len(set(top.cat_ranges([a, b, a], [0] * 3, [None] * 3, on_error="raise"))) == 1
        for found in top.cat(names), top.cat(f"{prefix}d/*"), top.cat(f"{prefix}d", recursive=True):
            assert found == dict.fromkeys(names, found[a])


@pytest.mark.parametrize("kinds", [*WHOLE, "blockcache", "dir", "dir simplecache", "filecache dir"])
def test_a_download_through_any_layers_is_of_one_cut_and_leaves_nothing_out(
    fs, container, kinds, tmp_path, monkeypatch
):
    top, prefix = stack_up(fs, kinds, container)
    session = fs.session(container)
    session.put_many({"odd/a": b"file", "odd/a/b": b"below"})
    with pytest.raises(ValueError, match="both a file and a directory"):
        top.get(f"{prefix}odd", str(tmp_path / "odd"), recursive=True)
    change_at_each_step(fs, monkeypatch, lambda it: session.put_many({"d/a": b"%d" % it, "d/b": b"%d" % it}))
    top.get(f"{prefix}d", str(tmp_path / "d"), recursive=True)
    assert (tmp_path / "d/a").read_bytes() == (tmp_path / "d/b").read_bytes()


def test_a_dir_file_system_knows_dead_links_and_versions(fs, container):
    top, session, seen = stack_up(fs, "dir", container)[0], fs.session(container), []
    session.symlink("nowhere", "link")
    assert top.lexists("link") and not top.exists("link")
    for data in b"old", b"new":
        session.put("f", data, mtime_ns=1)
        seen += top.ukey("f"), top.checksum("f")
    assert len(set(seen)) == 4


def test_files_that_are_unpacked_on_their_way_come_from_one_cut(fs, container, tmp_path, monkeypatch):
    cache = fsspec.filesystem("simplecache", fs=fs, compression="gzip")
    session, names = fs.session(container), [f"{container}/a", f"{container}/b"]
    change_at_each_step(
        fs, monkeypatch, lambda it: session.put_many(dict.fromkeys("ab", gzip.compress(b"%d" % it)))
    )
    assert len(set(cache.cat(names).values())) == 1
    fs.get(names, f"{tmp_path}/", compression="gzip")
    assert (tmp_path / "a").read_bytes() == (tmp_path / "b").read_bytes()


@pytest.mark.parametrize("kind", WHOLE)
def test_a_call_that_reads_an_older_cut_leaves_a_newer_copy(fs, cache, container):
    fs.pipe(old := {f"{container}/{name}": b"old" for name in "abc"})
    _, changed, removed = old
    copies = []

    class AfterTheFirst(fsspec.Callback):
        def relative_update(self, inc=1):
            if fs.exists(removed) and list(Path(cache.storage[-1]).glob(".plait-version-*")):
                fs.rm(removed)
                fs.pipe(changed, b"new")
                with cache.open(changed) as file:
                    copies.append(Path(file.name))

    assert cache.cat(list(old), callback=AfterTheFirst()) == old
    assert [it.read_bytes() for it in copies] == [b"new"]
    assert not list(Path(cache.storage[-1]).glob(".plait-" + "?" * 16))


@pytest.mark.parametrize("kind", WHOLE)
@pytest.mark.parametrize("suffix", ["bz2", "xz", "gz", "zip"])
def test_open_local_names_the_copy_of_a_compressed_file(fs, kind, container, tmp_path, suffix):
    with fsspec.open(f"plait://{container}/f.{suffix}", "wb", compression="infer") as file:
        file.write(b"reads")
    url, options = f"{kind}::plait://{container}/f.{suffix}", {kind: {"cache_storage": str(tmp_path)}}
    for mode in "rb", "rt":
        copy = fsspec.open_local(url, mode, compression="infer", **options)
        assert Path(copy).read_bytes() == fs.cat(f"{container}/f.{suffix}")
    with fsspec.open_files([url], "rt", "infer", **options) as (file,):
        assert file.read() == "reads"
