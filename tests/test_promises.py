"""The five promises, each with no faults and with Arden cut off from the other sites."""

import random
from concurrent.futures import ThreadPoolExecutor

import plait
import pytest
from harness import PATIENCE, SITES, eventually, noise, paths


class Trial:
    def __init__(self, cluster, container, partitioned):
        self.cluster, self.container, self.partitioned = cluster, container, partitioned

    def connect(self, site):
        return self.cluster.connect(site, self.container)

    def partition(self, *sides):
        if self.partitioned:
            self.cluster.dev("partition", *(sides or ["arden"]))

    def heal(self):
        if self.partitioned:
            self.cluster.dev("heal")

    def converge(self, sessions):
        self.heal()
        for token in [session.token() for session in sessions]:
            for session in sessions:
                session.wait_for(token, PATIENCE)


@pytest.fixture(params=[False, True], ids=["healthy", "partitioned"])
def trial(request, container, new_cluster):
    return Trial(
        new_cluster() if request.param else request.getfixturevalue("cluster"), container, request.param
    )


@pytest.mark.parametrize("partitioned", [False, True], ids=["healthy", "partitioned"])
def test_an_acknowledged_write_survives_the_loss_of_a_disk(new_cluster, partitioned):
    cluster = new_cluster()
    if partitioned:
        cluster.dev("partition", "arden")
    files = {f"f{number}": noise(5000, number) for number in range(12)}
    for path, data in files.items():
        cluster.connect("arden").put(path, data)
    cluster.destroy("arden-1")
    session = cluster.connect("arden")
    eventually(lambda: session.get_many(files) == list(files.values()), "the acknowledged files")


@pytest.mark.parametrize("partitioned", [False, True], ids=["healthy", "one-link-down"])
def test_flushed_writes_survive_the_loss_of_their_site(new_cluster, partitioned):
    cluster = new_cluster()
    if partitioned:
        cluster.dev("partition", "arden", "brisk")
    cluster.connect("arden").put("cause", b"never flushed by its writer")
    session, files = cluster.connect("arden"), {f"f{number}": noise(20_000, number) for number in range(300)}
    eventually(lambda: session.exists("cause"))
    session.put_many(files)
    token = session.token()
    session.flush(PATIENCE)
    cluster.destroy(*cluster.nodes("arden"))
    for site in "brisk", "corvel":
        survivor = cluster.connect(site, after=token)
        assert survivor.get_many([*files, "cause"]) == [*files.values(), b"never flushed by its writer"]


def test_a_reader_never_sees_an_effect_without_its_cause(trial):
    """Arden writes a/N in order, Brisk answers each with b/N, and Corvel checks every view."""
    arden, brisk, corvel = map(trial.connect, SITES)
    trial.partition("arden", "corvel")

    def produce():
        for number in range(100):
            arden.put(f"a/{number:03}", b"cause")

    def answer():
        watch = brisk.watch("a", PATIENCE)
        for _ in range(100):
            brisk.put("b" + next(watch).path[1:], b"effect")

    def complete():
        names = paths(corvel.list(recursive=True)) if corvel.exists("") else []
        causes, effects = ([name[2:] for name in names if name[0] == side] for side in "ab")
        assert causes == [f"{number:03}" for number in range(len(causes))]
        assert set(effects) <= set(causes)
        return len(effects) == 100

    with ThreadPoolExecutor() as pool:
        tasks = [pool.submit(produce), pool.submit(answer)]
        eventually(complete, "every effect")
        assert [task.result() for task in tasks] == [None, None]


def test_a_session_reads_its_writes_and_never_goes_back(trial):
    sessions = [trial.connect(site) for site in SITES]

    def count(session, rounds):
        seen = [-1] * len(SITES)
        for number in rounds:
            session.put(session.site, str(number).encode())
            now = [int(data or -1) for data in session.get_many(SITES)]
            assert now[SITES.index(session.site)] == number
            assert all(new >= old for new, old in zip(now, seen, strict=True))
            seen = now
            if session.site == "arden" and number in (50, 150):
                trial.partition() if number == 50 else trial.heal()

    with ThreadPoolExecutor() as pool:
        list(pool.map(count, sessions, [range(200)] * 3))
    trial.converge(sessions)
    assert [session.get_many(SITES) for session in sessions] == [[b"199"] * 3] * 3


def test_overlapping_writes_resolve_the_same_everywhere(trial):
    sessions = [trial.connect(site) for site in SITES * 2]
    trial.partition()

    def scribble(number):
        session, rng, views = sessions[number], random.Random(number), []
        for step in range(60):
            session.write_at("shared", rng.randrange(2000), bytes([number + 1]) * rng.randrange(1, 500))
            if step % 20 == 7:
                views.append(((view := session.view()).cut, view.get("shared")))
        return views

    with ThreadPoolExecutor() as pool:
        views = [view for views in pool.map(scribble, range(len(sessions))) for view in views]
    trial.converge(sessions)
    assert len({(session.get("shared"), session.stat("shared").mtime_ns) for session in sessions}) == 1
    for cut, data in views:
        assert [session.view(cut).get("shared") for session in sessions[:3]] == [data] * 3


def test_concurrent_appends_are_all_kept_whole_and_followed_once(trial):
    sessions = [trial.connect(site) for site in SITES * 4]
    follower = trial.connect("brisk").follow("log", PATIENCE)
    lines = [
        [b"%d %d %s\n" % (writer, n, b"x" * 40 * n) for n in range(40)] for writer in range(len(sessions))
    ]
    trial.partition()

    def append(session, own):
        for line in own:
            session.append("log", line)

    def follow(followed=b""):
        while followed.count(b"\n") < 40 * len(sessions):
            followed += next(follower)
        return followed

    with ThreadPoolExecutor(len(sessions) + 1) as pool:
        following = pool.submit(follow)
        list(pool.map(append, sessions, lines))
        trial.converge(sessions)
    (whole,) = {session.get("log") for session in sessions}
    for data in whole, following.result():
        assert len(data) == sum(len(line) for own in lines for line in own)
        for writer, own in enumerate(lines):
            assert [line for line in data.splitlines(True) if line.startswith(b"%d " % writer)] == own


def test_a_flush_succeeds_or_fails_explicitly(trial):
    arden, brisk = trial.connect("arden"), trial.connect("brisk")
    trial.partition()
    arden.put("f", b"written during the partition")
    brisk.put("g", b"")
    brisk.flush(PATIENCE)
    if trial.partitioned:
        with pytest.raises(plait.FlushError, match="no other site"):
            arden.flush(1)
        with pytest.raises(TimeoutError) as waited:
            brisk.wait_for(arden.token(), 0.5)
        assert isinstance(waited.value, plait.Error)
        with pytest.raises(TimeoutError):
            brisk.view(arden.view().cut, 0.5)
        assert not brisk.exists("f")
        refused = trial.cluster.run(
            "arden", "put", "--flush", "--timeout=1", "-", f"{trial.container}/h", code=1
        )
        assert b"flush failed" in refused.stderr
        assert trial.connect("arden").exists("h")
        assert not (status := trial.cluster.status("arden"))["caught_up"]
        assert status["unflushed_bytes"] > 0
    trial.heal()
    arden.flush(PATIENCE)
    brisk.wait_for(arden.token(), PATIENCE)
    assert brisk.get("f") == b"written during the partition"
