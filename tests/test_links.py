"""Links and kinds mean the same to the command line, Python and fsspec as to a mount's kernel."""

import os

import fsspec
import plait
import pytest
from harness import PATIENCE, paths

FILES = {"run/log": b"log", "run/sub/deep": b"deep", "top": b"top"}
LINKS = {
    "to-file": "run/log",
    "to-dir": "run",
    "to-sub": "./run//sub/",
    "chain": "to-dir/../to-file",
    # `..` leaves the link's target, and not the link.
    "physical": "to-sub/../log",
    "run/up": "..",
    "dangling": "run/new",
    "gap": "none/../top",
    "below-file": "top/x",
    "loop": "loop",
}
NAMES = [
    *FILES,
    *LINKS,
    *("run", "empty", "fresh", "to-dir/log", "to-dir/fresh", "to-sub/deep", "run/up/run/up/chain"),
    *("top/", "top/x", "to-file/", "to-file/x", "to-dir/", "run/", "dangling/x", "loop/x"),
]
REFUSED = "refused"


def plant(session, top):
    session.put_many((f"{top}/{name}", data) for name, data in FILES.items())
    for name, target in LINKS.items():
        session.symlink(target, f"{top}/{name}")
    for name in "empty", "run", "run/sub":
        session.mkdir(f"{top}/{name}")


def tree(session, top):
    def content(stat):
        return session.readlink(stat.path) if stat.is_symlink else stat.is_dir or session.get(stat.path)

    return {stat.path.removeprefix(top): content(stat) for stat in session.list(top, recursive=True)}


def attempt(call, *args):
    try:
        return call(*args)
    except (OSError, plait.InvalidError):
        return REFUSED


def read(path):
    with open(path, "rb") as file:
        return file.read()


def write(opened):
    with opened as file:
        file.write(b"new")


@pytest.fixture
def fs(cluster):
    return fsspec.filesystem(
        "plait", config=cluster.config("arden"), timeout=PATIENCE, skip_instance_cache=True
    )


@pytest.fixture
def command(cluster):
    def run(*args):
        done = cluster.run("arden", *args, input=b"new", code=None)
        assert done.returncode in (0, 1), done.stderr
        return REFUSED if done.returncode else done.stdout

    return run


def test_every_interface_reads_what_the_kernel_reads(arden, container, mount, fs, command, tmp_path):
    plant(arden, "t")
    arden.publish()
    root = mount()

    def download(name):
        return command("cp", f"plait://{container}/{name}", tmp_path / "copy") or read(tmp_path / "copy")

    readers = {
        "cat": lambda name: command("cat", f"{container}/{name}"),
        "tail": lambda name: command("tail", f"{container}/{name}"),
        "cp": download,
        "get": arden.get,
        "get_many": lambda name: arden.get_many([name, "t/top"])[0] or REFUSED,
        "chunks": lambda name: b"".join(arden.chunks(name)),
        "fs.cat_file": lambda name: fs.cat_file(f"{container}/{name}"),
    }
    names = [f"t/{name}" for name in NAMES]
    expected = {name: attempt(read, f"{root}/{name}") for name in names}
    assert (expected["t/physical"], expected["t/gap"]) == (b"log", REFUSED)
    for how, reader in readers.items():
        assert {name: attempt(reader, name) for name in names} == expected, how

    for name in "t/to-dir", "t/to-dir/", "t/to-dir/sub", "t/run/up/to-sub":
        listed = [f"{name.rstrip('/')}/{entry}" for entry in sorted(os.listdir(f"{root}/{name}"))]
        assert command("ls", "-0", f"{container}/{name}").decode().split("\0")[:-1] == listed
        assert fs.ls(f"{container}/{name}", detail=False) == [f"{container}/{it}" for it in listed]
    followed = command("tail", "-f", "--idle=0.1", f"{container}/t/chain")
    assert followed == b"log"


def unlink(path):
    """As in `plait rm`, an empty directory can go and a missing file is no error."""
    try:
        os.unlink(path)
    except IsADirectoryError:
        os.rmdir(path)
    except FileNotFoundError:
        pass


