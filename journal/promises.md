# Promises that had become weaker, and pages that disagreed

An independent reading of the manual of 0.12.0 found 22 promises that were weaker than in earlier releases (W), and 36 places where a page disagreed with
another or with the five promises (D). Gaps in the numbers are entries that had ended before.

The easy way to end a disagreement is to copy the exception to the other page. That is how most of the 22 arose, and it hides bugs. So the stronger statement holds. If Plait
does not keep it, that is an open bug, with a line in the [known issues](../docs/known-issues.md), even if the fix would take speed work or a feature.

A name is a test that is expected to fail. Unless a row says otherwise, no fix of an open entry was tried in 0.13.0.

| Entries | The stronger promise | Outcome |
| --- | --- | --- |
| W1, W11, W15, D29 | Any two machines acknowledge writes. | **Open.** Every write but a plain one needs a view and a claim. Renames without their voters broke the order of changes of name. `any_two_machines_save_a_file`; the empty disk has no marked test. |
| W2, D16, D21 | `plait flush` covers all that the site has acknowledged. | [Fixed](dead-machines.md) for one rollback to a volume's snapshot. The simulation's lost flushes were errors of its oracle. |
| W3 | Close-to-open holds whatever the clocks do. | Restored for opens on a suspended machine. **Open** for a virtual one whose clocks stand still. No test. |
| W4 | No call waits for a mount that only reads. | **Open.** `a_stopped_mount_that_only_read_delays_no_writer` |
| W5 | A mount sends a queued write within 5 ms. | **Restored**, by reading: the queue's limit is still 5 ms. Only an untraced append is gathered for about 2 ms before it is queued. |
| W6 | Deleted data is freed after ten minutes. | **Cannot hold** beside a day of history, which keeps that very data. It holds with `history = 0`. |
| W7 | A dropped file is not saved. | **Open** at a free path. `a_dropped_file_is_not_saved_at_a_new_path` |
| W8 | A failed writer leaves the old file. | Restored for `sys.exit(1)`. **Open** for the others, such as `a_failed_duckdb_copy_leaves_the_old_file`. |
| W9 | Causes and flushes cover all that a writer had seen. | Restored for fsspec's `mv`. Otherwise **open** across placements: `a_result_shows_only_with_its_input_from_another_placement` |
| W10 | A rename is atomic. | Restored, unless the renamer's node [and its partner both fail](stale-writes.md#what-is-left) |
| W12 | Appends and truncation work on any file. | **Open** for hard links. `python_truncates_a_hard_link` |
| W13, D17 | Every release's data opens unchanged. | **Open** for a few files of 0.7.0 or earlier, whose records do not say which release wrote them, and for limits under 64 KiB. No marked test. |
| W14, D43 | `retire` loses nothing, and flushed data survives it. | **Open** where only filling sites are left, and with `--let-in`. No marked test. |
| W16, W19, D2, D19, D42 | Local writes go on in a partition. | **Open** once most of the site has restarted. Restored disks now wait in more cases and can refuse plain writes, since they used to deny flushed files and lose writes. `files_are_saved_at_a_site_that_restarts_in_a_partition` |
| W17, D27 | A growing file shows no zeros. | **Open** for `sendfile`. `the_pages_of_a_file_that_grows_show_no_zeros` |
| W18 | Deletes and renames always work at a quota, and one node counts exactly. | **Open.** `a_refused_write_stops_no_rename_in_its_mount`, `files_that_appends_make_stay_within_the_quota` |
| W20, D27 | `tail -f` works from any site. | **Open** after a late append. It used to go on with wrong bytes, which was worse. `a_mounts_reader_goes_on_after_a_late_append` |
| W21 | A revoked user's writes at a waiting site never show. | **Holds** for those made after the revocation, unless an operator admits them. Hiding the earlier ones [was a bug](bugs/access/a_write_from_before_its_users_revocation_shows.md). |
| W22 | Each known loss is named with its test. | The lost flushes were the oracle's, and the stalled stream is fixed. **Open** while some known issues have no test, and [some seeds](open-findings.md#the-simulation) are untraced. |
| D1, D22 | Readers elsewhere see a write within a second, whatever one straggler does. | The stalled stream is fixed. **Open** at the peak load, which no test on one machine reaches. No fix exists for a burst that outruns its link. |
| D3 | A put that starts a second later always wins. | **Open.** `a_later_put_wins_at_returning_nodes_with_slow_clocks` |
| D4 | Wrong clocks refuse no write. | **Holds.** Sessions stamp by the site's clock, from which the ten minutes count. Limited credentials wrote with a client 5 h ahead or behind, and after all nodes had stepped back 5 h. |
| D5 | Every call can be interrupted. | **Open.** `ctrl_c_ends_a_programs_wait_for_a_silent_site` |
| D6 | Only a flush waits for another site. | **Open** for early sessions. `an_early_session_closes_without_another_site` |
| D8 | Deletes go on at a full site. | **Open.** `many_delete_commands_leave_room_for_a_delete` |
| D9 | A site that lists a snapshot has its data. | **Open** at a full site, which shows records without their bytes. `k86_a_site_with_room_reads_what_a_full_one_has_relayed` has that cause. |
| D10 | A view is kept until it is closed. | **Open.** `a_stopped_programs_view_is_kept` |
| D20 | Each process reads its own writes. | Also between its sessions: `a_process_reads_its_own_write_in_another_session` |
| D23 | Every write waits for two disks. | **Open** for a mount's `write`. `a_mounts_write_returns_only_once_it_is_on_two_disks` |
| D24 | Beside two absent nodes, a look-up fails rather than miss a file. | **Holds** unless an operator vouches. The mount's page was out of date. |
| D25 | An acknowledged write shows, was overwritten or is listed. | **Open** behind a gap in its lane. No marked test. |
| D26 | "Caught up" is never false. | Both causes are fixed: see [the second](bugs/views/no_site_is_caught_up_by_old_news.md). |
| D28 | No marker shows before its data. | **Open.** `no_marker_follows_a_refused_file_once_there_is_room` |
| D30, D31 | A power cut needs no operator. | **Open** for locks and mounts. `mv_goes_on_while_a_node_is_late_after_a_power_cut`. Python's and `plait mv`'s renames do go on. |
| D32 | `health` passes if jobs can work. | **The pages agree.** It warns while locks wait, and fails once they fail, which is the bug above. |
| D33 | A rename of an open file loses no write. | **The pages agree.** A write by path stays at the old path, and one through an open file goes to a late file, even after `StaleError`. |
| D34 | Every version stays for a day. | **Open**, though a sixteenth of each disk now stays. Keeping all would mean refusing writes. `a_version_stays_for_a_day_though_the_disks_fill` |
| D35 | History gives way before a site fills. | **Open.** `history_gives_way_after_a_restart_while_another_site_is_silent` |
| D36 | No byte of a placed container reaches another site. | Restored for copied disks. **Open** for snapshots of volumes, and for writes that a restored site takes. No marked test. |
| D37 | A placed container has all five promises, and waits for no other site. | **Holds.** With one site a flush fails explicitly, as the fifth says. `plait ls` and `plait cut` read the other containers too, so they share the wait of W19. |
| D38 | A client holds back only its own container. | Restored for readers, for whom it already held. **Open** for writers: `a_writers_view_holds_back_only_its_container` |
| D39 | A spare copy is deleted within seconds. | **Open.** `a_spare_copy_is_given_up_after_a_restart` |
| D40 | Revoked credentials stay refused. | **Open** at a site that has not heard. `k151_a_revoked_users_writes_in_a_partition_replace_nothing` |
| D41 | Python's `delete` works at a waiting site. | **Holds.** It looks first, except there. |
