# Fewer round trips for each change of name

## The problem
A mount's create, close, rename and unlink each asked the site one thing after another. Most of those questions did not depend on the answer before.

*L* is a question to panels, *R* a read of the index, and *W* a seal. Steps that are joined by + go out together. The look-ups of the directories on the way are left out.

| Call | Before | After |
| --- | --- | --- |
| Create, write and close | L+R, W, L, W, L, L, L+R | L+R, W (two that overlap), L+R |
| Close after an append | W, L, L, L+R | W, L+R |
| Rename of a file | L, L+R, a check at the panels, W, W, L, L | L+R, that check, W, W, L |
| `unlink` | L, R, W, L, L | L+R, W, L |
| `mkdir` | L+R, W, L, L | L+R, W, L |

## Changes

- **A plain create claims its name.** It used to wait until its empty put was acknowledged and announced, so that a later creator's would sort above it. A claim does
  that too, and travels with the look. It is of a kind that waits for no absent node and fails no write if it is lost. A second creator that then finds the file gets
  `ESTALE`, on which the kernel opens it.
- **The claim lasts until the close,** for 2 ms at most. No rename can come between, so a small file's close only releases it.
- **A voter records, tests and looks in one step.** The closer needs a majority of voters that each had no claim when they took in its position. Any later grant
  has one of those, so the renamer's own look went. Announcing and then testing apart would not do for that: the two majorities can differ.
- **The home node does not check shares that are under 0.1 s old.** It goes by its own clock, from when it put them to the panel. So a rename's check has two polls at any depth.
- **Reads go beside claims.** One counts if its cut covers what the grant names, and is repeated otherwise.
- **A release waits for no other caller's writes,** and neither does a rename for those that were queued after it began. In a mount with 16 writers each of these was one more seal.
- **A voter keeps those who move a directory apart from those who share it.** A sharer's vote had scanned every session that had worked below the directory in the last 5 s.

## Not done

| Idea | Why not |
| --- | --- |
| Send the empty put with the data | It must be stamped before `open` returns, or it replaces a put that the program makes next. The data must be stamped after what the program reads in between. |
| No check at all for a rename whose claim is that young | Built in `501730dc`. A node that was cut off just after the grant stored the rename alone, and sealed it 12 s later, after another mount had renamed the file. |
| A rename in one seal | Both disks must know that both bars allowed it, or an acknowledged rename can be dropped after a restore. |
| Keep shares of directories after a call | No trip is saved, and a mount that stops just then holds up renames above for a lease. |
