# Findings that ended in 0.9.0

These were in [open findings](open-findings.md). Each was fixed, ends in [`plait lost`](lost-writes.md), or has no fix.

## Fixed

| Finding | What came of it |
| --- | --- |
| A follower skipped the log between two moves of a link, and one that a put of its heading began and another put ended | Reproduced in seven forms, and [fixed](bugs/views/a_follow_gives_each_log_that_its_name_led_to.md). The second had been said to have no fix. |
| A batch with blocks of an abandoned write was not mended | Reproduced and [fixed](bugs/store/flipped_bits_in_an_abandoned_write_are_mended.md) for batches of 0.10.0 and later. |
| Seed 7000940: a retirement let in a vouched site's rename of freed bytes | [Fixed](bugs/renames/nor_once_the_site_that_freed_them_is_retired_unheard.md), also where a new site is added first. |
| Seed 7001387: a retirement ended an early session that had lost nothing | [Fixed](bugs/views/and_if_that_survivor_is_heard_only_afterwards.md). |
| Seed 7002210: an ordinary session's write was stranded after a restore | The oracle's error. It now excuses that while a lane is ended, if the session viewed a retired site's write that no site still stores. |
| "Caught up" was false if a node died and two disks elsewhere were replaced at once | Reproduced and [fixed](bugs/copies/no_site_is_caught_up_while_a_silent_node_may_have_what_another_sites_disks_lost.md). |
| No snapshot from `declare-lost` had what only a site without views showed | Reproduced and [fixed](bugs/operator/a_site_without_views_gets_its_snapshot.md). |
| An added node's first disk could go unnoticed | [Fixed](bugs/copies/an_added_node_that_lost_its_first_disk_is_no_witness.md). |
| A restored site's rename did not count as late if its own blocks lay above the floor | Reproduced in two forms, and [fixed](bugs/renames/an_acknowledged_rename_from_a_backup_makes_the_same_late_file_everywhere.md). |
| A dropped rename got in if the next batch was declared lost and the cutter changed | Reproduced and [fixed](bugs/operator/a_dropped_rename_stays_dropped_when_a_later_range_is_declared_lost.md). |
| The status listed writes to a restored file as void | Reproduced, after a put whose bytes are lost. The note of a void write names its cause, and a loss of only that cause's bytes left the note standing. The list now asks whether the file is there again. `a_write_to_a_file_that_a_loss_brings_back_is_no_longer_listed_as_void` also has an undone rename. |
| A warning that "a record names bytes that no holder has", with no file unreadable | A node knows only that it sought bytes in vain. Its floor may be behind, and only the cutter can tell whether a cut shows them. The line now says that much, and is no warning. The status and `plait health` raise the alarm, as before. No test reads the log. |
| Two renames of one file both succeeded after a node was cut off for 10 s | Reproduced in the simulation, and [fixed](bugs/renames/a_rename_that_is_held_up_past_its_claim_succeeds_only_if_nobody_came_between.md): the one that was held up fails. |
| `plait mv` and Python's rename did not claim their target | 45 of 100 races showed it. [All changes of name](changes-of-name.md) now claim. |
| A rename went on after 2 s without its panel | It fails as unavailable. |
| A mount's call that waited for a dead client's claim held up all others | There is no lock on all of a mount's paths any more. |
| A limited session had no proof of more than 1,024 waits | It keeps a proof of each. |
| At a vouched site, a lock's next holder missed a write that an unchecked revocation hid | Reproduced in the simulation, and fixed. |
| An appender's `ftruncate(0)` cut another mount's rewrite | Reproduced. [The last truncation wins](last-truncation.md). |
| A synced append just after another mount's `O_TRUNC` was missing | A slow answer set the session's clock back: 5 of 5 runs before the fix, and none after. The order is still causal, and not by real time. |
| `chmod` of a file that is open for writing was only queued | It waits for the site, as do changes of times and extended attributes. |
| Seed 5028236 | A real loss: [a declaration could free the flushed version that it brings back](bugs/copies/a_flushed_file_outlasts_a_declaration_that_its_cutter_hears_first.md). |
| Seeds 5019781 and 5036198 | They are scripts now, in `old_disks::vouched`. |

## Kept, and listed by `plait lost`

