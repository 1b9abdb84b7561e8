"""Seeded calls of every fsspec method, on Plait and on fsspec's local file system.

Before each call the local tree is made a copy of Plait's. The two must then give the same result and the same
tree. Where Plait differs on purpose, `Reference` or `Trial` says how, and the call is still checked.
"""

import inspect
import os
import random
import shutil
from collections import Counter
from glob import has_magic
from pathlib import Path

import fsspec
import plait
import pytest
from fsspec.implementations.local import LocalFileSystem

SEEDS = range(int(os.environ.get("PLAIT_FSSPEC_SEEDS", 6)))
STEPS = 500
# Each odd name would match the one before it, if it were taken for a pattern. The reference gets tame ones.
PARTS = ["a", "b", "s1", "s[1]", "s?", "s*1"]
TAME = {"s[1]": "sV", "s?": "sQ", "s*1": "sS"}
PATTERNS = ["*", "*/*", "a/*", "b/*", "**", "a/**", "**/a"]


def tame(name):
    return "/".join(TAME.get(part, part) for part in name.split("/"))


class Reference(LocalFileSystem):
    cachable = False

    def __init__(self):
        super().__init__(auto_mkdir=True)

    def rm_file(self, path):
        """A missing file is no error."""
        try:
            super().rm_file(path)
        except FileNotFoundError:
            if any(parent.is_symlink() and not parent.exists() for parent in Path(path).parents):
                raise

    def rm(self, path, recursive=False, maxdepth=None):
        """The local one has no patterns and ignores `maxdepth`."""
        names = [it for name in ([path] if isinstance(path, str) else path) for it in self._matches(name)]
        for name in names:
            if os.path.isdir(name) and not os.path.islink(name) and not recursive:
                raise IsADirectoryError(name)
        # Links are resolved first, since the call may remove one that a later name leads through.
        for name in [f"{self._strict_parent(name)}/{os.path.basename(name)}" for name in names]:
            self._remove(name, maxdepth or 99)

    def _matches(self, name):
        return self.glob(name) if has_magic(name) else [name.rstrip("/")]

    def _strict_parent(self, name):
        if not os.path.lexists(name):
            self.rm_file(name)
        return os.path.realpath(os.path.dirname(name))

    def _remove(self, name, depth):
        if os.path.islink(name) or not os.path.isdir(name):
            return self.rm_file(name)
        for child in os.listdir(name) if depth else ():
            self._remove(f"{name}/{child}", depth - 1)
        if not os.listdir(name):
            os.rmdir(name)

    def mv(self, path1, path2, **_):
        """A final `/` on the target alone means into a directory. No link replaces its own target."""
        old = Path(path1)
        old.lstat()
        if path2.endswith("/") and not path1.endswith("/") and old != Path(path2):
            os.makedirs(path2, exist_ok=True)
        if (
            old.is_symlink()
            and old != Path(path2)
            and old.is_file()
            and old.resolve() == _parent_resolved(path2)
        ):
            raise shutil.Error("a link onto its target")
        # Before Python 3.11.8, `shutil.move` takes a link and the directory that it leads to for one file.
        if (
            old.is_symlink()
            and old != Path(path2)
            and os.path.isdir(path2)
            and old.resolve() == Path(path2).resolve()
        ):
            if os.path.lexists(new := Path(path2, old.name)):
                raise FileExistsError(new)
            old.rename(new)
            return
        super().mv(path1, path2)

    def copy(self, path1, path2, **options):
        """A list is copied in its order, so of two files with one name the last stays."""
        super().copy(path1, path2, **options)
        if (
            isinstance(path1, list)
            and len({Path(it).name for it in path1}) == 1
            and all(map(os.path.isfile, path1))
        ):
            super().copy(path1[-1:], path2, **options)

    def cp_file(self, path1, path2, **options):
        """A copy of a file onto itself changes nothing, and is no error."""
        try:
            super().cp_file(path1, path2, **options)
        except shutil.SameFileError:
            return
        except FileNotFoundError as error:
            # A recursive copy would take a target below a link to nothing for a missing source, and skip it.
            if self.exists(path1):
                raise OSError(f"cannot write {path2}") from error
            raise

    def _open(self, path, mode="rb", autocommit=True, **options):
        """A write goes through a link in a transaction too, and a directory is refused at once."""
        if not autocommit:
            if os.path.isdir(path):
                raise IsADirectoryError(path)
            if os.path.islink(path):
                path = os.path.realpath(path)
                os.stat(os.path.dirname(path) + "/")
        return super()._open(path, mode, autocommit=autocommit, **options)

    def ls(self, path, detail=False, **_):
        """A link in a listing has the type of what it leads to, as it has in `info`."""
        found = super().ls(path, detail)
        if not detail:
            return found
        return [
            (self.info(it["name"]) if self.exists(it["name"]) else {**it, "type": "link"})
            if it["islink"]
            else it
            for it in found
        ]

    def du(self, path, total=True, maxdepth=None, withdirs=False):
        """A link to nothing is no error."""
        return {name: self.size(name) for name in self.find(path, maxdepth, withdirs) if self.exists(name)}

    def walk(self, path, maxdepth=None, topdown=True, on_error="omit", inner=False, **options):
        """It still does not enter a link."""
        if not (inner and self.islink(path)):
            yield from super().walk(path, maxdepth, topdown, on_error, inner=True, **options)


