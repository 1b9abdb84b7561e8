"""Mounts for tests. They need /dev/fuse and fusermount3."""

import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BINARY, PATIENCE, eventually
from known import PROMISE


@contextlib.contextmanager
def mounted(cluster, site, container, folder, *options, code=0):
    """`folder` as a mount, which must end with this exit code."""
    folder.mkdir(exist_ok=True)
    with cluster.spawn(site, "mount", *options, container, folder, stderr=None) as process:
        try:
            eventually(lambda: os.path.ismount(folder) or process.poll() is not None, "the mount")
            assert process.poll() is None
            yield folder
        finally:
            subprocess.run(["fusermount3", "-quz", folder])
        process.terminate()
        assert process.wait(PATIENCE) == code


@contextlib.contextmanager
def mounted_blind(cluster, site, container, folder, *options, code=0):
    """Likewise, for a mount that can trace no caller, since it has process ids of its own."""
    if os.geteuid() != 0:
        pytest.skip("needs root")
    folder.mkdir(exist_ok=True)
    command = [BINARY, "--config", cluster.config(site), "mount", *options, container, folder]
    with subprocess.Popen(["unshare", "--pid", "--fork", *command]) as process:
        try:
            eventually(lambda: os.path.ismount(folder), "the mount")
            yield folder
        finally:
            subprocess.run(["fusermount3", "-quz", folder])
        assert process.wait(PATIENCE) == code


@contextlib.contextmanager
def mounted_device(folder):
    """A FUSE device that is mounted on `folder`, and that nothing serves yet."""
    if os.geteuid() != 0:
        pytest.skip("only root can mount a device by hand")
    with opened("/dev/fuse", os.O_RDWR) as device:
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
        subprocess.run(["mount", "-it", "fuse", "-o", options, "c", folder], pass_fds=[device], check=True)
        try:
            yield device
        finally:
            subprocess.run(["umount", "--lazy", "--no-canonicalize", folder], check=True)


@contextlib.contextmanager
def mounted_by_caller(cluster, site, container, folder):
    """Like `mounted`, through `/dev/fd/N`."""
    with (
        mounted_device(folder) as device,
        cluster.spawn(
            site, "mount", container, f"/dev/fd/{device}", pass_fds=[device], stderr=None
        ) as process,
    ):
        yield folder
        process.terminate()
        assert process.wait(PATIENCE) == 0


@contextlib.contextmanager
def opened(path, flags=os.O_RDWR | os.O_CREAT):
    file = os.open(path, flags)
    try:
        yield file
    finally:
        os.close(file)


def rename_a_linked_name_twice(tops):
    """Two mounts do so at once, many times. Only one may succeed."""

    def rename(folder, delay):
        time.sleep(delay)
        try:
            os.rename(folder / "b", folder / "a")
        except FileNotFoundError:
            return False
        return True

    with ThreadPoolExecutor() as pool:
        for number in range(100):
            one, two = folders = [top / str(number) for top in tops]
            one.mkdir()
            (one / "b").touch()
            os.link(one / "b", one / "c")
            assert (two / "c").samefile(two / "b")
            successes = sum(pool.map(rename, folders, [0, number % 25 / 3000]))
            assert successes > 0
            assert successes == 1, PROMISE
