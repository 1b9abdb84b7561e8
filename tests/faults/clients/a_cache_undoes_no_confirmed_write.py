"""Through fsspec's caches, mode "x" must replace nothing, and modes "a" and "r+" must not put the cache's old
bytes back over another session's write."""

import warnings

import fsspec
from rig import TMP, attempt, check, refused, up, verdict


def write(file, data):
    with file:
        file.write(data)


warnings.simplefilter("ignore")
up()
plain = fsspec.filesystem("plait")
for kind in ("simplecache", "filecache"):
    options = {"cache_storage": str(TMP / kind)}
    cache, top = fsspec.filesystem(kind, target_protocol="plait", **options), f"c/{kind}"
    plain.pipe({f"{top}/{name}": b"old" for name in ("x", "a", "r", "many", "held")})
    assert cache.cat(f"{top}/a") == b"old"
    updated = cache.open(f"{top}/r", "r+b")
    plain.pipe({f"{top}/{name}": b"new" for name in ("x", "a", "r", "many")})
    outcomes = [
        attempt(lambda: write(cache.open(f"{top}/x", "xb"), b"!")),
        attempt(lambda: write(updated, b"!")),
    ]
    check(f"{kind}: the creation and the update", all(map(refused, outcomes)), outcomes)
    write(cache.open(f"{top}/a", "ab"), b"!")
    with fsspec.open_files([f"{kind}::plait://{top}/many"], "ab", **{kind: options}) as (file,):
        file.write(b"!")
    got = [plain.cat(f"{top}/{name}") for name in ("x", "r", "a", "many")] + [cache.cat(f"{top}/a")]
    check(f"{kind}: the files", got == [b"new"] * 2 + [b"new!"] * 3, got)
    if kind == "simplecache":
        with cache.transaction:
            write(cache.open(f"{top}/held", "r+b"), b"!")
            got = [plain.cat(f"{top}/held")]
        got.append(plain.cat(f"{top}/held"))
        check("an update in a transaction", got == [b"old", b"!ld"], got)

verdict("the other session's bytes to stay")
