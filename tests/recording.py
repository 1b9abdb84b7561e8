"""Records a whole deployment with one release, for later ones to open.

    python tests/recording.py PLAIT [disowned | linked | past | repaired]

It writes tests/samples/VERSION.tar.gz, once for each release. With `disowned`, and the program of 0.3.0, it
writes a deployment in which that release has given up a rename. With `linked` it writes one with hard links,
with `past` one with history, conflicts and a lost write below its floor,
and with `repaired` one whose files were repaired in place after a declared loss.
A sample is never recorded again. Its keys were made for it, and open nothing else.
"""

import contextlib
import hashlib
import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import plait
from deployments import Deployment
from harness import eventually, noise

FOLDER = Path(__file__).with_name("samples")
NETWORK = "127.201.0."
SITES = ("arden", "brisk")


def describe(deployment, client, *options):
    """Everything that can be read of the container."""
    listing = deployment.text(client, "ls", "-r", "--json", *options, "sample")
    entries = [json.loads(line) for line in listing.splitlines()]
    for entry in entries:
        if entry["kind"] == "file":
            data = deployment.run(client, "cat", *options, f"sample/{entry['path']}").stdout
            entry["sha256"] = hashlib.sha256(data).hexdigest()
    return entries


def write_files(deployment, scratch):
    """Returns what a reader should find, and a cut and a token from along the way."""

    def write(site, command, path, data, *options):
        return deployment.text(
            site, command, "--flush", "--token", *options, "-", f"sample/{path}", input=data
        )

    tree = scratch / "tree"
    (tree / "empty").mkdir(parents=True)
    (tree / "run.sh").write_text("#!/bin/sh\n")
    (tree / "run.sh").chmod(0o755)
    (tree / "link").symlink_to("run.sh")
    deployment.run("arden", "cp", "-r", tree, "plait://sample/tree")
    write("arden", "put", "plain", noise(3000), "--meta", "sample=NA12878")
    write("arden", "put", "staged", b"ACGT" * 200_000)
    write("arden", "put", "replaced", b"old")
    write("brisk", "put", "doomed", noise(20_000))
    write("brisk", "put", "before/é", b"moved")
    token = ""
    for turn, site in enumerate(SITES * 2):
        token = write(
            site, "append", "log", f"line {turn}\n".encode(), *(["--after", token] if token else [])
        )
    deployment.settle(*SITES)
    cut = deployment.text("arden", "cut")
    at_cut = describe(deployment, "arden", "--cut", cut)
    deployment.run("arden", "mv", "sample/before", "sample/after")
    deployment.run("arden", "mv", "sample/plain", "sample/renamed")
    deployment.run("arden", "rm", "sample/doomed")
    token = write("brisk", "put", "replaced", b"new")
    deployment.settle(*SITES)
    return {"cut": cut, "at_cut": at_cut, "token": token, "files": describe(deployment, "arden")}


def use_what_came_after_0_1(deployment, has_history):
    """Leaves a snapshot below a floor, packs, revocations, a quota and an audit log on the disks."""
    folder, nodes = deployment.dir, deployment.nodes()
    files = {path: path.read_text() for path in folder.glob("*/node.toml")}
    for path, text in files.items():
        path.write_text(text + 'retention = "1s"\n')
    deployment.start(*nodes)
    deployment.settle(*SITES)
    deployment.plait("credential", folder, "arden", "reader", "--read", "other", "--expires", "2200-01-01")
    deployment.plait("credential", folder, "arden", "gone", "--write", "other")
    deployment.plait("admin", "revoke", folder, "gone")
    deployment.plait("admin", "quota", folder, "small", "--bytes", "1KiB")
    if has_history:
        deployment.plait("admin", "history", folder, "other", "0")
    deployment.run("arden", "put", "-", "other/kept", input=b"only in the snapshot")
    deployment.run("arden", "snapshot", "create", "other", "named")
    deployment.run("arden", "put", "--flush", "-", "other/dead", input=noise(2_000_000))
    deployment.run("arden", "rm", "-r", "other")

    def is_swept(site):
        return all(node["freed_bytes"] >= 2_000_000 for node in deployment.status(site)["nodes"])

    eventually(lambda: all(map(is_swept, SITES)), "reclaiming")
    deployment.stop(*nodes)
    for path, text in files.items():
        path.write_text(text)


