"""`plait ls` of containers, `du` and `find`."""

import fnmatch
import json
import random

import plait
import pytest
from harness import run


def test_du_and_find_agree_with_what_was_written(cluster, container, tmp_path):
    run("credential", cluster.dir, "arden", container, "--output", tmp_path / "kim", "--write", container)
    with cluster.connect("arden", container) as session:
        session.put_many((f"many/{n % 3}/x/{n}", b"12") for n in range(30_000))
        session.put("run/old.bam", bytes(3000), mtime_ns=10**18, meta={"sample": "a=b"})
        session.put_many({"run/gone.bam": b"1", "run.txt": b"12345"})
        session.delete("run/gone.bam")
        session.mkdir("run/empty.bam")
    with plait.connect(tmp_path / "kim", container) as session:
        session.put("run/sub/new.bam", bytes(1000))
        assert session.containers() == [container]
        folders = [(it.path, it.files) for it in session.du("many", depth=1).folders]
        assert folders == [(f"many/{n}", 10_000) for n in range(3)]
        assert len({it.path for it in session.find("many", name="*7")}) == 3000
        with pytest.raises(plait.InvalidError, match="last component"):
            session.find(name="a/b")

    def du(path):
        usage = json.loads(cluster.run("arden", "du", container + path, "--json").stdout)
        return usage["files"], usage["bytes"]

    def find(*options):
        lines = cluster.run("arden", "find", container, *options).stdout.decode().split()
        return sorted(line.removeprefix(f"{container}/") for line in lines)

    assert [du(it) for it in ("", "/run", "/run.txt", "/run/empty.bam")] == [
        (30_003, 64_005),
        (2, 4000),
        (1, 5),
        (0, 0),
    ]
    old, new = ["run/old.bam"], ["run/sub/new.bam"]
    assert find("--name", "*.bam") == old + new
    assert find("--larger", "1000") == find("--older", "1day ago") == find("--meta", "sample=a=b") == old
    assert (
        find("--larger=5", "--smaller=2KiB")
        == find("--name=*m", "--newer=1h ago")
        == find("--user", container)
        == new
    )
    assert b"no such" in cluster.run("arden", "du", f"{container}/none", code=1).stderr
    cluster.run("arden", "put", "-", f"{container}2/d")
    assert {container, f"{container}2"} <= set(cluster.run("arden", "ls").stdout.decode().split())
    assert run("--config", tmp_path / "kim", "ls").stdout.decode() == f"{container}\n"


def test_patterns_match_as_in_a_shell(cluster, container):
    draw = random.Random(7)
    names = {"".join(draw.choices("abé[]-", k=draw.randint(1, 5))) for _ in range(300)}
    with cluster.connect("arden", container) as session:
        session.put_many((f"a/{name}", b"") for name in names)
        for _ in range(200):
            parts = ["a", "é", "*", "*", "?", "[a-b]", "[!a]", "[]a]", "[b-]", "]"]
            pattern = "".join(draw.choices(parts, k=draw.randint(1, 4))).replace("**", "*").replace("**", "*")
            found = {it.path.removeprefix("a/") for it in session.find(name=pattern)}
            assert found == set(fnmatch.filter(names, pattern)), pattern
