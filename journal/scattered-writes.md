# A map of pieces for files with scattered writes

## The problem
A long history is kept as segments of 32 or more records, each with the hull of the bytes that it touches. When 64 writers each
fill their own part of a file, or patches land at random, nearly every hull meets every read. Each read of a few MiB went through the
whole history twice, so a whole read was quadratic. Taking one range out of the undecided ones also copied all of them.

## Options
| Design | Outcome |
| --- | --- |
| Exact ranges in each segment | On paper. A read still decodes a whole segment for each piece, and overwritten records stay in it. |
| A copy-on-write map in each summary | On paper. Random patches leave little to share between a path's summaries, and a stat would pay for it. |
| **One map for each path, of its first segments** | Chosen. A read copies its range from the map and replays the later segments. |

The map is valid for any version whose segment at that number has the same digest. The digest covers positions as well as keys,
because the copies of a resent write name different blocks. A late record or an older view costs a new map, and doubles the distance
that the map keeps from the newest segment. Reads that replay that distance in vain halve it again.

A map holds 524,288 pieces. In a larger file it covers a stretch, and is made again for the next one, so a whole read takes a pass
for each stretch. Random reads there cost what they did.

## Numbers
Three nodes, one run each, on 32 cores with a load average near 100. The new code was built with `opt-level = 1`, 0.3.0 for release.

| Job | 0.3.0: at a tenth; at full size | Now |
| --- | --- | --- |
| Whole read after 48,000 patches of 64 bytes, µs a patch | 57; 707 | 22; 8.9 |
| 640 MiB from 64 writers: a read of 4 KiB, ms | 11.9; 123 | 0.64; 0.15 |
| The same: whole read, ms a MiB | 15; 39 | 8.5; 17, and in an earlier run 9.5; 4.2 |

## What went wrong
- At first a map was made only once reads had wasted a sixteenth of its cost. The first dozen small reads then took 1.2 ms at
  640 MiB and 0.25 ms at 64 MiB. Now only a map that cannot hold the whole file waits.
- The end of a map could split a piece, so two replicas gave the same bytes in different pieces. Pieces that continue each other are now joined.