def make_it_disown_a_rename(deployment):
    """Arden comes back from a backup with a rename that never left it, after a wipe."""
    folder, nodes = deployment.dir, deployment.nodes()
    arden, brisk = deployment.nodes("arden"), deployment.nodes("brisk")
    for path in folder.glob("*/node.toml"):
        path.write_text(path.read_text() + 'retention = "1s"\n')

    def let_the_floor_pass(path):
        deployment.run("brisk", "put", "--flush", "-", path, input=b"bytes")
        deployment.settle(*SITES)

        def has_passed(site):
            floor = deployment.status(site)["floor"]
            return floor["in_window_bytes"] == floor["overdue_bytes"] == 0

        eventually(lambda: all(map(has_passed, SITES)), "the floor")

    deployment.start(*nodes)
    let_the_floor_pass("sample/f")
    deployment.stop(*brisk)
    deployment.run("arden", "mv", "sample/f", "sample/g")
    deployment.run("arden", "put", "-", "sample/later", input=b"behind it")
    deployment.stop(*arden)
    for node in arden:
        (folder / node / "data").rename(folder / node / "backup")
    deployment.start(*nodes)
    let_the_floor_pass("sample/other")
    deployment.stop(*arden)
    for node in arden:
        shutil.rmtree(folder / node / "data")
        (folder / node / "backup").rename(folder / node / "data")
    deployment.start(*arden)
    eventually(lambda: all("giving up batches" in deployment.log(node) for node in arden), "the verdict")
    eventually(lambda: deployment.status("arden")["missing"], "the loss")
    deployment.stop(*nodes)


def make_hard_links(deployment, scratch):
    deployment.start(*deployment.nodes())
    deployment.settle(*SITES)
    (top := scratch / "mount").mkdir()
    script = "cd $0 && echo bytes > first && ln first second"
    deployment.run("arden", "run", "--flush", "sample", top, "--", "sh", "-c", script, top)
    deployment.stop(*deployment.nodes())


def repair_after_a_loss(deployment, scratch):
    """Brisk is lost with the bytes of files that it has renamed over Arden's. A mount repairs those."""
    folder, arden, brisk = deployment.dir, deployment.nodes("arden"), deployment.nodes("brisk")
    repairs = {
        "rewritten": "echo repaired > rewritten",
        "emptied": ": > emptied && echo repaired >> emptied",
        "truncated": "truncate -s 0 truncated && echo repaired >> truncated",
        "patched": "echo repaired | dd of=patched conv=notrunc && truncate -s 9 patched",
        "untouched": "true",
    }
    doomed = noise(2000)
    deployment.start(*arden, *brisk)
    for name in repairs:
        deployment.run("arden", "put", "--flush", "-", f"sample/{name}", input=b"the earlier contents")
    deployment.settle(*SITES)
    deployment.stop(*arden)
    for name in repairs:
        deployment.run("brisk", "put", "-", f"sample/{name}.tmp", input=doomed)
    # The renames get a lane of their own.
    for node in brisk:
        deployment.stop(node)
        deployment.start(node)
        deployment.run("brisk", "ls", "sample")
    for name in repairs:
        deployment.run("brisk", "mv", f"sample/{name}.tmp", f"sample/{name}")
    deployment.stop(*brisk)
    for segment in list(folder.glob("brisk-*/data/lanes/*/*.seg")):
        if doomed[500:600] in segment.read_bytes():
            segment.unlink()
    deployment.start(*arden, *brisk)
    eventually(lambda: len(deployment.status("arden")["held_back"]) >= len(repairs), "the renames")
    deployment.stop(*brisk)
    deployment.plait("admin", "retire", folder, "brisk", "--yes")
    eventually(lambda: deployment.status("arden")["missing"], "the loss")
    for lane in {gap["lane"] for gap in deployment.status("arden")["missing"]}:
        deployment.plait("admin", "declare-lost", folder, lane, "--yes")

    def is_lost(name):
        return b"lost" in deployment.run("arden", "cat", f"sample/{name}", code=None).stderr

    eventually(lambda: all(map(is_lost, repairs)), "the renames to show")
    (top := scratch / "mount").mkdir()
    script = " && ".join(["cd $0", *repairs.values()])
    deployment.run("arden", "run", "sample", top, "--", "sh", "-c", script, top)
    for name in repairs.keys() - {"untouched"}:
        assert deployment.text("arden", "cat", f"sample/{name}") == "repaired"
    deployment.stop(*arden)
    for node in brisk:
        shutil.rmtree(folder / node)


