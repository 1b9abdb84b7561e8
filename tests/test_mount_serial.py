"""Mounts of one site make random calls at once. Some order of those must give the same on a local disk."""

import contextlib
import errno
import fcntl
import itertools
import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from unittest import mock

import pytest
from mounts import opened
from seeded import SEEDS, mounts_of_one_site

NAMES = ["a", "b", "c", "d/a", "d/b", "e/a", "e/b"]


class Program:
    """Each method is one call."""

    def __init__(self, top):
        self.top, self.file, self.found, self.directory = top, None, None, None

    def link(self, name, new):
        os.link(self.top / name, self.top / new)

    def find(self, name):
        with contextlib.suppress(FileNotFoundError):
            self.found = None
            self.found = (self.top / name).open()

    def link_found(self, new):
        with self.found or contextlib.nullcontext(), opened(self.top, os.O_RDONLY) as top:
            os.link(f"/proc/self/fd/{self.found and self.found.fileno()}", new, dst_dir_fd=top)

    def rename(self, name, new):
        os.rename(self.top / name, self.top / new)

    def find_directory(self, name):
        with contextlib.suppress(FileNotFoundError):
            self.directory = os.open((self.top / name).parent, os.O_RDONLY)

    def rename_found(self, name, new):
        if self.directory is None:
            raise FileNotFoundError(errno.ENOENT, name)
        try:
            os.rename(os.path.basename(name), self.top / new, src_dir_fd=self.directory)
        finally:
            self.leave_directory()

    def leave_directory(self):
        if self.directory is not None:
            self.directory = os.close(self.directory)

    def unlink(self, name):
        os.unlink(self.top / name)

    def truncate(self, name, size):
        os.truncate(self.top / name, size)

    def chmod(self, name, mode):
        os.chmod(self.top / name, mode)

    def setxattr(self, name, value):
        os.setxattr(self.top / name, "user.key", value)

    def open(self, name, flags):
        self.file = os.open(self.top / name, os.O_WRONLY | flags)

    def append(self, data, is_locked):
        """It returns once the bytes are handed over."""
        if is_locked:
            fcntl.flock(self.file, fcntl.LOCK_SH)
        os.write(self.file, data)
        fcntl.flock(self.file, fcntl.LOCK_UN) if is_locked else os.fsync(self.file)

    def close(self):
        self.leave_directory()
        if self.file is not None:
            file, self.file = self.file, None
            os.close(file)

    def call(self, verb, *arguments):
        try:
            getattr(self, verb)(*arguments)
        except OSError as error:
            return errno.errorcode[error.errno]


def random_call(rng, program, state):
    if program.file is not None and rng.random() < 0.6:
        return "append", rng.randbytes(2), rng.random() < 0.5
    name, new = rng.choice(list(state) or NAMES), rng.choice(NAMES)
    return rng.choice(
        [
            *[("link", name, new), ("rename", name, new), ("open", name, os.O_APPEND)] * 2,
            ("rename", *rng.sample("de", 2)),
            ("unlink", name),
            ("truncate", name, rng.randrange(8)),
            ("chmod", name, 0o600 | rng.randrange(0o100)),
            ("setxattr", name, rng.randbytes(2).hex().encode()),
            ("open", name, os.O_TRUNC | os.O_APPEND),
        ]
    )


def set_up(top):
    (top / "d").mkdir(parents=True)
    (top / "a").write_bytes(b"first")
    (top / "b").write_bytes(b"second")
    os.link(top / "a", top / "d/a")


def state_of(top):
    def describe(path):
        found, values = path.stat(), [os.getxattr(path, key) for key in os.listxattr(path)]
        return path.read_bytes(), found.st_mode, found.st_nlink, values

    return {name: describe(top / name) for name in NAMES if (top / name).exists()}


