"""No crowd takes a node's memory, or another container's turn."""

import contextlib
import multiprocessing
import os
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import plait
import pytest
from harness import eventually, noise, paths

MOST_MIB = 512
PROCESSES = 4
spawning = multiprocessing.get_context("spawn")


@pytest.fixture
def site(new_cluster):
    return new_cluster("--sites=arden", "--nodes=3")


def memory_mib(cluster):
    statuses = [Path(f"/proc/{cluster.pid(node)}/status").read_text() for node in cluster.nodes()]
    return max(int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10 for status in statuses)


@contextlib.contextmanager
def bystander(cluster):
    """Another container's calls must all succeed meanwhile, and the nodes stay small."""
    session, done, data = cluster.connect("arden", "bystander"), threading.Event(), noise(1 << 20)

    def stand_by():
        sizes = []
        while not sizes or not done.wait(0.05):
            session.put("d/f", data)
            assert (session.get("d/f"), paths(session.list("d"))) == (data, ["d/f"])
            sizes.append(memory_mib(cluster))
        return max(sizes)

    with ThreadPoolExecutor(1) as pool:
        largest = pool.submit(stand_by)
        try:
            yield
        finally:
            done.set()
        assert largest.result() < MOST_MIB


def many_small_files(session, number):
    names = [f"d/{(number * 71 + step) % 2000}" for step in range(1024)]
    return all(len(data) == 16 << 10 for data in session.get_many(names))


def a_large_file(session, _):
    return sum(map(len, session.chunks("large"))) == 16 << 20


def a_hole(session, _):
    return sum(map(len, session.chunks("sparse"))) == 16 << 20


def a_large_write(session, number):
    session.put(f"w/{number}", os.urandom(4 << 20))
    return True


def a_listing(session, number):
    return sum(1 for _ in session.list(f"d{number % 40}")) == 500


def members(config, job, sessions, calls, together):
    """One process of a crowd. All calls of all its sessions begin at once."""
    opened = [plait.connect(config, "crowd", timeout=600) for _ in range(sessions)]
    start = threading.Barrier(sessions * calls, together.wait)

    def member(number):
        start.wait()
        return job(opened[number % sessions], number)

    with ThreadPoolExecutor(sessions * calls) as pool:
        assert all(pool.map(member, range(sessions * calls)))


@contextlib.contextmanager
def crowd(cluster, job, sessions, calls=1):
    together = spawning.Barrier(PROCESSES + 1)
    args = (cluster.config("arden"), job, sessions // PROCESSES, calls, together)
    processes = [spawning.Process(target=members, args=args) for _ in range(PROCESSES)]
    try:
        for process in processes:
            process.start()
        together.wait(600)
        yield processes
        for process in processes:
            process.join()
        assert [process.exitcode for process in processes] == [0] * PROCESSES
    finally:
        for process in processes:
            process.kill()


def fill(cluster):
    with cluster.connect("arden", "crowd") as session:
        session.put_many((f"d/{number}", noise(16 << 10, number)) for number in range(2000))
        session.put("large", noise(16 << 20))
        session.truncate("sparse", 16 << 20)


@pytest.mark.parametrize("job", [many_small_files, a_large_file, a_hole, a_large_write])
def test_bulk_users_share_one_bound(site, job):
    fill(site)
    with bystander(site), crowd(site, job, 300):
        pass


def test_four_thousand_listings_at_once_all_end(site):
    with site.connect("arden", "crowd") as session:
        session.put_many((f"d{number % 40}/{number}", b"") for number in range(20_000))
    with bystander(site), crowd(site, a_listing, 400, calls=10):
        pass


def test_readers_that_are_stopped_hold_up_nobody_and_finish_later(site):
    fill(site)
    neighbour, calm = site.connect("arden", "crowd"), memory_mib(site)
    with bystander(site), crowd(site, a_large_file, 40, calls=8) as processes:
        eventually(lambda: memory_mib(site) > calm + 16 or not processes[0].is_alive(), "the crowd to begin")
        running = [process.pid for process in processes if process.is_alive()]
        for pid in running:
            os.kill(pid, signal.SIGSTOP)
        assert a_large_file(neighbour, 0)
        for pid in running:
            os.kill(pid, signal.SIGCONT)


def test_reads_end_when_their_processes_do(site):
    def read_mib():
        accounts = [Path(f"/proc/{site.pid(node)}/io").read_text() for node in site.nodes()]
        return sum(int(re.search(r"rchar: (\d+)", account)[1]) for account in accounts) >> 20

    fill(site)
    calm = read_mib()
    with pytest.raises(AssertionError, match="-9"), crowd(site, a_large_file, 100, calls=8) as processes:
        eventually(lambda: read_mib() > calm + 500, "the crowd to be under way")
        for process in processes:
            process.kill()
    left = read_mib()
    # Its 32 parts are behind whatever the crowd has left waiting, which would be 3 GiB.
    neighbour = site.connect("arden", "crowd")
    assert all(a_large_file(neighbour, 0) for _ in range(8))
    assert read_mib() - left < 1024
