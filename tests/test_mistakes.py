"""The mistakes of a first deployment get errors that name their cause."""

import fsspec
import pytest
from deployments import Deployment, loopback_network
from harness import PATIENCE, eventually, run


@pytest.fixture
def deployment(tmp_path):
    """Two sites, none of whose nodes runs yet."""
    network = loopback_network()
    with Deployment(tmp_path / "my cluster") as made:
        made.sites = [
            f"--site=arden={network}1,{network}2,{network}3",
            f"--site=brisk={network}4,{network}5",
        ]
        made.plait("init", made.dir, *made.sites)
        yield made


def error(*args, code=1):
    return run(*args, code=code).stderr.decode()


def test_a_file_of_the_wrong_kind_is_named(deployment):
    client, node, topology = (deployment.dir / f"{f}.toml" for f in ("arden", "arden-0/node", "topology"))
    assert "this is a node's file (NODE/node.toml), not a client file" in error("--config", node, "status")
    assert "this is a topology (topology.toml), not a client file" in error("--config", topology, "status")
    assert "this is a client file (SITE.toml), not a node's file" in error("node", "--config", client)
    for wrong in client, deployment.dir.parent:
        assert "not a deployment directory" in error("admin", "apply", wrong)
        assert "not a deployment directory" in error("credential", wrong, "arden", "kim", "--read=c")


def test_a_host_name_to_listen_on_is_explained(deployment):
    file = deployment.dir / "arden-0/node.toml"
    file.write_text(file.read_text().replace('bind = "', 'bind = "host'))
    assert "line 3: `bind` is a socket address in numbers" in error("node", "--config", file)


def test_settings_that_cannot_be_meant_make_no_deployment(tmp_path):
    init = ["init", tmp_path / "new", "--site=arden=a0.invalid,a1.invalid"]
    assert "only 500 bytes" in error(*init, "--space-limit=500", code=2)
    assert "whole path" in error(*init, "--data=~/plait")
    assert "whole path" in error(*init, "--data=$SCRATCH/plait")
    assert "30 days" in error(*init, "--repair-after=10M", code=2)
    assert not (tmp_path / "new").exists()


def test_growing_without_the_data_folder_of_init_is_pointed_out(tmp_path):
    run("init", tmp_path / "new", "--site=arden=a0.invalid,a1.invalid", "--data=/srv/plait")
    grow = ["grow", tmp_path / "new"]
    assert "without --data" not in error(*grow, "--site=arden=a2.invalid", "--data=/srv/plait", code=0)
    assert "without --data" in error(*grow, "--site=arden=a3.invalid", code=0)


def test_tokens_and_cuts_are_told_apart(cluster, container):
    token = cluster.run("arden", "put", "--token", "-", f"{container}/f").stdout.decode().strip()
    cut = cluster.run("arden", "cut").stdout.decode().strip()
    assert "this is a cut" in error("cat", "--after", cut, f"{container}/f", code=2)
    assert "this is a token" in error("cat", "--cut", token, f"{container}/f", code=2)


def test_a_lone_node_and_the_wrong_node_are_explained(deployment, tmp_path):
    def says(cause, client):
        return lambda: cause in error("--config", client, "ls", "--timeout=5", "c")

    deployment.start("arden-0", "brisk-0", "brisk-1")
    eventually(says("most of its site is down", deployment.dir / "arden.toml"))

    brisk = (deployment.dir / "brisk.toml").read_text()
    (misled := tmp_path / "misled.toml").write_text(brisk.replace('site = "brisk"', 'site = "arden"'))
    eventually(says('`site` is "arden": the wrong node answers', misled))

    run("init", tmp_path / "other", *deployment.sites)
    eventually(says("different clusters", tmp_path / "other/brisk.toml"))


@pytest.mark.parametrize(
    ("lines", "cause"),
    [
        (["a0 a1", "a2 a3"], "give it a line of its own"),
        (["127.0.0.11 127.0.0.12", "127.0.0.13 127.0.0.14"], "give it a line of its own"),
        (["a0 slots=4", "a1 slots=4", "a2 slots=8"], "not a machine's label"),
        (["a0:1 rack1", "a0:2 Rack1"], "at least two machines"),
        (["a0:1 box", "a0:2", "a1"], "are on one host"),
        (["127.0.0.11:1 box", "127.0.0.11:2"], "are on one host"),
        (["a0:1 disk1", "A0:2 disk2", "a1"], "are on one host"),
        (["a0:1", "a0.lab.invalid:2"], "are on one host"),
        (["localhost:1", "127.0.0.1:2"], "are on one host"),
        (["[fd00::1]:1", "[fd00:0::1]:2"], "are on one host"),
    ],
)
def test_a_slip_in_the_hosts_file_makes_no_deployment(tmp_path, lines, cause):
    (tmp_path / "hosts").write_text("".join(f"arden {line}\n" for line in lines))
    assert cause in error("init", tmp_path / "new", "--hosts", tmp_path / "hosts")
    assert not (tmp_path / "new").exists()