def describe_the_past(deployment, site):
    """Each change, each side of a conflict and each lost write, with its bytes."""

    def rows(command):
        return [json.loads(line) for line in deployment.text(site, command, "sample", "--json").splitlines()]

    def version(path, change, *options):
        read = ("cat", f"sample/{path}", "--at", change["time"], *options)
        text = None if change.get("removes") else deployment.text(site, *read)
        # Releases up to 0.13.0 spelt a stamp's zone as Z.
        return [path, change["time"].replace("-00:00", "Z"), change["site"], change["change"], text]

    sides = [(it["path"], side) for it in rows("conflicts") for side in it["sides"]]
    ids = [it["id"] for it in rows("lost")]
    return {
        "history": [version(it["path"], it) for it in rows("history")],
        "conflicts": [version(path, side, "--side", side["site"]) for path, side in sides],
        "lost": {it: deployment.text(site, "lost", "sample", "--get", it, "-") for it in ids},
    }


def make_a_past(deployment):
    """It needs the Python module of the same release."""
    for path in deployment.dir.glob("*/node.toml"):
        path.write_text(path.read_text() + 'retention = "1s"\n')
    deployment.start(*deployment.nodes())
    for path, data in [("both", b"first"), ("both", b"second"), ("deleted", b"only in history")]:
        deployment.run("arden", "put", "--flush", "-", f"sample/{path}", input=data)
    deployment.run("arden", "rm", "sample/deleted")
    with (
        plait.connect(deployment.config("arden"), "sample") as session,
        contextlib.suppress(KeyError),
        session.writer("unsaved") as file,
    ):
        file.write(b"half of it")
        raise KeyError
    deployment.settle(*SITES)
    deployment.stop(*deployment.nodes("brisk"))
    for site in SITES:
        if site == "brisk":
            deployment.stop(*deployment.nodes("arden"))
            deployment.start(*deployment.nodes("brisk"))
            deployment.plait("admin", "vouch", deployment.dir, "brisk")
            deployment.run("brisk", "ls", "sample")
        deployment.run(site, "put", "-", "sample/both", input=site.encode())
        deployment.run(site, "append", "-", "sample/both", input=b" and more")
    deployment.start(*deployment.nodes("arden"))
    deployment.settle(*SITES)

    def has_passed(site):
        floor = deployment.status(site)["floor"]
        return floor["in_window_bytes"] == floor["overdue_bytes"] == 0 < floor["history_bytes"]

    eventually(lambda: all(map(has_passed, SITES)), "the floor")
    past = describe_the_past(deployment, "arden")
    deployment.stop(*deployment.nodes())
    return past


def record(binary, variant=None):
    with tempfile.TemporaryDirectory() as scratch, Deployment(Path(scratch, "sample"), binary) as deployment:
        version = deployment.plait("--version").stdout.decode().split()[1]
        hosts = [f"--site={site}={NETWORK}{k}1,{NETWORK}{k}2" for k, site in enumerate(SITES, 1)]
        deployment.plait("init", deployment.dir, *hosts, "--space-limit", "1GiB", "--repair-after", "5m")
        expected = {}
        if variant == "disowned":
            make_it_disown_a_rename(deployment)
        elif variant == "linked":
            make_hard_links(deployment, Path(scratch))
        elif variant == "past":
            expected = make_a_past(deployment)
        elif variant == "repaired":
            repair_after_a_loss(deployment, Path(scratch))
        else:
            if version != "0.1.0":
                use_what_came_after_0_1(deployment, has_history=[*map(int, version.split("."))] >= [0, 10])
            deployment.start(*deployment.nodes())
            expected = write_files(deployment, Path(scratch))
            deployment.stop(*deployment.nodes())
        (deployment.dir / "expected.json").write_text(json.dumps(expected, indent=1))
        logs = [f"{node}.log" for node in deployment.nodes()]
        name = f"{version}-{variant}" if variant else version
        with tarfile.open(FOLDER / f"{name}.tar.gz", "x:gz") as archive:
            archive.add(deployment.dir, ".", filter=lambda it: None if it.name[2:] in logs else it)


if __name__ == "__main__":
    record(Path(sys.argv[1]).absolute(), *sys.argv[2:])
