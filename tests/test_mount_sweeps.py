"""A mount claims names ahead of a program, and keeps a new file's claim. No other program may notice."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

from harness import eventually
from mounts import opened

NAMES = [f"{number:03}" for number in range(120)]


def filled(folder):
    folder.mkdir()
    for name in NAMES:
        (folder / name).write_text(name)
    return folder


def test_of_two_mounts_that_empty_a_directory_one_removes_each_file(mount):
    def sweep(folder):
        removed = []
        for name in os.listdir(folder):
            with contextlib.suppress(FileNotFoundError):
                (folder / name).unlink()
                removed.append(name)
        return removed

    folders = [filled(mount() / "d"), mount() / "d"]
    with ThreadPoolExecutor() as pool:
        assert sorted(name for removed in pool.map(sweep, folders) for name in removed) == NAMES


def test_the_file_that_a_sweep_spares_is_free_for_other_changes(mount):
    mine, theirs = filled(mount() / "d"), mount() / "d"
    spared = os.listdir(mine)[5::6]
    for name in NAMES:
        if name in spared:
            folder = (mine, theirs)[spared.index(name) % 2]
            (folder / name).rename(folder / f"kept {name}")
        else:
            (mine / name).unlink()
    moved = mine.rename(mine.with_name("e"))
    for folder in (moved, theirs.with_name("e")):
        assert {it.name: it.read_text() for it in folder.iterdir()} == {f"kept {it}": it for it in spared}


def test_a_new_file_shows_with_its_attributes_whether_or_not_it_is_closed(mount):
    def seen(name):
        with contextlib.suppress(FileNotFoundError):
            found = (theirs / name).stat()
            return (found.st_mode & 0o777, found.st_mtime, found.st_size) == (0o640, 5, 3)

    mine, theirs = mount(), mount()
    for number, name in enumerate(NAMES[:20]):
        with opened(mine / name, os.O_WRONLY | os.O_CREAT | os.O_EXCL) as file:
            if number % 4 == 1:
                eventually((theirs / name).exists)
            os.write(file, name.encode())
            os.utime(file, (5, 5))
            os.fchmod(file, 0o640)
            if number % 2:
                eventually(lambda name=name: seen(name))
        assert seen(name)