| Finding | Why it cannot show in place |
| --- | --- |
| With two machines or the majority unheard, a write whose cause a restore took is acknowledged | [The site may only be split](bugs/refusals/a_write_that_can_never_show_is_refused_while_a_node_is_unheard.md), and then it must acknowledge. A script has both sites list the write with its bytes, and show it once the cause is declared lost. |
| A limited session's write waits behind a revoked user's log that an early view showed | Both logs are listed, and `plait admin admit` lets both in. The test forges the dependency, and drives no early view there. |
| A Python file that an `except` block writes in one asyncio task and closes in another is refused | The close raises, and the bytes are kept. |

## No fault of the product

| Finding | Reason |
| --- | --- |
| A worker's `close` may not end its hold on an inherited view | It does, and a test now says so. |
| Seed 5043914 | The oracle counted a resent put that a restore had taken back. The seed passed with only that mended. |
| Seed 900464 | A full site took a put without its bytes, and 0.4 s later a restore took both disks that had them. No node freed them. The read fails as documented. |

## No fix

| Finding | Reason |
| --- | --- |
| A buffered Arrow stream that is dropped on a return, a thread that `atexit` stops, and a pool's earlier call each save half a file | [Their closes cannot be told apart](fsspec-saves-only-on-purpose.md#closes-that-cannot-be-told-apart) from those of healthy programs. |
| Former nodes serve a client that has an old file, and hears no present node in time | [The client cannot tell them from a site with a paused node](former-keys.md#slow-answers). Where it can, it waits. A later answer ends the session with an error. |

The store could report one sync twice, which failed its model test. [Salvage now takes the lane's turn](bugs/store/a_batch_that_is_written_again_while_it_is_salvaged_is_reported_once.md).

A link that raced an append at one site could lack it. [A closer now waits for a linker](hard-links.md#a-second-reading). That page also says why the other ways in which a link's names part need file ids.

A pipelined write could pass a `Session::mv` across directories or of a directory. [Every move now takes its turn](bugs/renames/an_append_stays_behind_its_sessions_rename.md).

With 64 reads of pages waiting, a page could be older than one that was read before. [Pages are now read in the foreground](bugs/posix/pages_never_go_behind_another_page.md).

`cp` onto a hard link could empty its source if another program joined the names meanwhile. [A look-up now joins them](bugs/posix/copying_a_file_onto_its_hard_link_keeps_its_bytes.md).

A void write left `plait lost` when its path was used again, seed 7003892 listed a write that was in a late file, and the status listed as void one that had applied.
[All three now go by the records](lost-writes.md#a-void-write-under-later-records).

Seeds 716 and 11000044 left a void write out of `plait lost`. [It is now kept, whatever has been pruned](bugs/renames/a_void_write_is_kept_whenever_the_records_that_made_it_void_are_pruned.md).
In seed 8100758 the copy of one timed out, and [now says why it fails](bugs/stalls/the_copy_of_a_void_write_says_whether_its_bytes_are_out_of_reach_or_gone.md).

A follower was told to start over needlessly. [Only a change to what it was shown does that now](bugs/views/a_follower_goes_on_when_a_late_delete_ends_a_truncation_that_took_nothing.md).

The order of reads leaned on a margin of 0.5 s, mounts that raced for a name stalled for a second, and a new site waited 2 s for read leases. [A name is now dropped on proof](dropping-names.md).

An append that raced a link and a rename failed, and yet reached some of the names. [It now reaches all or none](bugs/renames/an_append_that_races_the_rename_of_another_name_reaches_all_names_or_none.md).

Two renames of one file could both succeed if one was held up for over 10 s. [That one has failed since 0.11.0](bugs/renames/a_rename_that_is_held_up_past_its_claim_succeeds_only_if_nobody_came_between.md).

Three seeds showed [a new session without a published rename](bugs/views/a_published_rename_shows_at_once_when_the_disk_that_was_not_restored_returns.md), [a false conflict](bugs/views/a_session_that_outlives_a_restore_has_no_conflict_with_what_it_had_read.md)
and [a dismissed write that kept its bytes](bugs/store/a_write_to_a_file_whose_beginning_was_lost_is_kept_until_it_is_dismissed.md). `plait lost --get` [now gives the bytes that survive](bugs/stalls/the_copy_of_a_void_write_says_whether_its_bytes_are_out_of_reach_or_gone.md).
