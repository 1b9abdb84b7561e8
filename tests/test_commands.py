"""The file commands."""

import json
import os
import time

import pytest
from harness import PATIENCE, eventually, noise, paths, run


@pytest.fixture
def cli(cluster, container):
    """Runs a command, with @ for the container. Returns its output, or its error if it must fail."""

    def call(*args, site="arden", code=0, **options):
        args = [arg.replace("@", container) if isinstance(arg, str) else arg for arg in args]
        done = cluster.run(site, *args, code=code, **options)
        return done.stderr.decode() if code else done.stdout

    return call


def test_put_cat_and_stat(cli, tmp_path):
    (file := tmp_path / "my reads.fq").write_bytes(data := noise(5 << 20))
    assert cli("put", file, "@/in/", "--meta", "sample=a=b", "--flush") == b""
    assert cli("cat", "@/in/my reads.fq") == data
    assert cli("cat", "plait://@/in/my reads.fq", "--offset=10", "--length=5") == data[10:15]
    stat = json.loads(cli("stat", "--json", "@/in/my reads.fq"))
    assert (stat["kind"], stat["size"], stat["meta"]) == ("file", len(data), {"sample": "a=b"})
    assert b"size:   5242880\n" in cli("stat", "@/in/my reads.fq")
    assert b"kind:   directory\n" in cli("stat", "@/in")
    cli("put", "-", "@/in/my reads.fq")
    assert cli("cat", "@/in/my reads.fq") == b""


def test_append_and_tail(cli, tmp_path):
    cli("append", "-", "@/log")
    assert cli("cat", "@/log") == cli("tail", "@/log") == b""
    (file := tmp_path / "lines").write_bytes(lines := b"".join(b"%d\n" % n for n in range(200_000)))
    cli("append", file, "@/log", "--meta", "k=v")
    assert cli("tail", "-n2", "@/log") == b"199998\n199999\n"
    cli("append", "-", "@/log", input=lines + b"no newline")
    cli("append", "-", "@/log", "--atomic", input=b"!")
    assert cli("cat", "@/log") == cli("tail", "-f", "--idle=0.2", "@/log") == lines * 2 + b"no newline!"
    assert cli("tail", "-n200001", "@/log") == lines + b"no newline!"
    assert json.loads(cli("stat", "--json", "@/log"))["meta"] == {"k": "v"}


def test_a_pipe_is_followed_at_another_site_while_it_is_open(cluster, container):
    with (
        cluster.spawn("corvel", "tail", "-f", f"{container}/log") as tail,
        cluster.spawn("arden", "append", "-", f"{container}/log") as append,
    ):
        for line in b"one\n", b"two\n":
            append.stdin.write(line)
            assert tail.stdout.readline() == line
        append.stdin.write(b"50%")
        append.stdin.close()
        assert tail.stdout.read(3) == b"50%"
        assert append.wait(PATIENCE) == 0
        cluster.run("brisk", "put", "-", f"{container}/log", input=b"new\n")
        assert b"replaced" in tail.stderr.readline()
        assert tail.stdout.readline() == b"new\n"


@pytest.mark.parametrize("length", [3, 9 << 20])
def test_the_start_of_a_piped_line_waits_for_its_end(cluster, container, arden, cli, length):
    with cluster.spawn("arden", "append", "-", f"{container}/log") as append:
        append.stdin.write(b"one\n" + b"x" * length)
        eventually(lambda: arden.get_many(["log"]) == [b"one\n"])
        time.sleep(2.5)
        cli("append", "-", "@/log", input=b"other\n")
        append.stdin.close()
        assert append.wait(PATIENCE) == 0
    assert cli("cat", "@/log") == b"one\nother\n" + b"x" * length


def test_a_killed_put_leaves_the_old_file(cluster, container, cli):
    cli("put", "-", "@/f", input=b"old")
    with cluster.spawn("arden", "put", "-", f"{container}/f") as put:
        put.stdin.write(noise(20 << 20))
    assert cli("cat", "@/f") == b"old"


def test_ls(cli, arden):
    arden.put_many([("a/b/c", b"123"), ("a/d", b""), ("e", b"")])
    arden.close()
    assert cli("ls", "@") == b"a/\ne\n"
    assert cli("ls", "@/a") == cli("ls", "@/a/") == b"a/b/\na/d\n"
    assert cli("ls", "-r", "@/a") == b"a/b/c\na/d\n"
    assert cli("ls", "-l", "@/a/b/c").split()[:3] == [b"file", b"0644", b"3"]
    assert [json.loads(line)["path"] for line in cli("ls", "--json", "@").splitlines()] == ["a", "e"]
    assert "no write to the container" in cli("ls", "@-empty", code=1)
    assert "no such file" in cli("ls", "@/missing", code=1)


