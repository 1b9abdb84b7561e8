# also: in-turn file
# also: in-turn dir
# also: at-once
# also: partition
# also: at-once marked; xfail sometimes
# also: partition marked; xfail
"""Makes every pair of writing calls, through every interface, on a name that is vacant, a file or a directory:
in turn with nothing between them (one state a run), at once at one site, or at two sites in a partition. In some order of the calls
that succeeded, all confirmed bytes must be there that no later call meant to replace. The pairs that are known to
lose bytes are tried apart, with the argument `marked`."""

import contextlib
import itertools
import os
import random
import sys
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import fsspec
import plait
from _s3 import body, client
from botocore.exceptions import ClientError
from rig import TMP, at, check, config, dev, mount, run, up, verdict

MODE = (sys.argv[1:] or ["in-turn"])[0]
STATES = (sys.argv[2:] or ["vacant"]) if MODE == "in-turn" else ["vacant", "file", "dir"]
OLD, FIRST, SECOND = b"<old>", b"<1st>", b"<2nd>"
# What each kind of call means to do, and where it can succeed.
KINDS = {
    "replace": ("vacant", "file"),
    "delete": ("vacant", "file"),
    "append": ("vacant", "file"),
    "create": ("vacant",),
    "replace old": ("file",),
    "delete old": ("file",),
    "set metadata": ("file",),
    "mkdir": ("vacant", "dir"),
    "rmdir": ("dir",),
    "rmdir and put": ("dir",),
}
GIVE_BYTES = {"replace", "append", "create", "replace old", "rmdir and put"}
# Of two sites' such calls one wins, and `plait lost` must have the other's bytes.
PUT_AFTER_A_LOOK = {"create", "replace old", "set metadata"}


def command(*args):
    if (done := run("plait", *args)).returncode:
        raise OSError(done.stderr)


def write(file, data):
    with file:
        file.write(data)