def _parent_resolved(name):
    return Path(name).parent.resolve() / Path(name).name


def read_tree(top):
    """Bytes for a file, text for a link and None for a directory."""
    found = {}
    for folder, dirs, files in os.walk(top):
        for path in (Path(folder, name) for name in dirs + files):
            content = os.readlink(path) if path.is_symlink() else None if path.is_dir() else path.read_bytes()
            found[str(path.relative_to(top))] = content
    return found


def write_tree(top, tree):
    shutil.rmtree(top, ignore_errors=True)
    top.mkdir(parents=True)
    for name, content in sorted(tree.items()):
        if content is None:
            (top / name).mkdir()
        elif isinstance(content, str):
            (top / name).symlink_to(content)
        else:
            (top / name).write_bytes(content)


def tamed(tree):
    return {tame(name): tame(it) if isinstance(it, str) else it for name, it in tree.items()}


class Side:
    """One file system. Two sides with the same seed draw the same arguments."""

    def __init__(self, fs, top, local, spell, seed, tree):
        self.fs, self.top, self.local, self.spell = fs, top, local, spell
        self.random, self.tree = random.Random(seed), tree
        self.drawn, self.sources = [], []

    def name(self, slash=0.1):
        draw = self.random
        if self.tree and draw.random() < 0.75:
            name = draw.choice(sorted(self.tree))
            if draw.random() < 0.25 and name.count("/") < 3:
                name += f"/{draw.choice(PARTS)}"
        else:
            name = "/".join(draw.choices(PARTS, k=draw.randint(1, 2)))
        self.drawn.append(name := name + "/" * (draw.random() < slash))
        return f"{self.top}/{self.spell(name)}"

    def source(self, patterns=True):
        """For a call that takes a missing name for a pattern."""
        if patterns and self.random.random() < 0.3:
            return self.pattern()
        name = self.name()
        self.sources.append(name)
        return name

    def pattern(self):
        return f"{self.top}/{self.random.choice(PATTERNS)}"

    def flag(self):
        return self.random.random() < 0.5

    def depth(self):
        return self.random.choice([None, None, 1, 2])

    def bound(self):
        return self.random.choice([None, 0, 2, 5, 99])

    def data(self):
        return b"".join(self.random.choices([b"x", b"yz", b"\n"], k=self.random.randint(0, 9)))

    def plain(self, value):
        """A result, without what must differ between the two."""
        if isinstance(value, dict) and "islink" in value:
            size = value["size"] if value["type"] == "file" else None
            return self.plain((value["name"], value["type"], size, value["islink"]))
        if isinstance(value, dict):
            return sorted(((self.plain(key), self.plain(it)) for key, it in value.items()), key=repr)
        if isinstance(value, list):
            return sorted(map(self.plain, value), key=repr)
        if isinstance(value, tuple):
            return tuple(map(self.plain, value))
        if isinstance(value, str):
            return tame(value.removeprefix(self.top))
        return "error" if isinstance(value, Exception) else value


def write_with(side, mode):
    with side.fs.open(side.name(), mode) as file:
        return file.write(side.data() if "b" in mode else side.data().decode())