def test_odd_names_stay_text(cli, container):
    name = b"new\nline \x1b[2J \xff \\ \xc3\xa9"
    cli("put", "-", remote := container.encode() + b"/" + name, "--meta", "k=\x1b\n", input=b"x")
    shown = "new\\nline \\x1b[2J \\xff \\\\ é\n".encode()
    assert cli("ls", "@") == shown
    assert cli("watch", "@", "--idle=0.2") == b"write " + shown
    assert cli("ls", "-0", "@") == name + b"\0"
    assert bytes(json.loads(cli("ls", "--json", "@"))["path_bytes"]) == name
    assert b"\x1b" not in cli("stat", remote)
    assert "\x1b" not in cli("cat", remote + b"2", code=1)


def test_mv_and_rm(cli, arden):
    arden.put_many((name, b"") for name in ["f", "g", "d/1", "d/sub/2", "d2/3"])
    arden.close()
    cli("mv", "@/f", "@/d/")
    cli("mv", "@/d", "@/e")
    assert cli("ls", "-r", "@") == b"d2/3\ne/1\ne/f\ne/sub/2\ng\n"
    assert "not empty" in cli("mv", "@/e", "@/d2", code=1)
    assert "one container" in cli("mv", "@/g", "other/g", code=1)
    assert "rm -r" in cli("rm", "@/e", code=1)
    assert "whole container" in cli("rm", "-r", "@/", code=1)
    for args in ["@/g"], ["@/missing"], ["-r", "@/e"]:
        cli("rm", *args)
    assert cli("ls", "-r", "@") == b"d2/3\n"
    cli("rm", "-r", "@")
    assert cli("ls", "@") == b""


def test_tokens_and_cuts_cross_sites(cli):
    first = cli("put", "--token", "-", "@/f", input=b"one").decode()
    cut = cli("cut").decode().strip()
    assert cli("cat", "--after", first, "@/f", site="corvel") == b"one"
    cli("wait", cli("put", "--token", "-", "@/f", input=b"two").decode(), site="brisk")
    assert cli("cat", "@/f", site="brisk") == b"two"
    assert cli("cat", "--cut", cut, "@/f", site="brisk") == b"one"
    event = json.loads(cli("watch", "@", "--since", cut, "--json", "--idle=0.2", site="brisk"))
    assert (event["event"], event["path"], event["size"]) == ("write", "f", 3)
    heading, *rows = cli("cut", "--writers").decode().splitlines()
    assert heading.split() == ["HOME", "LANE", "WRITERS", "POSITION"]
    assert any(row.startswith("arden-") and int(row.split()[-1]) > 0 for row in rows)


def test_watch(cluster, container, arden):
    with cluster.spawn("brisk", "watch", f"{container}/out") as watch:
        arden.put("out/a", b"")
        assert watch.stdout.readline() == b"write out/a\n"
        arden.delete("out/a")
        assert watch.stdout.readline() == b"delete out/a\n"


def test_status(cluster, cli):
    eventually(lambda: cluster.status("brisk")["caught_up"], "brisk to catch up")
    text = cli("status", site="brisk").decode()
    assert all(word in text for word in ["site brisk", "brisk-2", "arden", "corvel", "unflushed"])
    with cluster.spawn("brisk", "status", "--watch", "--json") as status:
        assert [json.loads(status.stdout.readline())["site"] for _ in range(2)] == ["brisk"] * 2


@pytest.mark.parametrize("command", [["cat"], ["tail", "-f"], ["ls"], ["watch"], ["stat"]], ids=" ".join)
def test_a_closed_pipe_ends_a_command_quietly(cluster, container, arden, command):
    arden.put("f", noise(1 << 20))
    arden.close()
    reading, writing = os.pipe()
    os.close(reading)
    with cluster.spawn("arden", *command, f"{container}/f", stdout=writing) as process:
        os.close(writing)
        assert (process.wait(PATIENCE), process.stderr.read()) == (141, b"")


def test_mistakes_are_explained(cli, arden, tmp_path):
    arden.put("dir/f", b"")
    arden.publish()
    for code, message, *args in [
        (1, "no such file", "cat", "@/missing"),
        (1, "is a directory", "cat", "@/dir"),
        (1, "names a directory", "put", "-", "@"),
        (1, "No such file", "put", tmp_path / "absent", "@/f"),
        (1, "cp -r", "put", tmp_path, "@/f"),
        (1, "metadata may be", "put", "-", "@/f", "--meta", "k=" + "v" * 70_000),
        (2, "KEY=VALUE", "put", "-", "@/f", "--meta", "k"),
        (2, "'..'", "put", "-", "@/../f"),
        (2, "container name", "ls", "/absolute"),
        (2, "tok_", "wait", "nonsense"),
    ]:
        assert message in cli(*args, code=code)
    assert paths(arden.list(recursive=True)) == ["dir/f"]


def test_every_command_has_help():
    commands = run("--help").stdout.decode().split("Commands:\n")[1].split("\n\n")[0].splitlines()
    for name in {line.split()[0] for line in commands} - {"help"}:
        assert f"Usage: plait {name}" in run(name, "--help").stdout.decode()