def test_a_node_that_is_added_to_a_host_takes_its_label(tmp_path):
    def add(command, text, code=0):
        (tmp_path / "hosts").write_text(text)
        return error(command, tmp_path / "new", "--hosts", tmp_path / "hosts", code=code)

    add("init", "arden a0 rack1\narden a1 rack1\narden a2\narden a2-fast a2\n")
    assert "are on one host" in add("grow", "arden a0:7401", code=1)
    add("grow", "arden a0:7401 RACK1")
    assert (tmp_path / "new/topology.toml").read_text().count('machine = "rack1"') == 3


def test_an_edit_that_splits_a_host_is_not_applied(new_cluster):
    cluster = new_cluster("--sites=arden", "--nodes=2")
    file = cluster.dir / "topology.toml"
    file.write_text(file.read_text().replace("version = 1", "version = 2").replace("machine =", "#", 1))
    assert b"are on one host" in cluster.admin("apply", "--yes", code=1).stderr


def test_credentials_state_their_scope(deployment):
    issue = ["credential", deployment.dir, "arden", "kim"]
    assert "--write-all" in error(*issue, code=2)
    assert "--write-all" in error(*issue, "--expires=90d", code=2)
    assert b"kim" not in run("admin", "credentials", deployment.dir).stdout
    run(*issue, "--write-all")
    assert run("admin", "credentials", deployment.dir).stdout.endswith(b"valid\twrite all\n")


def test_revoking_what_was_never_issued_fails(cluster, container):
    register = cluster.dir / "authority.register"
    run("credential", cluster.dir, "arden", container, "--read", container)
    before = register.read_text()
    for which in [container.upper()], ["--key", "0123456789abcdef"]:
        assert b"nothing was revoked" in cluster.admin("revoke", *which, code=1).stderr
    assert b"is a node" in cluster.admin("revoke", "arden-0", code=1).stderr
    assert register.read_text() == before
    cluster.admin("revoke", "--unlisted", container.upper())
    assert container.upper() in register.read_text()


def test_a_mistyped_container_is_not_taken_for_an_empty_one(cluster, container, tmp_path):
    for command in [
        ["ls", container],
        ["ls", "-r", f"{container}/dir"],
        ["stat", container],
        ["snapshot", "create", container, "nightly"],
        ["cat", f"{container}/f"],
        ["cp", "-r", f"plait://{container}", tmp_path / "copy"],
        ["cp", "-r", f"plait://{container}", f"plait://{container}-2"],
    ]:
        assert f"no write to the container {container}" in error(
            "--config", cluster.config("arden"), *command
        )
    cluster.run("arden", "put", "-", f"{container}/f")
    cluster.run("arden", "rm", f"{container}/f")
    assert cluster.run("arden", "ls", container).stdout == b""


def test_a_session_does_not_take_a_mistyped_container_for_an_empty_one(arden, tmp_path):
    for call in [
        arden.list,
        lambda: arden.list("dir", recursive=True),
        lambda: arden.view().list(),
        lambda: arden.stat(""),
        lambda: arden.download("", tmp_path / "copy"),
        lambda: arden.create_snapshot("nightly"),
        arden.flush_site,
        arden.site_token,
    ]:
        with pytest.raises(FileNotFoundError, match="nothing has been written"):
            call()
    assert not arden.exists("")
    watch = arden.watch(timeout=PATIENCE)
    arden.put("f", b"")
    assert next(watch).path == "f"
    arden.delete("f")
    assert (list(arden.list()), arden.exists("")) == ([], True)


def test_a_delete_does_not_make_a_mistyped_container_known(cluster, container, arden):
    for options in [], ["-r"]:
        assert b"no write" in cluster.run("arden", "rm", *options, f"{container}/x").stderr
    fs = fsspec.filesystem("plait", config=cluster.config("arden"))
    for recursive in False, True:
        arden.delete("x", recursive=recursive)
        fs.rm(f"{container}/x", recursive=recursive)
    arden.publish()
    assert "no write" in error("--config", cluster.config("arden"), "ls", container)


def test_a_client_file_may_be_pasted_with_an_indent(cluster, tmp_path):
    lines = cluster.config("arden").read_text().splitlines()
    (tmp_path / "pasted.toml").write_text("".join(f"  \t{line} \n" for line in lines))
    assert run("--config", tmp_path / "pasted.toml", "cut").stdout.startswith(b"cut_")
