"""What earlier releases stored opens whole: data, indexes, configuration, keys, tokens and cut strings."""

import itertools
import json
import os
import re
import shutil
import tarfile

import pytest
from deployments import Deployment, loopback_network
from harness import eventually, noise
from recording import FOLDER, NETWORK, SITES, describe, describe_the_past

RELEASES = [f"0.{minor}.0" for minor in range(1, 14)]


def unpack(version, folder):
    """Only the addresses change, as they do when an operator moves the machines."""
    with tarfile.open(FOLDER / f"{version}.tar.gz") as archive:
        for member in filter(tarfile.TarInfo.isfile, archive):
            (path := folder / member.name).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(archive.extractfile(member).read())
            path.chmod(member.mode)
    network = loopback_network()
    for path in folder.rglob("*.toml"):
        text = path.read_text().replace(NETWORK, network)
        path.write_text(re.sub(r"(?m)^version = \d+$", "version = 99", text))
    return json.loads((folder / "expected.json").read_text())


def check(found, recorded):
    """A directory's time follows its entries, which these releases wrote after it."""
    for entry, then in zip(found, recorded, strict=True):
        has_entries = any(it["path"].startswith(then["path"] + "/") for it in recorded)
        if has_entries and then["mtime_ns"] < entry["mtime_ns"] < then["mtime_ns"] + 60 * 10**9:
            then = {**then, "mtime_ns": entry["mtime_ns"]}
        assert entry == then


@pytest.mark.parametrize("version", RELEASES)
def test_a_deployment_of_a_release_opens_whole_and_goes_on(version, tmp_path):
    expected = unpack(version, tmp_path)
    with Deployment(tmp_path) as deployment:
        deployment.start(*deployment.nodes())
        deployment.settle(*SITES)
        for site in SITES:
            deployment.run(site, "wait", expected["token"])
            check(describe(deployment, site), expected["files"])
            check(describe(deployment, f"{site}.admin", "--cut", expected["cut"]), expected["at_cut"])
        for node in deployment.nodes():
            assert not re.search("starts empty|replica failed|damaged|torn", deployment.log(node))

        deployment.plait("credential", tmp_path, "brisk", "newcomer", "--read", "sample")
        token = deployment.text("arden", "append", "--token", "-", "sample/log", input=b"line 4\n")
        lines = deployment.text("brisk.newcomer", "cat", "--after", token, "sample/log").splitlines()
        assert lines == [f"line {turn}" for turn in range(5)]


@pytest.mark.parametrize("version", RELEASES[1:])
def test_snapshots_rights_revocations_and_quotas_stay_in_force(version, tmp_path):
    unpack(version, tmp_path)
    with Deployment(tmp_path) as deployment:
        deployment.start(*deployment.nodes())
        deployment.settle(*SITES)
        for client in ("arden.reader", "brisk"):
            assert deployment.text(client, "cat", "other@named/kept") == "only in the snapshot"
        assert b"denied" in deployment.run("arden.reader", "ls", "sample", code=1).stderr
        assert b"revoked" in deployment.run("arden.gone", "ls", "sample", code=1).stderr
        assert b"quota" in deployment.run("brisk", "put", "-", "small/file", input=noise(2000), code=1).stderr
        assert re.search(rb"gone\t.*revoked", deployment.plait("admin", "credentials", tmp_path).stdout)


def test_a_rename_that_0_3_0_disowned_comes_back_at_every_site(tmp_path):
    unpack("0.3.0-disowned", tmp_path)
    with Deployment(tmp_path) as deployment:
        deployment.start(*deployment.nodes())
        deployment.settle(*SITES)
        for site in SITES:
            files = {path: deployment.text(site, "cat", f"sample/{path}") for path in ["g", "later", "other"]}
            assert files == {"g": "bytes", "later": "behind it", "other": "bytes"}
            assert deployment.text(site, "ls", "sample").split() == list(files)


