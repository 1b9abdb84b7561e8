# Looks under claims

## The problem

S3, Python, fsspec and the commands each decided what to write from a look, and each ordered that look with other writers in a way of its own. S3 looked before its lock,
and a plain put shared a lock that no creator asked for. The commands looked before they read their input. Conditions saw only what was published. Fourteen cases
lost confirmed bytes, twelve of them without any fault.

## One way to look

`Session::claim_and_look` asks for the claim and looks at the same time. It looks again unless that view has all that earlier holders wrote.
`claim_places` builds on it for writers that follow links: it guesses that there is none, and claims again if the look says otherwise.

| Choice | Why |
| --- | --- |
| Writers without a condition share the name's own lock. | An exclusive lock would make a crowd at one key take turns, a publication each. A second lock, as S3 had, is one that others must remember to ask for. |
| A sharer states no time until which it writes unasked. | Voters make the next holder sort after that time. Sharers overlap, so each would push the next 0.1 s further ahead. |
| Voters let no sharer in for 0.1 s once sharers have been in the way three times in a row. | Otherwise a stream of puts starves a conditional one. A tree's waiter holds a span for this, but a creator that finds the file gives up after one attempt, and must hold nobody up. |
| A writer also claims each directory that it would bring into being, alone. | That is what makes one of `N` and `N/part` fail. A waiter stops as soon as the directory exists, so a crowd takes one turn. |
| A session's claims of many names share a budget of 4,096 locks. | Without it, 48 threads that each wrote a list ran into the session's limit, and failed. |
| A condition, or a mount's exclusive creation, first waits for all that the site has acknowledged. | Plain writes tell no voter. Doing it before the claim keeps the lock short, and makes an early refusal right too. |

Plain `put` and `append` still ask nobody, which the peak load needs. So a condition cannot count one that is still under way. The same holds for any write at a site that is cut off.

## Records that spare the unseen

Where no claim reaches, the record itself must be harmless.

- **Removing.** A conditional delete, the delete of a folder's key and `rmdir` name the operations that their writer saw, as a rename does.
- **Making a directory.** `SetDir` makes one or changes its attributes, and leaves any other kind of file alone.

Two existing records were considered for the second. A put with the mark of a vacant path still replaces the file, and only lists it in `plait lost`. `EnsureDir` followed by a change of
attributes would give the directory's mode and metadata to the file that was spared.

## Cost

Reads take no claim. Each write of S3 or fsspec asks its voter group twice, and a condition also asks every node once.

One client made calls with 4 KiB in turn, at three nodes on one machine of 32 cores, whose load was about 50. Each figure is the middle one of three runs' medians, in milliseconds.
0.12.0 was a release build and the new code a development build, so the differences are upper bounds. The first three rows have no new step, and show what the build alone costs.

| Call | 0.12.0 | With claims |
| --- | ---: | ---: |
| A plain put and `publish` | 8.5 | 10.6 |
| `GetObject` | 4.3 | 4.7 |
| fsspec's `cat_file` | 1.0 | 1.4 |
| `PutObject` | 14.5 | 18.6 |
| `PutObject` with `If-None-Match` | 17.0 | 19.4 |
| fsspec's `pipe` | 10.7 | 16.9 |
| `pipe` of 256 files | 25.2 | 40.7 |
| Python's `create` | 6.4 | 10.4 |

Neither the throughput of a crowd nor a condition at a large site has been measured.

## The test of all pairs

`tests/faults/s3/no_pair_of_writes_destroys_what_neither_replaces.py` pairs 31 calls.

| The calls come | Pairs | Lost bytes in 0.12.0 | Now |
| --- | ---: | ---: | ---: |
| in turn | 1,550 | 8 | 0 |
| at once | 1,050 | 33 | 0 |
| at two sites in a partition | 754 | 92 | 0 |

That leaves out a creation, an update or a copy onto itself beside a write of which it cannot know. At once with a plain write, 7 of 58 such pairs lost bytes.