def read_with(side):
    with side.fs.open(side.name(), "rb") as file:
        parts = file.read(2), file.readline(), file.tell(), file.seek(1), file.readline(2), file.seek(0)
        return *parts, tuple(file.readlines()), file.seek(0), tuple(file), file.read()


def in_transaction(side):
    with side.fs.transaction:
        side.fs.pipe_file(name := side.name(slash=0), side.data())
        seen = side.fs.isfile(name) and side.fs.cat_file(name)
        if side.flag():
            raise OSError("rolled back")
        return seen


def with_mapper(side):
    mapper, key = side.fs.get_mapper(side.top), side.name(slash=0).removeprefix(f"{side.top}/")
    seen = key in mapper, mapper.get(key)
    if side.flag():
        mapper[key] = side.data()
    elif key in mapper:
        seen = mapper.pop(key)
    return seen


def files_only(side, sizes):
    return {name: size for name, size in sizes.items() if side.fs.isfile(name)}


def local_name(side):
    return f"{side.local}/{side.spell(side.random.choice(['a', 'b', 'b/', 'b/s[1]', 's[1]', 'new']))}"


def local_source(side):
    return f"{side.local}/{side.spell(side.random.choice(['a', 'b', 'b/', 'b/s[1]', 's[1]', 'b/*']))}"


LOCAL_TREE = {"a": b"la", "b": None, "b/s[1]": b"lb", "b/s1": b"lc", "b/a": None, "s[1]": b"ld", "s1": b"le"}
CALLS = {
    "cat": lambda s: s.fs.cat(s.source(), on_error=s.random.choice(["raise", "omit", "return"])),
    "cat_file": lambda s: s.fs.cat_file(s.name(), *s.random.choice([(), (1, 4), (-3,), (None, -1), (2, 99)])),
    "cat_ranges": lambda s: tuple(s.fs.cat_ranges([s.name(0), s.name(0)], [0, 1], [s.bound(), 4])),
    "checksum": lambda s: s.fs.checksum(name := s.name()) == s.fs.checksum(name),
    "copy": lambda s: s.fs.copy(s.source(), s.name(), recursive=s.flag(), maxdepth=s.depth()),
    "copy list": lambda s: s.fs.copy([s.source(False), s.source(False)], s.name()),
    "cp_file": lambda s: s.fs.cp_file(s.name(), s.name(slash=0)),
    "du": lambda s: files_only(s, s.fs.du(s.name(), total=False, maxdepth=s.depth(), withdirs=s.flag())),
    "exists": lambda s: s.fs.exists(s.name()),
    "expand_path": lambda s: s.fs.expand_path(s.source(), recursive=s.flag(), maxdepth=s.depth()),
    "find": lambda s: s.fs.find(s.name(), maxdepth=s.depth(), withdirs=s.flag()),
    "get": lambda s: s.fs.get(s.source(), local_name(s), recursive=s.flag(), maxdepth=s.depth()),
    "get_file": lambda s: s.fs.get_file(s.name(), local_name(s).rstrip("/")),
    "get_mapper": with_mapper,
    "glob": lambda s: s.fs.glob(s.pattern() + "/" * s.flag(), maxdepth=s.depth(), detail=s.flag()),
    "head": lambda s: s.fs.head(s.name(), 3),
    "info": lambda s: s.fs.info(s.name()),
    "isdir": lambda s: s.fs.isdir(s.name()),
    "isfile": lambda s: s.fs.isfile(s.name()),
    "islink": lambda s: s.fs.islink(s.name(slash=0)),
    "lexists": lambda s: s.fs.lexists(s.name()),
    "ls": lambda s: s.fs.ls(s.name(), detail=s.flag()),
    "makedirs": lambda s: s.fs.makedirs(s.name(), exist_ok=s.flag()),
    "mkdir": lambda s: s.fs.mkdir(s.name(), create_parents=s.flag()),
    "modified": lambda s: s.fs.modified(s.name()).tzinfo,
    "mv": lambda s: s.fs.mv(s.name(), s.name(), recursive=s.flag()),
    "mv again": lambda s: s.fs.mv(s.name(), s.name()),
    "open": read_with,
    "open to write": lambda s: write_with(s, s.random.choice(["wb", "w", "xb", "x", "ab", "a"])),
    "pipe": lambda s: s.fs.pipe({s.name(): s.data(), s.name(): s.data()}),
    "pipe_file": lambda s: s.fs.pipe_file(s.name(), s.data()),
    "put": lambda s: s.fs.put(local_source(s), s.name(), recursive=s.flag(), maxdepth=s.depth()),
    "put_file": lambda s: s.fs.put_file(local_name(s).rstrip("/"), s.name(slash=0)),
    "read_block": lambda s: s.fs.read_block(s.name(), 0, s.bound(), s.random.choice([None, b"\n"])),
    "read_text": lambda s: s.fs.read_text(s.name()),
    "rm": lambda s: s.fs.rm(s.name(), recursive=s.flag(), maxdepth=s.depth()),
    "rm list": lambda s: s.fs.rm([s.name(), s.name()], recursive=s.flag()),
    "rm pattern": lambda s: s.fs.rm(f"{s.top}/{s.random.choice(['a/*', 'b/*', '*/a'])}", recursive=s.flag()),
    "rm_file": lambda s: s.fs.rm_file(s.name()),
    "rmdir": lambda s: s.fs.rmdir(s.name()),
    "size": lambda s: s.fs.isdir(name := s.name()) or s.fs.size(name),
    "sizes": lambda s: s.fs.isdir(name := s.name()) or s.fs.sizes([name, name]),
    "tail": lambda s: s.fs.tail(s.name(), 3),
    "touch": lambda s: s.fs.touch(s.name(), truncate=s.flag()),
    "transaction": in_transaction,
    "tree": lambda s: s.fs.tree(s.name(), recursion_limit=1).count("\n"),
    "ukey": lambda s: s.fs.ukey(name := s.name()) == s.fs.ukey(name),
    "walk": lambda s: list(s.fs.walk(s.name(), maxdepth=s.depth(), topdown=s.flag())),
    "write_text": lambda s: s.fs.write_text(s.name(), s.data().decode()),
}
ALIASES = [
    "cp",
    "delete",
    "disk_usage",
    "download",
    "listdir",
    "makedir",
    "mkdirs",
    "move",
    "read_bytes",
    "rename",
    "stat",
    "upload",
    "write_bytes",
    "start_transaction",
    "end_transaction",
]
TOUCH_NO_FILE = [
    "clear_instance_cache",
    "created",
    "current",
    "from_dict",
    "from_json",
    "invalidate_cache",
    "sign",
    "to_dict",
    "to_json",
    "unstrip_protocol",
]
# These go file by file, so one that fails may have done some.
PIECEMEAL = {"copy", "copy list", "get", "put"}