@pytest.mark.parametrize("index", ["kept", "rebuilt"])
def test_a_file_that_was_repaired_after_a_loss_outlasts_the_upgrade(index, tmp_path):
    unpack("0.3.0-repaired", tmp_path)
    expected = dict.fromkeys(["rewritten", "emptied", "truncated", "patched"], "repaired")
    expected["untouched"] = "the earlier contents"
    with Deployment(tmp_path) as deployment:
        for node in deployment.nodes("arden") if index == "rebuilt" else []:
            shutil.rmtree(tmp_path / node / "data/index")
        deployment.start(*deployment.nodes("arden"))
        deployment.settle("arden")
        assert {name: deployment.text("arden", "cat", f"sample/{name}") for name in expected} == expected
        for name, text in expected.items():
            deployment.run("arden", "mv", f"sample/{name}", "sample/moved")
            assert deployment.text("arden", "cat", "sample/moved") == text
        assert deployment.text("arden", "ls", "sample").split() == ["moved"]


@pytest.mark.parametrize("index", ["kept", "rebuilt"])
def test_history_conflicts_and_lost_writes_outlast_the_upgrade(index, tmp_path):
    expected = unpack("0.12.0-past", tmp_path)
    assert all(expected.values())
    with Deployment(tmp_path) as deployment:
        for node in deployment.nodes() if index == "rebuilt" else []:
            shutil.rmtree(tmp_path / node / "data/index")
        deployment.start(*deployment.nodes())
        deployment.settle(*SITES)
        eventually(lambda: all(deployment.status(it)["floor"]["history_bytes"] for it in SITES), "sweeps")
        for site in SITES:
            assert describe_the_past(deployment, site) == expected


def refusal(deployment, node, *options):
    """The files that a node names as it refuses its upgrade. Its directory must keep its version."""
    identity = deployment.dir / node / "data/identity"
    before = identity.read_text()
    said = deployment.plait("node", "--config", deployment.dir / node / "node.toml", *options, code=1).stderr
    assert b"--confirm-upgrade" in said and identity.read_text() == before
    return re.findall(r'(?m)^ +"(.*)": (.*)', said.decode())


def test_an_upgrade_names_the_hard_links_of_0_6_0_and_waits_for_a_confirmation(tmp_path):
    unpack("0.6.0-linked", tmp_path)
    (top := tmp_path / "mount").mkdir()
    with Deployment(tmp_path) as deployment:
        why = "it will no longer share a lock with its hard links"
        for node, options in zip(deployment.nodes(), itertools.cycle([[], ["--check-upgrade"]])):
            assert refusal(deployment, node, *options) == [("sample/first", why), ("sample/second", why)]
        deployment.start(*deployment.nodes(), env={**os.environ, "PLAIT_CONFIRM_UPGRADE": "1"})
        deployment.settle(*SITES)
        deployment.stop(*deployment.nodes())
        deployment.start(*deployment.nodes())
        deployment.settle(*SITES)
        script = "cd $0 && cmp first second && ln -f first third && mv third second"
        script += " && flock first flock -n -E 0 second echo granted"
        second = deployment.text("arden", "run", "sample", top, "--", "sh", "-c", script, top)
        assert not second, "two holders"


def test_an_upgrade_from_0_7_0_names_the_repairs_that_it_brings_back(tmp_path):
    """0.7.0 would have changed nothing in this sample but its version."""
    unpack("0.3.0-repaired", tmp_path)
    with Deployment(tmp_path) as deployment:
        node = deployment.nodes("arden")[0]
        identity = tmp_path / node / "data/identity"
        deployment.plait("node", "--config", tmp_path / node / "node.toml", "--check-upgrade")
        assert "format 4" in identity.read_text()
        deployment.start(node)
        eventually(lambda: "serving" in deployment.log(node), "the node to start")
        deployment.stop(node)
        text = re.sub(r"format \d+", "format 7", identity.read_text().rpartition("checksum")[0])
        identity.write_text(f"{text}checksum {crc32c(text.encode()):08x}\n")
        named = [name for name, _ in refusal(deployment, node)]
        assert named == ["sample/patched", "sample/truncated"]


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF
