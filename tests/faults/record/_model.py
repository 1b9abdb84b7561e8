"""An exact model of a tree that one client at a time changes. A state gives each path its inode and bytes."""

import random
import zlib

SITES = "arden", "brisk", "corvel"
HOMES = {"open": SITES, "placed": SITES[:2]}
DOOMED = SITES[2]


def content(name, size):
    """It begins with `name`, so that a search of the disks can find it."""
    return (name.encode() + random.Random(name).randbytes(size))[:size]


def digest(data):
    return [len(data), zlib.crc32(data)]


def digests(state):
    return {path: digest(data) for path, (_, data) in state.items()}


def after(states, step):
    """The state that `step` makes of the last one."""
    state, how, path = dict(states[-1]), step["how"], step["path"]
    inode, old = state.get(path, (step["id"], b""))
    data, offset = content(step["id"], step["size"]), step["offset"]
    match how:
        case "put" | "put_by_symlink":
            new = data
        case "append":
            new = old + data
        case "write_at" | "map":
            new = old[:offset].ljust(offset, b"\0") + data + old[offset + len(data) :]
        case "truncate":
            new = old[:offset].ljust(offset, b"\0")
        case "delete":
            return {name: it for name, it in state.items() if name != path}
        case "copy" | "link":
            return state | {step["to"]: (inode if how == "link" else step["id"], old)}
        case "rename" | "rename_dir":
            for name in [name for name in state if f"{name}/".startswith(f"{path}/")]:
                state[step["to"] + name.removeprefix(path)] = state.pop(name)
            return state
        case "restore":
            return state | {name: (step["id"] + name, it[1]) for name, it in states[step["version"]].items()}
    return state | {name: (inode, new) for name in [path, *(it for it in state if state[it][0] == inode)]}


def draw(rng, tree, states, hows):
    """A step that must succeed in the last state."""
    state, number = states[-1], len(states)
    how = "put" if not state else "delete" if len(state) > 5 else rng.choice(hows)
    some, old = f"{tree}/d{rng.randrange(2)}/f{rng.randrange(3)}", rng.choice(sorted(state) or [None])
    length = len(state[old][1]) if state else 0
    size = 300_000 if rng.random() < 0.03 else rng.randint(40, 9000)
    step = {
        "id": f"{tree}:{number}",
        "how": how,
        "path": old,
        "size": size,
        "offset": rng.randint(0, length + 99),
    }
    if how in ("put", "append"):
        step["path"] = some
    elif how == "rename_dir":
        step.update(path=old.rpartition("/")[0], to=f"{tree}/moved{number}")
    elif how in ("rename", "copy", "link"):
        is_same = some in state and state[some][0] == state[old][0]
        step["to"] = f"{some}-{number}" if is_same or how == "link" else some
    return step


def is_refusal(event):
    """Whether a step that failed is promised to have changed nothing."""
    return (event["error"], event["via"]) == ("NoSpaceError", "python") and event["step"]["how"] != "restore"