def replay(top, steps):
    """The state after these calls on a local disk, and which names and descriptors are then one file."""
    shutil.rmtree(top, ignore_errors=True)
    set_up(top)
    with contextlib.ExitStack() as stack:
        programs = [stack.enter_context(contextlib.closing(Program(top))) for _ in range(3)]
        for number, call, outcome in steps:
            if outcome == "ESTALE" and call[0] in ("append", "close"):
                # Only a file that has no name left may refuse its writer.
                if os.fstat(programs[number].file).st_nlink:
                    return None, None
                outcome = None
            if outcome == "EBUSY":  # A mount that shows a file as two inodes may refuse, with no effect.
                if not (top / call[1]).exists() or (top / call[1]).stat().st_nlink == 1:
                    return None, None
                continue
            if programs[number].call(*call) != outcome:
                return None, None
        files = [top / name for name in state_of(top)] + [it.file for it in programs if it.file is not None]
        inodes = [os.stat(file).st_ino for file in files]
        return state_of(top), tuple(map(inodes.index, inodes))


def play(rng, pool, tops, local):
    def call_after(program, call, delay):
        time.sleep(delay)
        return program.call(*call)

    def check(steps):
        nonlocal orders, state
        state = state_of(witness)
        longer = [[*order, *more] for order in orders for more in orders_of(steps)]
        earlier, orders = orders[0], distinct(local, longer, state)
        assert orders, "\n".join(
            map(str, ["after", *earlier, "no order of", *steps, "gives", *state.items()])
        )

    def close(numbers):
        for number in numbers:
            if programs[number].file is not None:
                check([(number, ("close",), programs[number].call("close"))])

    *tops, witness = tops
    set_up(rng.choice(tops))
    orders, state = [[]], state_of(witness)
    with contextlib.ExitStack() as stack:
        programs = [Program(top) for top in tops]
        for program in programs:
            stack.callback(program.call, "close")
        for _ in range(10):
            numbers = rng.sample(range(3), rng.choice([2, 3]))
            chosen = [programs[number] for number in numbers]
            calls = [random_call(rng, program, state) for program in chosen]
            close(number for number, call in zip(numbers, calls, strict=True) if call[0] == "open")
            outcomes = list(pool.map(call_after, chosen, calls, [rng.random() / 250 for _ in calls]))
            for program, outcome in zip(chosen, outcomes, strict=True):
                assert outcome != "EBUSY" or any(it.top == program.top and it.file for it in programs)
            steps = list(zip(numbers, calls, outcomes, strict=True))
            check([step for step in steps if not has_lost_its_directory(step, steps)])
        close(range(3))
    assert [state_of(top) for top in tops] == [state] * len(tops)


def has_lost_its_directory(step, steps):
    """A call may fail with no effect if a directory on its way is renamed or replaced meanwhile."""
    _, (_, *arguments), outcome = step
    moved = {name for _, call, result in steps if call[0] == "rename" and not result for name in call[1:]}
    return outcome == "ESTALE" and any(
        isinstance(it, str) and os.path.dirname(it) in moved for it in arguments
    )


def orders_of(steps):
    """Linux finds a link's source, and a rename's directory, before it locks anything."""
    parts = []
    for number, (verb, *arguments), outcome in steps:
        if verb == "link":
            parts += [(number, ("find", arguments[0]), None), (number, ("link_found", arguments[1]), outcome)]
        elif verb == "rename" and "/" in arguments[0]:
            parts.append((number, ("find_directory", arguments[0]), None))
            parts.append((number, ("rename_found", *arguments), outcome))
        else:
            parts.append((number, (verb, *arguments), outcome))
    by_program = sorted(parts, key=itemgetter(0))
    return [
        order for order in itertools.permutations(parts) if sorted(order, key=itemgetter(0)) == by_program
    ]


def distinct(local, orders, state):
    """Of the orders that give `state`, one for each way in which later calls can turn out."""
    replays = [(order, *replay(local, order)) for order in orders]
    return list({links: order for order, found, links in replays if found == state}.values())


@pytest.mark.parametrize("seed", SEEDS)
def test_calls_at_once_have_the_result_of_some_order(new_cluster, tmp_path, seed):
    """With an odd seed, two of the three programs share a mount."""
    rng = random.Random(seed)
    with mounts_of_one_site(new_cluster, tmp_path, seed, 4, mock.ANY) as tops, ThreadPoolExecutor() as pool:
        tops[0] = tops[seed % 2]
        for game in range(40):
            play(rng, pool, [top / str(game) for top in tops], tmp_path / "local")
