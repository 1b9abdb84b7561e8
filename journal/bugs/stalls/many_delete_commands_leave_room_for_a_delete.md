# Deletes of names that never existed fill a site for good

**Found by.** A review of the known issues.

**How it shows.** At a full site, over a thousand jobs each delete 200 names that they never wrote. The site then takes no write, whatever is deleted.

**Cause.** Each delete takes room for good, and [the limit on a run of them](deletes_do_not_use_up_the_room_for_deletes.md) is for one connection.
`Space::left` also reports a sixth of the reserve as free for as long as the lanes alone fit the limit, however large the index is. That is above the mark at which runs are cut short.

**Attempt.** `Session::rm` told the node the size of the file that it had seen, and the last 64th of the reserve was kept for files of 4 KiB or more. The large file's delete was then taken, and its 32 MiB were freed.
But the lanes still held 31 MiB and the index 45 MiB, under a limit of 64 MiB, so the site stayed full. The change was not kept.

**Left to try.** Refuse deletes whose sessions have not seen the file, as those of `delete_many` and S3, from where the index and the lanes together reach the limit.

**Test.** The case of this name, expected to fail.
