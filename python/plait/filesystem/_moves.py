"""Copies, moves and deletes. They act at once, also in a transaction."""

import contextlib
import errno
import itertools
from collections.abc import Iterator
from typing import Any, NamedTuple, TypeAlias

from .. import _args
from .._records import Place, Stat
from ..errors import InvalidError, LinkError, _from_errno
from ._base import Pair
from ._listings import MISSING, check_depth
from ._patterns import ends_in_slash, is_one, named, pair_up
from ._sessions import SharedSession, above_all
from ._whole import reads_whole_files
from ._writes import Writes

Places: TypeAlias = dict[tuple[SharedSession, str], Place]


class Move(NamedTuple):
    """Both paths are free of links."""

    source: SharedSession
    old: str
    target: SharedSession
    new: str


class Moves(Writes):
    @reads_whole_files
    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **options: Any,
    ) -> None:
        skips_missing = recursive if on_error is None else on_error != "raise"
        path1 = self._after_failed_writes(path1)
        with self._as_one_call() as fs, contextlib.ExitStack() as one_cut:
            if is_one(path1) or is_one(path2):
                one_cut.enter_context(fs._at_one_cut())
            sources, targets = pair_up(fs, path1, fs, path2, recursive, maxdepth)
            if len(sources) != len(targets):
                raise InvalidError(f"there are {len(sources)} sources and {len(targets)} targets")
            # As with two lists, later items then copy what earlier ones have made.
            if len(sources) > 1 and (replaced := fs._files_at(targets)) and replaced & fs._files_at(sources):
                one_cut.close()
            for session, batch in fs._in_batches(targets, sources):
                # A list is copied in its order, since its last name may say that the others are there.
                if is_one(path1) and len(batch) > 1 and fs._copy_at_once(session, batch):
                    continue
                for pair in batch:
                    try:
                        fs.cp_file(pair.other, pair.name, **options)
                    except FileNotFoundError:
                        if not skips_missing or fs.exists(pair.other):
                            raise

    def _files_at(self, names: list[str]) -> set[tuple[str, str]]:
        """The container and the path of each file that one of the names leads to."""
        files: set[tuple[str, str]] = set()
        for container, group in self._by_container(names).items():
            # A name that is refused fails the copy in its turn.
            with self._view(container) as view, contextlib.suppress(InvalidError, LinkError):
                found = view._reader().small_files(_args.paths(group.values()), 0)
                files |= {(container, it[0].path) for it in found if it and not it[0].is_dir}
        return files

    def _after_failed_writes(self, names: Any) -> Any:
        """Gives `names` back once patterns would find what the session's failed writes leave."""
        names = names if is_one(names) else list(names)
        for container in self._by_container([names] if is_one(names) else names):
            self._sessions.on(container)._link.connection().await_abandoned()
        return names

    def _copy_at_once(self, session: SharedSession, batch: list[Pair]) -> bool:
        containers, sources = zip(*(self._split(pair.other) for pair in batch), strict=True)
        ends = _args.paths(sources), _args.paths(pair.path for pair in batch)
        if set(containers) != {session.container}:
            return False
        with self._view(session.container) as view:
            is_done = session._link.connection().copy_many(view._reader(), *ends)
        if is_done:
            self._settle(session)
        return is_done

    @reads_whole_files
    def cp_file(self, path1: str, path2: str, **_: Any) -> None:
        (source, src), (target, dst) = self._locate(self._after_failed_writes(path1)), self._locate(path2)
        with self._view(self._split(path1)[0]) as view:
            stat = view.stat(src, follow_symlinks=True)
            if stat.is_dir:
                self._refuse_hidden([path1])
                return self.makedirs(path2, exist_ok=True)
            if source is target:
                target._link.connection().copy_as_new(view._reader(), _args.path(stat.path), _args.path(dst))
            else:
                target._copy_file_from(source, view, stat.path, target._place(dst, "file").path)
        self._settle(target)

    def mv(
        self, path1: Any, path2: Any, recursive: bool = True, maxdepth: int | None = None, **_: Any
    ) -> None:
        """As `shutil.move`, for each source. All are checked first, and each is atomic within a container."""
        path1, path2 = self._after_failed_writes(path1), path2 if is_one(path2) else list(path2)
        # The plan depends on what has each name, and is made before any claim.
        names = [name for end in (path1, path2) for name in ([end] if is_one(end) else end)]
        for container in self._by_container(names):
            self._sessions.on(container)._link.connection().await_present([b""])
        with self._as_one_call() as fs:
            ends = list(fs._ends(path1, path2))
            places = fs._places_of([name for end in ends for name in end[:2]])
            moves = [move for end in ends if (move := fs._plan(places, *end, maxdepth))]
            _check_apart(moves)
            _keep_emptied(moves)
            for source, old, target, new in moves:
                fs._turn_to(target)
                if source is target:
                    source.rename(old, new)
                else:
                    fs._move_between(Move(source, old, target, new))
                fs._settle(source)

    @reads_whole_files
    def _move_between(self, move: Move) -> None:
        source, old, target, new = move
        with source.view()._asking(self._call.asked if self._call else None) as view:
            target._copy_from(view, old, new)
            self._settle_now(target)
            # No site may show the removal, or outlive this one with it, without the copy.
            source._link.connection().rely_on(target._link.connection())
            source._link.connection().remove_seen(view._reader(), _args.path(old))

    def _ends(self, sources: Any, target: Any) -> Iterator[tuple[str, str, bool]]:
        """Each source with its new name, and whether it may replace a file there."""
        if not is_one(target):
            sources = sorted(named(self, sources)) if is_one(sources) else list(sources)
            if len(sources) != len(target):
                raise InvalidError(f"there are {len(sources)} sources and {len(target)} targets")
            yield from ((source, name, True) for source, name in zip(sources, target, strict=True))
            return
        top = self._strip_protocol(target)
        for given in [sources] if is_one(sources) else sources:
            if not (matches := named(self, given)):
                raise _from_errno(errno.ENOENT, given)
            plain = self._strip_protocol(given)
            is_plain = is_one(sources) and self._strip_protocol(list(matches)) == [plain]
            says_into = ends_in_slash(target) and not ends_in_slash(given)
            if is_plain and (top == plain or not (says_into or self._is_folder(top))):
                yield given, top, True
                continue
            for source, name in matches.items():
                if not any(above in matches for above in above_all(source.rstrip("/"))):
                    yield source, f"{top}/{name}" if name else top, False

    def _is_folder(self, name: str) -> bool:
        return "/" not in name or self.isdir(name)

    def _places_of(self, names: list[str]) -> Places:
        """None for a container in which a name is refused: the moves are then checked in order."""
        paths: dict[SharedSession, list[str]] = {}
        for session, path in map(self._locate, names):
            paths.setdefault(session, []).append(path)
        places: Places = {}
        for session, group in paths.items():
            with contextlib.suppress(*MISSING, InvalidError, LinkError):
                found = session._places(group, "removal")
                places |= {(session, path): place for path, place in zip(group, found, strict=True)}
        return places

    def _plan(
        self, places: Places, name: str, new_name: str, may_replace: bool, maxdepth: int | None
    ) -> Move | None:
        (source, src), (target, dst) = self._locate(name), self._locate(new_name)
        old, stat = places.get((source, src)) or source._place(src, "removal")
        stat = stat or source.stat(old)
        if stat.is_dir and maxdepth is not None:
            raise InvalidError(f"{name!r} is a directory, which moves whole; leave out maxdepth")
        new, there = places.get((target, dst)) or target._place(dst, "removal")
        if source is target and new == old and may_replace:
            return None
        if there and not may_replace:
            raise _from_errno(errno.EEXIST, new_name)
        if there and there.is_dir and (not stat.is_dir or next(target.list(new), None)):
            raise _from_errno(errno.ENOTEMPTY if stat.is_dir else errno.EISDIR, new_name)
        if (stat.is_dir and there and not there.is_dir) or (not stat.is_dir and dst.endswith("/")):
            raise _from_errno(errno.ENOTDIR, new_name)
        if source is target and there and self._leads_to(source, stat, new):
            raise InvalidError(f"{name!r} is a link to {new_name!r}, which the move would destroy")
        return Move(source, old, target, new)

    def _leads_to(self, session: SharedSession, link: Stat, path: str) -> bool:
        name = f"{session.container}/{link.path}"
        return link.is_symlink and self.exists(name) and self._stat(name, follow=True).path == path

    def rmdir(self, path: str) -> None:
        session, inner = self._locate(path)
        if inner and not self._stat(str(self._strip_protocol(path)), follow=False).is_dir:
            raise _from_errno(errno.ENOTDIR, path)
        if self.ls(path):
            raise _from_errno(errno.ENOTEMPTY, path)
        if inner:
            connection, place = session._link.connection(), _args.path(session._place(inner, "removal").path)
            connection.keep_parents([place])
            connection.rmdir(place)
            self._settle(session)

    def rm_file(self, path: str) -> None:
        self._remove([path], recursive=False, maxdepth=None)

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """Like `Session.delete`, it takes a missing file for no error, and removes a link itself."""
        path = self._after_failed_writes(path)
        check_depth(maxdepth)
        matches = {given: list(named(self, given)) for given in ([path] if is_one(path) else path)}
        self._remove([name for names in matches.values() for name in names], recursive, maxdepth)
        # An earlier attempt may have removed them, and then failed to flush.
        for session in self._grouped(given for given, names in matches.items() if not names):
            self._settle(session)

    def _remove(self, names: list[str], recursive: bool, maxdepth: int | None) -> None:
        doomed = {}
        for session, group in self._grouped(names).items():
            if "" in group.values() and session._is_written() and next(session.list(), None):
                hint = f"to empty it, remove '{session.container}/*'"
                raise InvalidError(f"{session.container!r} is a whole container; {hint}")
            paths = list(filter(None, group.values()))
            places = session._places(paths, "removal")
            # A delete would make a mistyped container pass for a written one.
            if session._is_written():
                doomed[session] = places
            for place in places:
                if place.stat and place.stat.is_dir and not recursive:
                    raise _from_errno(errno.EISDIR, place.path)
        for session, places in doomed.items():
            trees = {path for path, stat in places if stat and stat.is_dir}
            session._link.connection().keep_parents(_args.paths(path for path, stat in places if stat))
            session.delete_many(place.path for place in places if place.path not in trees)
            for top in sorted(trees):
                if maxdepth is None:
                    session.delete(top, recursive=True)
                else:
                    session.delete_many(_down_to(session, top, maxdepth))
            self._settle(session)


