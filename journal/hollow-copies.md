# A record without its bytes is no copy

A [full site](full-disks.md) takes other sites' records without their data, so that deletes reach it. Only flushes knew the difference, and
they could be fooled. Cuts, the floor, the census and the status took such a record for the write itself.

## The rules
1. **One definition.** A node has a range if it holds the batches and its card lists no part as lacking (`Card::lacks`, `Roster::copies`,
   `Census::whole`). Flushes, the status, digests and the choice of a source all go by that.
2. **No site gives up a version for one whose bytes it lacks.** Each revision lists what the site lacks. In the index's survey, a record that
   names such bytes supersedes nothing. A delete names none, so it still frees everything under it.
3. **A search that finds nothing confirms nothing.** Bytes that no holder has are listed as missing, and count for a flush only once
   they are declared lost.
4. **A flush needs what the cut shows.** While a site lacks anything, sweeps make a second list by its present cut. A flush goes by such a list only if that
   was made after the cut took the flush, since any later rename could name those bytes again. A site that may lack bytes asks its own cutter the same.
5. **Lost bytes replace nothing.** Once they are declared lost, a put over a file and an overwrite within it count for nothing, and an append adds no bytes.
   A put with nothing under it, and a write into a hole or past the end, fail as lost, since they would otherwise vanish or read as zeros.
6. **Nor does what rests on them.** A rename's departure lists the bytes that its put names, and is as hollow as that put. A write through an open file needs the record that
   began the file. Freeing goes by the same tests as reading, with what the site lacks in the place of what is lost (`absent.rs`).

With those, hollow records are safe enough to take from any site, which ends the wedges between sites of unequal size.

## What was turned down
| Design | Why not |
| --- | --- |
| Take no hollow records | Safe, but sites that are all full then need an operator with more disks. |
| Hold a hollow record's log back | The deletes behind it are held back too, and they were the point. |
| Keep the floor below it | A record above the floor never dies, so an upload that is deleted would keep its room. |
| Keep the earlier bytes by a list of their own, without seeking what that names | On paper it loses the flushed version after two hollow overwrites: the first dies, is no longer lacked, and then supersedes. |
| Count bytes as gone when all holders have answered | That shows that they are nowhere, not that they were freed. A disk cannot tell freed bytes from those that it never had. |

## What it costs
- A full site keeps replaced versions, and fetches every later version that is still to be had until it has the last.
- After the loss of the writer's site, those files fail at a full site until an operator has retired that site and declared the bytes lost.
- One shown file whose bytes are nowhere fails every flush until it is deleted, replaced or declared lost.
- While a site lacks bytes, a sweep takes up to two whole passes over each replica, and a flush waits for one.
- After a declared loss, the first read of a file looks at all of its pieces.

## Still open
A path shows one file. So a flushed version is still displaced if its path was [used again](bugs/operator/a_rotated_log_keeps_what_was_flushed.md) after a rename of lost bytes.
