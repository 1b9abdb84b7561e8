"""The clients. Each is a generator that yields between its rounds. They record, and judge nothing."""

import itertools
import time

from _interfaces import files_of
from _model import after, content, digest, draw, is_refusal


def summary(files):
    return {path: digest(data) for path, data in files.items()}


def perform(client, step):
    how, path, data = step["how"], step["path"], content(step["id"], step["size"])
    arguments = {
        **dict.fromkeys(("put", "append"), (data,)),
        **dict.fromkeys(("write_at", "map"), (step["offset"], data)),
        **dict.fromkeys(("rename", "rename_dir", "copy", "link"), (step.get("to"),)),
        "put_by_symlink": (data, f"symlinks/{step['id'].replace('/', '-')}"),
        "truncate": (step["offset"],),
        "delete": (),
    }
    getattr(client, how.removesuffix("_dir"))(path, *arguments[how])


def change(record, client, tree, states, step, call=perform):
    """Whether the tree's state is still known. It is if a full site has refused a session's call."""
    event = record.call("step", lambda: call(client, step), tree=tree, step=step, **client.who)
    if "error" not in event:
        states.append(after(states, step))
    return "error" not in event or is_refusal(event)


def hand_over(record, writer, reader):
    """By the weakest means that the manual says is enough. Whether it worked."""
    pair = writer.via, reader.via
    if writer is reader or (
        writer.site == reader.site and pair in {("mount", "mount"), ("s3", "s3"), ("fsspec", "s3")}
    ):
        return True
    return "error" not in record.call("wait", lambda: reader.wait(writer.token()), **reader.who)


def relay(record, rng, name, clients, has_links=False):
    """The clients read a tree and change it in turn. Only mounts change one that has hard links."""
    for number in itertools.count():
        tree, states, writer = f"trees/{name}-{number}", [{}], None
        while len(states) < 40:
            yield
            near = [it for it in clients if writer and it.site == writer.site]
            client = rng.choice(near if near and rng.random() < 0.6 else clients)
            if writer and not hand_over(record, writer, client):
                break
            read = record.call(
                "read", lambda: summary(client.read(tree)), tree=tree, version=len(states) - 1, **client.who
            )
            if "error" in read:
                break
            if client.via == "mount" or not has_links:
                step, count = draw(rng, tree, states, client.hows + ("link",) * 3 * has_links), len(states)
                if not change(record, client, tree, states, step):
                    break
                writer = client if len(states) > count else writer


def historian(record, rng, name, clients):
    """One session changes and restores a tree, and all read its past."""

    def read_at(client, moment):
        with client.at(moment) as past:
            return summary(files_of(past, tree))

    def list_changes():
        changes = writer.history(tree)
        moments.append(changes[-1] if changes else None)
        return [[it.time_ns, it.path, it.change] for it in changes]

    def restore(client, step):
        client.restore(tree, moments[step["version"]], overwrite=True)

    for number in itertools.count():
        tree, states, moments, writer = f"trees/{name}-{number}", [{}], [None], rng.choice(clients)
        while len(states) < 20:
            yield
            step, call, version = draw(rng, tree, states, writer.hows), perform, rng.randrange(len(states))
            if states[version] and rng.random() < 0.2:
                step, call = step | {"how": "restore", "path": tree, "version": version}, restore
            change(record, writer, tree, states, step, call)
            if len(states) == len(moments):
                break
            listed = record.call("history", list_changes, tree=tree, version=len(states) - 1, **writer.who)
            reader, version = rng.choice(clients), rng.randrange(1, len(states))
            if not listed.get("got") or not hand_over(record, writer, reader):
                break
            past = record.call(
                "past", lambda: read_at(reader, moments[version]), tree=tree, version=version, **reader.who
            )
            if "error" in past:
                break


def counter(record, rng, name, client):
    """Conditions hold within a site, so each has its own counter."""
    while True:
        yield record.call("increment", lambda: client.increment(f"counters/{client.site}"), **client.who)


def appender(record, rng, name, client):
    """After an error it goes on as another writer, since its session may be another."""
    for writer in (f"{name}.{it}" for it in itertools.count()):
        for number in itertools.count():
            yield
            line = f"{writer} {number}"
            event = record.call(
                "append",
                lambda: client.append("log", f"{line}\n".encode()),
                line=line,
                number=number,
                **client.who,
            )
            if "error" in event:
                break


def flusher(record, rng, name, client):
    for number in itertools.count():
        path, size = f"flushed/{name}/{number}", 300_000 if rng.random() < 0.02 else rng.randint(40, 2000)
        yield record.call(
            "flush", lambda: client.put_flushed(path, content(path, size)), path=path, size=size, **client.who
        )


def digest_at(client, path):
    try:
        return digest(client.get(path))
    except FileNotFoundError:
        return None


def streamer(record, rng, name, clients):
    """One keeps a file open until its start has had time to spread. Another site reads it as soon as it is closed."""

    def parts(data):
        yield data[: len(data) // 3]
        time.sleep(0.5)
        yield data[len(data) // 3 :]

    for number in itertools.count():
        yield
        path, size = f"streams/{name}-{number}", rng.choice((3000, 3000, 900_000))
        writer = rng.choice([it for it in clients if it.who["via"] in ("mount", "fsspec")])
        reader = rng.choice([it for it in clients if it.site != writer.site])
        wrote = record.call("stream", lambda: writer.stream(path, parts(content(path, size))), **writer.who)
        if "error" not in wrote:
            file = {"path": path, "size": size, "writer": writer.site}
            record.call("finished", lambda: digest_at(reader, path), **file, **reader.who)


def catcher(record, rng, name, clients):
    """One replaces a file that another site has just read. A third catches up there, and the reader looks again."""
    paths = {it: f"caught/{name}-{k}" for k, it in enumerate(clients) if it.who["via"] != "command"}
    for number in itertools.count():
        yield
        writer = rng.choice(list(paths))
        reader = rng.choice([it for it in clients if it.site != writer.site])
        waiters = [it for it in clients if it.site == reader.site and it.who["via"] in ("python", "command")]
        path, data, waiter = paths[writer], content(f"{name}-{number}", 100 + number), rng.choice(waiters)
        record.call("before", lambda: digest_at(reader, path), **reader.who)
        if "error" in record.call("replace", lambda: writer.put(path, data), **writer.who):
            paths[writer] = f"{path}-again"
        elif "error" not in record.call("catch-up", waiter.catch_up, **waiter.who):
            record.call(
                "caught", lambda: digest_at(reader, path), path=path, wanted=digest(data), **reader.who
            )


def outsider(record, rng, name, clients):
    """It uses the placed container at a site that must not have it."""
    for client in itertools.cycle(clients):
        yield record.call("outside", lambda: summary(client.read("counters")), **client.who)
        yield record.call("outside", lambda: client.put("outside", b""), **client.who)