def _down_to(session: SharedSession, top: str, depth: int) -> list[str]:
    """`top` and what lies at most `depth` below it, except the directories of anything deeper."""
    paths = [top, *(stat.path for stat in session.list(top, recursive=True))]
    deep = {path for path in paths if path.count("/") > top.count("/") + depth}
    kept = deep | {above for path in deep for above in above_all(path)}
    return [path for path in reversed(paths) if path not in kept]


def _keep_emptied(moves: list[Move]) -> None:
    """A directory without a record would go with its last file."""
    filled = {(move.target, above) for move in moves for above in above_all(move.new)}
    leaving = (move for move in moves if (move.source, move.old.rpartition("/")[0]) not in filled)
    for source, group in itertools.groupby(leaving, lambda move: move.source):
        source._link.connection().keep_parents(_args.paths(move.old for move in group))


def _check_apart(moves: list[Move]) -> None:
    """Refuses moves of which one would carry off, replace or land in what it or another one moves."""
    ends = [
        f"{session.container}/{path}"
        for move in moves
        for session, path in ((move.source, move.old), (move.target, move.new))
    ]
    all_ends, seen = set(ends), set()
    for end in ends:
        if end in seen:
            raise InvalidError(f"the move uses {end!r} twice")
        if outer := next((above for above in above_all(end) if above in all_ends), None):
            raise InvalidError(f"the move takes both {outer!r} and {end!r}, which is inside it")
        seen.add(end)