def test_the_calls_cover_every_method():
    methods = {name for name, _ in inspect.getmembers(fsspec.AbstractFileSystem, inspect.isroutine)}
    assert {name for name in methods if name[0] != "_"} <= {*CALLS, *ALIASES, *TOUCH_NO_FILE}


class Trial:
    def __init__(self, fs, container, folder, seed):
        self.fs, self.session, self.top = fs, fs.session(container), f"{container}/t"
        self.folder, self.random = folder, random.Random(seed)
        self.session.mkdir("t")

    def tree(self):
        found = {}
        for stat in self.session.list("t", recursive=True):
            name = stat.path.removeprefix("t/")
            read = {"file": self.session.get, "symlink": self.session.readlink}.get(stat.kind)
            assert name not in found
            found[name] = read(stat.path) if read else None
        for name in list(found):
            for parent in list(Path(name).parents)[:-1]:
                assert found.setdefault(str(parent), None) is None, f"{name} lies below a file or a link"
        return found

    def stir(self, tree):
        """Adds links, which fsspec cannot make, and keeps the tree small but not empty."""
        draw = self.random
        if len(tree) > 25:
            self.session.delete(f"t/{draw.choice(sorted(tree)).split('/')[0]}", recursive=True)
        folder = draw.choice(["", *(f"{name}/" for name, it in tree.items() if it is None)])
        name = folder + draw.choice(PARTS)
        if name not in tree and len(tree) <= 25:
            if draw.random() < 0.3:
                target = draw.choice([*sorted(tree), "missing"])
                self.session.symlink(os.path.relpath(f"/{target}", f"/{folder}"), f"t/{name}")
            else:
                self.session.put(f"t/{name}" + draw.choice(["", "/a"]), draw.randbytes(3).hex().encode())
        # A link that a move has turned outward would lead somewhere else on a local disk.
        for name, target in self.tree().items():
            if isinstance(target, str) and self.leads_astray(name):
                self.session.delete(f"t/{name}")

    def leads_astray(self, name):
        try:
            target = self.session.stat(f"t/{name}", follow_symlinks=True).path
            return not target.startswith("t/") or f"t/{name}".startswith(f"{target}/")
        except plait.LinkError:
            return True
        except OSError:
            return ".." in self.session.readlink(f"t/{name}")

    def step(self):
        """Makes one call on both sides, and tells which, and whether it worked."""
        self.stir(self.tree())
        before, call, seed = self.tree(), self.random.choice(sorted(CALLS)), self.random.random()
        there, ours_local, their_local = self.folder / "up/t", self.folder / "ours", self.folder / "theirs"
        shutil.rmtree(self.folder / "up", ignore_errors=True)
        for top, tree in (there, tamed(before)), (ours_local, LOCAL_TREE), (their_local, tamed(LOCAL_TREE)):
            write_tree(top, tree)
        ours = Side(self.fs, self.top, ours_local, str, seed, before)
        theirs = Side(Reference(), str(there), their_local, tame, seed, before)
        # fsspec's local file system drops a final "/", and so takes "file/" for the file.
        is_dir = {name: (there / tame(name)).is_dir() for name in possible_names(before)}
        exists = {name: os.path.lexists(there / tame(name)) for name in is_dir}
        got, wanted = outcome(CALLS[call], ours), outcome(CALLS[call], theirs)
        after = self.tree()
        story = f"{call} {ours.drawn} gave {got!r} for {wanted!r} in {before}"

        if any(has_magic(it) and not exists[it.removeprefix(f"{self.top}/")] for it in ours.sources):
            assert before.keys() <= after.keys(), story  # To these calls a missing name is a pattern.
            return call, None
        refused = isinstance(got, Exception)
        if refused and call not in PIECEMEAL:
            assert after == before, story
        odd = [it for it in ours.drawn if it.endswith("/") and (not is_dir[it] or meets_link(it, before))]
        if odd and (refused or (after == before and not got)):
            return call, None
        on_file = [it for it in odd if exists[it] and not is_dir[it]]
        # Without recursion `expand_path` looks nothing up, and `cat` can return its errors.
        assert not on_file or call in PIECEMEAL | {"cat", "expand_path"}, story
        if call.startswith(("rm", "mv")) and isinstance(got, FileNotFoundError) and "glob()" in str(got):
            assert any(has_magic(it) and not exists[it] for it in ours.drawn), story
            return call, None
        assert refused == isinstance(wanted, Exception), story
        if refused:
            assert isinstance(got, OSError | plait.Error), story
            assert before.keys() <= after.keys(), story
            return call, False
        if call == "cat" and on_file:
            assert all(isinstance(it, Exception) for it in got.values()), story
            return call, None
        assert ours.plain(got) == theirs.plain(wanted), story
        assert tamed(read_tree(ours_local)) == read_tree(their_local), story
        expected, after = read_tree(there), tamed(after)
        # A directory that only its files made goes with the last of them.
        for name in sorted(expected.keys() - after.keys(), reverse=True):
            was_full = any(tame(it).startswith(f"{name}/") for it in before)
            if expected[name] is None and was_full and call.startswith(("rm", "mv", "get_mapper")):
                del expected[name]
        assert after == expected, story
        return call, True


def meets_link(name, tree):
    return any(isinstance(tree.get(str(it)), str) for it in [Path(name), *Path(name).parents])


def possible_names(tree):
    names = {*tree, *PARTS, *(f"{top}/{part}" for top in [*tree, *PARTS] for part in PARTS)}
    return [name + slash for name in names for slash in ("", "/")]


def outcome(call, side):
    try:
        return call(side)
    except (OSError, ValueError, shutil.Error, plait.Error) as error:
        return error


@pytest.mark.parametrize("seed", SEEDS)
def test_plait_does_what_the_local_file_system_does(cluster, container, tmp_path, seed):
    fs = fsspec.filesystem("plait", config=str(cluster.config("arden")), skip_instance_cache=True)
    trial = Trial(fs, container, tmp_path, seed)
    outcomes = Counter(trial.step() for _ in range(STEPS))
    assert sum(count for (_, worked), count in outcomes.items() if worked) > STEPS / 3
