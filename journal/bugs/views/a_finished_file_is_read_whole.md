# Some readers still got part of a finished file

**Found by.** An independent test.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a link down and a third site relaying, a reader gave up after 7 s while the file's causes were arriving. | Only a direct link, or an answer, counted as hearing the site, and a call that had its answer asked no more. | Such a call asks again each second. | `a_finished_file_is_read_whole_through_a_third_site` |
| `simplecache` and `filecache` gave the start of the file. | They fix a view of their own, which did not ask. | It asks, also for a cached copy's version. | `a_finished_file_is_read_whole_through_a_cache` |
| A session's `copy` kept the start for good. | The same. | It asks. | `a_finished_file_is_whole_under_a_new_name copy` |

**Still open.** A rename or a link at the reader's site takes the part that has arrived, and its put is not marked. Waiting there would make a change of name wait for another site, under its claim. Instead the put could
carry the source's open writers, and a reader of the new name ask about the old one. Neither was tried.
