"""A job closes its output in a mount, and renames the folder. A snapshot that is taken next must have both, whether a new
session takes it or one that was open."""

import contextlib
import os

from rig import at, check, mount, up, verdict

up(nodes=3)
standing = at()
standing.put("first", b"")
top = mount("c")
for taker, opening in {"new": at, "open": lambda: contextlib.nullcontext(standing)}.items():
    stale = []
    for folder in (f"{taker}-{number}" for number in range(15)):
        (top / folder / "draft").mkdir(parents=True)
        (top / folder / "draft/calls.vcf").write_text("calls")
        os.rename(top / folder / "draft", top / folder / "final")
        with opening() as session:
            session.create_snapshot(folder)
            with session.snapshot(folder) as view:
                names = [it.path for it in view.list("", recursive=True) if it.path.startswith(f"{folder}/")]
        stale += [names] * (f"{folder}/final/calls.vcf" not in names)
    check(f"{taker} sessions' snapshots that lack the output", not stale, f"{len(stale)} of 15 {stale[:1]}")
verdict("none")
