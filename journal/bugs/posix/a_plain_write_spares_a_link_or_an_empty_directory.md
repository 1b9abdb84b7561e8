# A plain put or append replaces a link or an empty directory

**Found by** a review of the manual, which states it as a limit.

**How it showed.** Python's `put` and `append` at such a name succeed, and leave a file there. The link's target keeps its old bytes.

**Cause.** They read nothing first, which lets them go on at a site that cannot be read.

**Fix.** None keeps the promises. Take a restarted site that gives no view yet. It must acknowledge a put, and no node can say whether the path is
a link. So the put cannot be refused, and the index must decide later. It has four choices:

| The index | What breaks |
| --- | --- |
| ignores the put | An acknowledged write is lost. [That was built, and taken out](../../links-and-kinds.md). |
| keeps it under another name, or behind the link or directory | The writer's next read of the path does not give its write. |
| applies it to the link's target | That is on another shard, which would answer without it at the same cut. A link may lead out of the container, and a directory has no target. |
| lets it replace what was there | This test. |

A session cannot decide from what it knows either: a token names positions, and no paths. `writer`, `create`, fsspec, the commands and mounts look first.

**Failed attempts.** Python's `put` and `append` were made to look first, and run on two sites of three real nodes, with a time-out of 3 s.

| The call looks | At a healthy site | At one that waits |
| --- | --- | --- |
| always | The four tests pass. | A put fails as unavailable, where it took 0.01 s. |
| and writes blindly if that fails | The same. | A put takes 3.05 s and replaces the link, so a fault decides which file a call changes. |

The median put of 4 KiB took 4.46 ms instead of 2.25 (1,500 of each, in turns, on 32 cores with a load average near 25). And the manual has said since 0.3.0
that a put replaces a link: with the look, a program that relies on that overwrites the link's target instead. Neither was kept.

**A second try.** `plait lost` adds a fifth choice: the index could hide the put, and list it. That fails as the second does, since the writer's next read lacks its
acknowledged write, and it turns a put that works today into one that a person must recover. Looking only when the site is known not to wait, as `delete` does, avoids
the 3 s, but a restart still decides whether the link or its target changes. The look took the median put from 1.8 to 3.0 ms (500 of each in turns, debug builds, load average 44).
The put loses no file's bytes: the link's target is untouched, as after `rename`. The claim stands, and the manual states it beside the plain calls.

**A second reader** looked for a sixth choice. The index could keep the link, store the put beside it, and have every read of the link give the put's bytes. Then the link and its
target are two files, which is no closer to a disk. To show the put at the target, that path's shard would have to know every link that leads to it, also through linked directories and
from sites that it has not heard. The proof holds.

**A third reader** found that the proof rests on its first step, which is the manual's promise and none of the five. The brief asks that writes go on in a partition, and a site that is only cut off has views.
But one that also restarts has none, and one whose own network is split may have none on the writer's side. So a fix exists: always look, and fail where that is impossible. It gives up those writes, adds a read to each of the
peak's 1.5 million a second, and makes programs that follow the released manual overwrite a link's target. So this is a choice among losses, and not an impossibility.

What could be ended was the loss and the silence. History keeps the link or the directory, `plait restore` brings it back, and `plait conflicts` and the status now list the path.

**Test.** `test_a_plain_write_over_a_link_or_a_directory_is_listed_and_can_be_undone`. `test_a_plain_write_spares_a_link_or_an_empty_directory` in `tests/test_known_issues.py` is still expected to fail.

**Since 0.14.0** what is left is [a limit in the manual](../../limits.md), and `test_a_plain_write_replaces_a_link_or_an_empty_directory` asserts that.
