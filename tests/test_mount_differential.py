"""Random calls, made in a mount and on a local disk, must give the same results.

PLAIT_SEEDS=100-200 runs other seeds.
"""

import contextlib
import errno
import mmap
import os
import random
import stat
import zlib

import pytest

pytestmark = pytest.mark.disk

FIRST, LAST = map(int, os.environ.get("PLAIT_SEEDS", "1-8").split("-"))
STEPS, SLOTS = 1500, 4
# Times that a call sets lie before this, and the clock's lie after it.
SET_TIMES = 10**15


def describe(it):
    return stat.filemode(it.st_mode), stat.S_ISDIR(it.st_mode) or it.st_size, min(it.st_mtime_ns, SET_TIMES)


def brief(data):
    return len(data), zlib.crc32(data)


def tree(folder):
    """All that is stored. Hard links are not."""

    def content(path):
        if path.is_symlink():
            return os.readlink(path)
        attributes = {
            name: os.getxattr(path, name) for name in os.listxattr(path) if name.startswith("user.")
        }
        return attributes, tree(path) if path.is_dir() else brief(path.read_bytes())

    return {path.name: (describe(path.lstat()), content(path)) for path in folder.iterdir()}


class Program:
    """Makes calls below `top`. They follow from the seed alone, for as long as their results are the same."""

    def __init__(self, top, seed):
        self.top, self.rng, self.files = top, random.Random(seed), {}
        self.calls = [name for name in dir(self) if name.startswith("call_")] + [
            "call_open",
            "call_pwrite",
        ] * 3

    def step(self):
        self.said = [self.rng.choice(self.calls)]
        try:
            result = getattr(self, self.said[0])()
        except OSError as error:
            # POSIX allows either for a directory that is not empty.
            result = errno.errorcode[errno.EEXIST if error.errno == errno.ENOTEMPTY else error.errno]
        return self.said, result

    def pick(self, *choices):
        self.said.append(self.rng.choice(choices))
        return self.said[-1]

    def name(self):
        depth = self.rng.choice([1, 1, 1, 1, 2, 2, 3])
        return self.pick("/".join(self.rng.choices(["a", "b", "a.b", "é *"], k=depth)))

    def path(self):
        return f"{self.top}/{self.name()}{self.pick(*[''] * 15, '/')}"

    def file(self):
        if not self.files:
            raise OSError(errno.EBADF, "none is open")
        return self.files[self.pick(*self.files)]

    def amount(self):
        return self.pick(self.rng.randrange(self.rng.choice([2, 100, 100, 10_000, 10_000, 600_000])))

    def data(self):
        return self.rng.randbytes(self.amount())

    def mode(self):
        return self.pick(0o700, 0o755, 0o770, 0o777)

    def place(self):
        return self.pick(self.path, self.file)()

    def call_open(self):
        flags = self.pick(os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR)
        for flag, chance in [(os.O_CREAT, 0.6), (os.O_EXCL, 0.1), (os.O_TRUNC, 0.2), (os.O_APPEND, 0.2)]:
            flags |= flag * (self.rng.random() < chance)
        file, slot = os.open(self.path(), self.pick(flags), self.mode()), self.pick(*range(SLOTS))
        self.close(slot)
        self.files[slot] = file

    def close(self, slot):
        if slot in self.files:
            os.close(self.files.pop(slot))

    def call_close(self):
        self.close(self.pick(*range(SLOTS)))

    def call_write(self):
        return os.write(self.file(), self.data())

    def call_pwrite(self):
        return os.pwritev(self.file(), [self.data()], self.amount(), self.pick(0, 0, os.RWF_APPEND))

    def call_read(self):
        return brief(os.read(self.file(), self.amount()))

    def call_read_all(self):
        return brief(os.pread(self.file(), 1 << 22, 0))

    def call_seek(self):
        if stat.S_ISREG(os.fstat(file := self.file()).st_mode):
            return os.lseek(file, self.amount(), self.pick(os.SEEK_SET, os.SEEK_END))

    def call_sendfile(self):
        with open(os.memfd_create("sink"), "rb") as sink:
            os.sendfile(sink.fileno(), self.file(), self.amount(), self.amount())
            return brief(os.pread(sink.fileno(), 1 << 20, 0))

    def call_map(self):
        file = self.file()
        if not stat.S_ISREG((found := os.fstat(file)).st_mode) or not found.st_size:
            return None
        with mmap.mmap(file, 0) as mapping:
            start = self.amount() % len(mapping)
            data = self.data()[: len(mapping) - start]
            mapping[start : start + len(data)] = data
            with contextlib.suppress(OSError):
                self.pick(self.call_read_all, self.call_pwrite, self.call_sendfile)()
            seen = brief(mapping[:])
        # Local file systems differ in whether that has moved the mtime.
        os.utime(file)
        return seen

    def call_fsync(self):
        os.fsync(self.file())

    def call_truncate(self):
        os.truncate(self.place(), self.amount())

    def call_chmod(self):
        os.chmod(self.place(), self.mode())

    def call_utime(self):
        os.utime(self.place(), **self.pick({}, {"ns": (0, self.rng.randrange(SET_TIMES))}))

    def call_stat(self):
        found = self.pick(lambda: os.stat(self.place()), lambda: os.lstat(self.path()))()
        return describe(found), stat.S_ISDIR(found.st_mode) or found.st_nlink

    def call_same(self):
        return os.path.samestat(os.stat(self.place()), os.stat(self.place()))

    def call_list(self):
        with os.scandir(self.pick(self.place, lambda: self.top)()) as entries:
            return sorted(
                (it.name, it.is_symlink(), it.inode() == it.stat(follow_symlinks=False).st_ino)
                for it in entries
            )

    def call_mkdir(self):
        os.mkdir(self.path(), self.mode())

    def call_mkdir_in_open(self):
        os.mkdir(self.name(), dir_fd=self.file())

    def call_rmdir(self):
        os.rmdir(self.path())

    def call_unlink(self):
        os.unlink(self.path())

    def call_rename(self):
        os.rename(self.path(), self.path())

    def call_link(self):
        os.link(self.path(), self.path(), follow_symlinks=False)

    def call_symlink(self):
        if self.pick(False, True):
            os.symlink(self.name(), self.path())

    def call_readlink(self):
        return os.readlink(self.path())

    def call_set_attribute(self):
        flags = self.pick(0, 0, os.XATTR_CREATE, os.XATTR_REPLACE)
        os.setxattr(self.place(), self.pick("user.a", "user.b"), self.pick(b"", b"text", b"\xff"), flags)

    def call_get_attribute(self):
        return os.getxattr(self.place(), self.pick("user.a", "user.b"))

    def call_remove_attribute(self):
        os.removexattr(self.place(), self.pick("user.a", "user.b"))


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_random_calls_do_what_they_do_on_a_local_disk(mount, tmp_path, seed):
    programs, calls = [Program(top := mount(), seed), Program(tmp_path, seed)], []
    try:
        for _ in range(STEPS):
            (call, ours), (_, local) = (program.step() for program in programs)
            calls.append(f"{[getattr(word, '__name__', word) for word in call]} -> {local}")
            assert ours == local, "\n".join(calls[-60:])
    finally:
        for program in programs:
            for slot in range(SLOTS):
                program.close(slot)
    elsewhere = mount("brisk", "--after", os.getxattr(top, "user.plait.token").decode())
    assert tree(top) == tree(elsewhere) == tree(tmp_path)
