# An upgrade asks only where it changes a file

## The problem
Three kinds of stored data mean something else today than to the release that wrote them: [a repair at an offset](bugs/operator/a_lost_append_that_was_filled_in_outlasts_the_upgrade.md),
[a repair that 0.7.0 hid](bugs/operator/an_upgrade_keeps_what_0_7_0_showed_after_an_early_loss.md) and [a hard link of 0.6.0](bugs/locks/hard_links_of_0_6_0_keep_their_shared_lock.md).
The records cannot tell which reading their writer saw. The manual had two paragraphs of steps that every operator had to read, and nothing named the files.

## The options
| Design | Verdict |
| --- | --- |
| Refuse every directory of version 6, or with an undated loss | Most of those have no such file, and the operator would still not know which. |
| Check on the upgraded cluster | By then no release can show the old contents. |
| Find links in the lanes: a put with 0.6.0's number and no departure | On paper. It misses none, but also names each `link` that an `unlink` followed, as zarr does, since no node knows all paths' fates. |
| **Before the store marks the directory, read its index replicas under both rules** | Chosen. |

The old rules are not kept as code. Today's fold gives them with other losses: only the lost records for releases before 0.5.0, and all losses dated for 0.5.0 to 0.7.0.
A file is affected if it could be read whole and now differs, or if bytes that could be read are gone. Two names are linked if they have one lock by 0.6.0's rule.

## Limits
- A node knows only its own shards. At a site of up to three nodes any two shards meet on one. At a larger one, a link can go unnoticed.
- Nodes without such a file upgrade while the others refuse. `--check-upgrade` lets an operator ask all of them first.
- A deleted index names nothing, and the last seconds before a crash may be missing from one.
- It does nothing for a cluster that has upgraded already.
- Only samples of 0.3.0 and 0.6.0 have such files. The test for 0.7.0 relabels the first.
