"""Once a mount's `close` or change of name, an S3 write, an fsspec save or a command has returned, the very next call
through any of those sees it, and so does a new session. Each has just looked for the name, so its caches are warm."""

import itertools
import os

import fsspec
from _s3 import body, client
from rig import TMP, at, attempt, check, config, mount, refused, run, up, verdict

ROUNDS = 3


def system(name):
    """With a client file of its own, it stands for another process."""
    (own := TMP / f"{name}.toml").write_text(
        open(config()).read().replace('nodes = ["', f'nodes = [{FIRST * len(name)}"')
    )
    own.chmod(0o600)
    return fsspec.filesystem("plait", config=str(own))


def command(*args, data=""):
    return run("plait", *args, input=data)


def mount_writes(name):
    (ours / name).parent.mkdir(exist_ok=True)
    (ours / name).write_bytes(b"new")


def mount_renames(name):
    mount_writes(f"{name}.draft")
    os.rename(ours / f"{name}.draft", ours / name)


def new_session(read):
    with at(container="bkt") as session:
        return read(session)


def keys_in(folder):
    found = theirs_s3.list_objects_v2(Bucket="bkt", Prefix=f"{folder}/").get("Contents", [])
    return [it["Key"].rpartition("/")[2] for it in found]


up("--s3", nodes=3)
FIRST = open(config()).read().split("nodes = [")[1].split(",")[0] + ", "
our_s3, theirs_s3 = client(), client(number=1)
our_s3.create_bucket(Bucket="bkt")
ours, theirs = mount("bkt", TMP / "ours"), mount("bkt", TMP / "theirs")
our_fs, their_fs = system("a"), system("bb")
# Each gives the name the bytes "new", or else removes it.
WRITERS = {
    "a mount's close": mount_writes,
    "a mount's rename": mount_renames,
    "a mount's unlink": lambda name: os.unlink(ours / name),
    "S3's put": lambda name: our_s3.put_object(Bucket="bkt", Key=name, Body=b"new"),
    "S3's delete": lambda name: our_s3.delete_object(Bucket="bkt", Key=name),
    "fsspec's pipe": lambda name: our_fs.pipe(f"bkt/{name}", b"new"),
    "fsspec's rm": lambda name: our_fs.rm(f"bkt/{name}"),
    "plait put": lambda name: command("put", "-", f"bkt/{name}", data="new").check_returncode(),
    "plait rm": lambda name: command("rm", f"bkt/{name}").check_returncode(),
}
READERS = {
    "a mount": lambda name: (theirs / name).read_bytes(),
    "S3": lambda name: body(theirs_s3, name),
    "fsspec": lambda name: their_fs.cat_file(f"bkt/{name}"),
    "fsspec's open": lambda name: their_fs.open(f"bkt/{name}").read(),
    "a new session": lambda name: new_session(lambda it: it.get(name)),
}
LISTERS = {
    "a mount's listing": lambda folder: os.listdir(theirs / folder),
    "S3's listing": keys_in,
    "fsspec's listing": lambda folder: [os.path.basename(it) for it in their_fs.ls(f"bkt/{folder}", False)],
}


def shows(reader, name):
    """The file's bytes, or whether it is listed."""
    if reader in LISTERS:
        found = attempt(lambda: LISTERS[reader](os.path.dirname(name)))
        assert not refused(found) or isinstance(found, FileNotFoundError), found
        return not refused(found) and "f" in found
    found = attempt(lambda: READERS[reader](name))
    assert isinstance(found, (bytes, FileNotFoundError)) or found == "NoSuchKey", found
    return isinstance(found, bytes) and found


def removes(writer):
    return writer.endswith(("unlink", "delete", "rm"))


trials = itertools.product(WRITERS, [*READERS, *LISTERS], ("old", "new directory"), range(ROUNDS))
trials = {f"{k}/d/f": it for k, it in enumerate(trials) if it[2] == "old" or not removes(it[0])}
with at(container="bkt") as setter:
    setter.put_many((name.replace("d/f", "stays"), b"") for name in trials)
    setter.put_many((name, b"old") for name, trial in trials.items() if trial[2] == "old")
    for top in ours, theirs:
        os.getxattr(top, f"user.plait.after.{setter.token()}")
missed = {writer: [] for writer in WRITERS}
for name, (writer, reader, state, _) in trials.items():
    for _ in range(3):
        assert bool(shows(reader, name)) == (state == "old"), (name, reader)
    WRITERS[writer](name)
    wanted = not removes(writer) and (reader in LISTERS or b"new")
    missed[writer] += [f"{reader} ({state})"] * (shows(reader, name) != wanted)
for writer, readers in missed.items():
    check(f"calls that missed {writer}", not readers, f"{len(readers)} {sorted(set(readers))}")
verdict("each to see it")