def complete(s3, key, data):
    upload = {**key, "UploadId": s3.create_multipart_upload(**key)["UploadId"]}
    parts = [{"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=data)["ETag"]}]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


def exclusively(path, flags):
    return os.open(path, flags | os.O_EXCL)


CALLS = {
    ("replace", "S3"): lambda c: c.s3.put_object(**c.key, Body=c.data),
    ("replace", "S3 parts"): lambda c: complete(c.s3, c.key, c.data),
    ("replace", "S3 copy"): lambda c: c.s3.copy_object(**c.key, CopySource=f"bkt/{c.spare}"),
    ("replace", "Python"): lambda c: c.session.put(c.name, c.data),
    ("replace", "Python rename"): lambda c: c.session.rename(c.spare, c.name),
    ("replace", "fsspec"): lambda c: c.fs.pipe(c.url, c.data),
    ("replace", "command"): lambda c: command(*c.options, "put", c.local, c.url),
    ("replace", "mount"): lambda c: os.rename(c.top / c.spare, c.path),
    ("delete", "S3"): lambda c: c.s3.delete_object(**c.key),
    ("delete", "Python"): lambda c: c.session.delete(c.name),
    ("delete", "mount"): lambda c: os.unlink(c.path),
    ("append", "Python"): lambda c: c.session.append(c.name, c.data),
    ("append", "command"): lambda c: command(*c.options, "append", c.local, c.url),
    ("append", "mount"): lambda c: write(open(c.path, "ab"), c.data),
    ("create", "S3"): lambda c: c.s3.put_object(**c.key, Body=c.data, IfNoneMatch="*"),
    ("create", "Python"): lambda c: c.session.create(c.name, c.data),
    ("create", "fsspec"): lambda c: c.fs.pipe(c.url, c.data, mode="create"),
    ("create", "mount"): lambda c: write(open(c.path, "ab", opener=exclusively), c.data),
    ("replace old", "S3"): lambda c: c.s3.put_object(**c.key, Body=c.data, IfMatch=c.etag),
    ("replace old", "fsspec"): lambda c: write(c.opened, c.data),
    ("delete old", "S3"): lambda c: c.s3.delete_object(**c.key, IfMatch=c.etag),
    ("set metadata", "S3"): lambda c: c.s3.copy_object(
        **c.key, CopySource=c.url, MetadataDirective="REPLACE"
    ),
    ("mkdir", "S3"): lambda c: c.s3.put_object(**c.folder),
    ("mkdir", "Python"): lambda c: c.session.mkdir(c.name),
    ("mkdir", "fsspec"): lambda c: c.fs.mkdir(c.url),
    ("mkdir", "command"): lambda c: command(*c.options, "cp", "-r", TMP / "empty", f"plait://{c.url}"),
    ("mkdir", "mount"): lambda c: os.mkdir(c.path),
    ("rmdir", "S3"): lambda c: c.s3.delete_object(**c.folder),
    ("rmdir", "fsspec"): lambda c: c.fs.rmdir(c.url),
    ("rmdir", "mount"): lambda c: os.rmdir(c.path),
    ("rmdir and put", "Python"): lambda c: (c.session.delete(c.name), c.session.put(c.name, c.data)),
}

# The pairs that are known to lose bytes: any call of one list with any of the other, in either order.
EXCLUSIVE_OPEN = "create: mount"
ASK_NOBODY = "replace: Python, append: Python, append: mount, rmdir and put: Python"
OTHER_WRITES = """replace: S3, replace: S3 parts, replace: S3 copy, replace: Python rename, replace: fsspec,
replace: command, replace: mount, append: command, create: S3, create: Python, create: fsspec, create: mount,
replace old: S3, replace old: fsspec"""
# As on a local disk, a file that is deleted or replaced while it is open takes its writes along.
GONE_WHILE_OPEN = ("delete old: S3, replace old: S3, replace old: fsspec, set metadata: S3", "append: mount")
MARKED = {
    "in-turn": [],
    "at-once": [(EXCLUSIVE_OPEN, ASK_NOBODY), GONE_WHILE_OPEN],
    "partition": [(EXCLUSIVE_OPEN, ASK_NOBODY), (EXCLUSIVE_OPEN, OTHER_WRITES), GONE_WHILE_OPEN],
}


def named(text):
    calls = [tuple(name.strip().split(": ")) for name in text.split(",")]
    assert set(calls) <= set(CALLS), text
    return calls


def is_marked(one, other):
    return any(
        {one, other} == set(it) for lists in MARKED[MODE] for it in itertools.product(*map(named, lists))
    )


def is_tried(state, one, other):
    may_succeed = [state in KINDS[kind] for kind, _ in (one, other)]
    is_of_use = {"in-turn": may_succeed[0], "at-once": any(may_succeed) and one <= other}.get(
        MODE, all(may_succeed)
    )
    return is_of_use and is_marked(one, other) == ("marked" in sys.argv)


def user(site, data):
    """Each has connections and a mount of its own."""
    (local := TMP / data.decode()).write_bytes(data)
    (own_config := TMP / f"{local.name}.toml").symlink_to(config(site))
    return SimpleNamespace(
        data=data,
        local=local,
        s3=client(site, int(data == SECOND)),
        session=at(site, container="bkt"),
        fs=fsspec.filesystem("plait", config=str(own_config)),
        top=mount("bkt", TMP / f"{local.name}.mount", site),
        options=("--config", config(site)),
    )


def prepare(who, name, call):
    key = {"Bucket": "bkt", "Key": name}
    c = SimpleNamespace(**vars(who), name=name, key=key, folder={**key, "Key": f"{name}/"}, url=f"bkt/{name}")
    c.path, c.spare = who.top / name, f"{name}.{users.index(who)}"
    if call[1] == "mount":
        os.path.lexists(c.path)  # The mount remembers what it has found.
    if call == ("replace old", "fsspec"):
        with contextlib.suppress(OSError):
            c.opened = who.fs.open(c.url, "r+b")
    elif call[0].endswith("old"):
        with contextlib.suppress(ClientError):
            c.etag = who.s3.head_object(**key)["ETag"]
    if call[0].endswith("old") and not {"opened", "etag"} & vars(c).keys():
        return lambda: False

    def succeeds():
        time.sleep(random.uniform(0, 0.01) if MODE == "at-once" else 0)
        with contextlib.suppress(OSError, plait.Error, ClientError):
            CALLS[call](c)
            return True
        return False

    return succeeds


def owed(state, done):
    """The bytes that must be there after these calls."""
    kept = {OLD} if state == "file" else set()
    for kind, data in done:
        if kind in ("replace", "delete", "rmdir and put"):
            kept.clear()
        elif kind.endswith("old"):
            kept.discard(OLD)
        kept |= {data} if kind in GIVE_BYTES else set()
    return kept


def show_everywhere():
    for one, other in itertools.product(users, users):
        other.session.wait_for(one.session.site_token(), 60)


def make(calls):
    if MODE != "at-once":
        return [call() for call in calls]
    with ThreadPoolExecutor(2) as both:
        return list(both.map(lambda call: call(), calls))


def try_pair(name):
    return make([prepare(users[k], name, trials[name][1 + k]) for k in (0, 1)])


warnings.simplefilter("ignore")
sites = ["arden", "brisk" if MODE == "partition" else "arden"]
up("--s3", sites=",".join(sorted(set(sites))), nodes=3)
(TMP / "empty").mkdir()
client().create_bucket(Bucket="bkt")
users = [user(*it) for it in zip(sites, (FIRST, SECOND), strict=True)]
tried = [it for it in itertools.product(STATES, CALLS, CALLS) if is_tried(*it)]
trials = {f"{number}/n": trial for number, trial in enumerate(tried)}
setter = users[0].session
setter.put_many((f"{name}.{k}", who.data) for name in trials for k, who in enumerate(users))
setter.put_many((f"{name}.stays", b"") for name in trials)
setter.put_many((name, OLD) for name, trial in trials.items() if trial[0] == "file")
with ThreadPoolExecutor(6) as pool:
    list(pool.map(setter.mkdir, (name for name, trial in trials.items() if trial[0] == "dir")))
    show_everywhere()
    if MODE == "partition":
        dev("partition", "brisk")
    # In turn, another trial's calls would bring the second caller's view up to date.
    outcomes = list((map if MODE == "in-turn" else pool.map)(try_pair, trials))
    if MODE == "partition":
        dev("heal")
    show_everywhere()
    contents = list(pool.map(lambda name: body(users[0].s3, name), trials))
for lost in setter.lost():
    if (
        MODE == "partition"
        and lost.path in trials
        and {it[0] for it in trials[lost.path][1:]} <= PUT_AFTER_A_LOOK
    ):
        contents[list(trials).index(lost.path)] += setter.get_lost(lost)

losses, succeeded = [], set()
for (state, *calls), outcome, content in zip(trials.values(), outcomes, contents, strict=True):
    succeeded |= set(itertools.compress(calls, outcome))
    done = list(itertools.compress([(calls[0][0], FIRST), (calls[1][0], SECOND)], outcome))
    there = {data for data in (OLD, FIRST, SECOND) if isinstance(content, bytes) and data in content}
    if not any(owed(state, order) <= there for order in [done] + [done[::-1]] * (MODE != "in-turn")):
        losses.append(f"{state}: {calls[0]} and {calls[1]} succeeded {outcome}, and left {content}")
print(*losses, sep="\n")
never = {call for call in CALLS if set(KINDS[call[0]]) & set(STATES)} - succeeded
assert "marked" in sys.argv or not never, f"never succeeded: {never}"
check("pairs that lost confirmed bytes", not losses, f"{len(losses)} of {len(trials)}")
verdict("bytes to go only under a call that means to replace them")