@pytest.mark.parametrize("act", ["put", "append", "rm", "mv from", "mv onto", "mv directory onto"])
def test_every_interface_writes_what_the_kernel_writes(arden, container, mount, fs, command, act):
    def moving(move):
        other = {"mv from": "moved", "mv onto": "top", "mv directory onto": "empty"}.get(act)
        order = -1 if act == "mv from" else 1
        return lambda name, top: move(*[f"{top}/{other}", name][::order])

    remote = f"{container}/{{}}".format
    local = lambda name: f"{root}/{name}"  # noqa: E731
    ways = {
        "put": [
            lambda name, _: write(open(local(name), "wb")),  # noqa: SIM115
            lambda name, _: command("put", "-", remote(name)),
            lambda name, _: write(arden.writer(name)),
            lambda name, _: fs.pipe_file(remote(name), b"new"),
        ],
        "append": [
            lambda name, _: write(open(local(name), "ab")),  # noqa: SIM115
            lambda name, _: command("append", "-", remote(name)),
            lambda name, _: write(fs.open(remote(name), "ab")),
        ],
        "rm": [lambda name, _: unlink(local(name)), lambda name, _: command("rm", remote(name))],
    }.get(act) or [
        moving(lambda a, b: os.rename(local(a), local(b))),
        moving(arden.rename),
        moving(lambda a, b: command("mv", remote(a), remote(b))),
    ]
    # To `plait mv`, a target that ends in `/` is a directory to move into.
    names = [name for name in NAMES if not (act.endswith("onto") and name.endswith("/"))]
    for way in range(len(ways)):
        for number in range(len(names)):
            plant(arden, f"{way}-{number}")
    arden.publish()
    root = mount()
    outcomes = []
    for way, call in enumerate(ways):
        outcomes.append({})
        for number, name in enumerate(names):
            top = f"{way}-{number}"
            is_refused = attempt(call, f"{top}/{name}", top) == REFUSED
            arden.wait_for(
                (fs.session(container).token(), os.getxattr(root, "user.plait.token").decode())[not way]
            )
            arden.publish()
            with plait.connect(fs.storage_options["config"], container) as fresh:
                outcomes[way][name] = is_refused, tree(fresh, top)
        assert outcomes[way] == outcomes[0], f"way {way}"
    assert {is_refused for is_refused, _ in outcomes[0].values()} == {False, True}


def test_a_link_out_of_the_container_is_refused(cluster, container, arden):
    arden.symlink("/etc", "absolute")
    arden.symlink("..", "above")
    arden.publish()
    for name in "absolute", "absolute/x", "above/x":
        for command in ["put", "-"], ["append", "-"], ["cat"]:
            refused = cluster.run("arden", *command, f"{container}/{name}", code=1)
            assert b"leaves the container" in refused.stderr
    cluster.run("arden", "rm", f"{container}/above")
    assert paths(cluster.connect("arden", container).list(recursive=True)) == ["absolute"]


def test_rm_r_never_deletes_through_the_last_link(cluster, container, arden):
    plant(arden, "t")
    arden.publish()
    before = tree(arden, "t")
    for name in "t/to-dir/", "t/top/", "t/run/up/", "":
        cluster.run("arden", "rm", "-r", f"{container}/{name}", code=1)
    for name in "t/to-dir/sub", "t/to-dir":
        cluster.run("arden", "rm", "-r", f"{container}/{name}")
    gone = before.keys() - tree(cluster.connect("arden", container), "t").keys()
    assert gone == {"/to-dir", "/run/sub", "/run/sub/deep"}


@pytest.mark.parametrize("source", ["local", "remote"])
def test_a_copy_never_swaps_a_file_and_a_directory(cluster, container, arden, tmp_path, source):
    for name in "run", "top/x", "to-dir/log", "to-file", "fresh":
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(b"new")
    arden.upload(tmp_path, "source")
    plant(arden, "t")
    arden.publish()
    before, source = tree(arden, "t"), tmp_path if source == "local" else f"plait://{container}/source"

    def copy(target, code):
        return cluster.run("arden", "cp", "-r", source, f"plait://{container}/{target}", code=code).stderr

    for target in "t/top", "t/top/below", "t/to-file", "t/dangling":
        assert b"not a directory" in copy(target, 1)
    assert b"5 files were not copied" in copy("t", 1)
    assert tree(cluster.connect("arden", container), "t") == before | {"/to-file": b"new", "/fresh": b"new"}
    copy("t/to-sub", 0)
    assert cluster.connect("arden", container).get("t/run/sub/top/x") == b"new"


def test_a_plain_put_never_hides_a_directory(cluster, container, arden, mount, fs, tmp_path):
    # Between the file and the directory's entries lie more names than one page has.
    arden.put_many([("a/x", b"x"), ("b/x", b"x"), *((f"b.{number}", b"") for number in range(600))])
    arden.put_many([("a", b"hidden"), ("b", b"hidden")])
    arden.publish()
    assert read(mount() / "a/x") == b"x"
    assert arden.stat("a").is_dir and fs.isdir(f"{container}/a")
    assert cluster.run("arden", "ls", f"{container}/a").stdout == b"a/x\n"
    refused = cluster.run("arden", "cp", "-r", f"plait://{container}", tmp_path, code=1).stderr
    assert refused.count(b"is hidden by a directory") == 2
    assert read(tmp_path / "a/x") == read(tmp_path / "b/x") == b"x"

    assert cluster.run("arden", "cat", f"{container}/a").stdout == b"hidden"
    cluster.run("arden", "rm", f"{container}/a")
    assert cluster.connect("arden", container).get_many(["a", "a/x"]) == [None, b"x"]


def test_a_follower_goes_where_a_link_leads_now(arden):
    arden.put_many({"1/log": b"one", "2/log": b"two", "other": b"three"})
    follower = arden.follow("latest/log", timeout=PATIENCE)
    for target, link, expected in (
        ("1", "latest", b"one"),
        ("2", "latest", b"two"),
        ("../other", "2/log", b"three"),
    ):
        arden.symlink(target, "new")
        arden.rename("new", link)
        assert next(follower) == expected
    arden.append("other", b"!")
    assert (next(follower), follower.restarts) == (b"!", 2)
