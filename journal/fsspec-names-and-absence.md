# Names, moves and absence in fsspec

## Problem
fsspec's base class moves by a copy and a recursive delete of the same name, takes every name for a pattern, and turns
errors into `False` or an empty walk. Each lost or hid data.

## Patterns
The local file system has no patterns in `rm` and `mv`; the base class has them everywhere.

| Rule | Outcome |
| --- | --- |
| A name that exists is literal | Kept for reads and copies. Not enough for deletes: zarr deletes `y[1]` before it first makes it, which took `y1`. |
| Only `*` is special | `HLA-A*02` is a real name, and matches its neighbours. |
| No patterns | It breaks `rm("tmp/*")` for no gain. |
| Only a part that starts with `*` | Chosen. Any other missing name with such characters raises, so no old pattern silently does nothing. |

## Moves
Each source is one rename, after all have been checked. Between containers, one view is copied, and the source gets the
record that a rename leaves behind, which hides only what that view had. A delete would take a write that came in between.

## Absence
zarr reads `FileNotFoundError` as a chunk of zeros, so a missing snapshot and a link that leaves the container have other
types. A final `/` must be stripped for fsspec's own code, so a subclass of `str` remembers it. pyarrow passes paths through
C++, where that was lost, so the subclass puts the `/` back when it is encoded.

`fsspec.get_mapper` builds fsspec's own mapping, whose `clear` swallows every error and whose `del` turns each into a
`KeyError`. It asks no file system, so we give that class a `__new__` that returns ours for Plait.

## The differential test
Its first 3,000 calls, made after the rewrite, found three faults that the hand-written cases had not: `rm(["f/", "f"])` took
both for one name, a recursive copy ignored a missing *target*, and `s?/` became a pattern where `s?` was a file.
