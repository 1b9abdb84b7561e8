# Many suspended watchers took a node past 1 GiB

**Found by.** A review of the known issues.

**How it showed.** 3,000 suspended sessions watched a folder, and one rename moved 4,000 files into it.

**Cause.** A watch's first page at each cut was not charged to [the budget for reads](../../memory-for-reads.md), since it is mostly short. All of them were made and encoded at once.

**Fix.** A page over 16 KiB goes out only if the budget has room for it, whatever its connection is assured of. Otherwise the watch drops it, waits its turn, and asks again. The largest node grew from 115 to 445 MiB.

**Cost.** Such a watch asks twice. The container's listings and large reads queue with those watches, while stopped clients are cut off at about 64 a second.

**Test.** The case of this name.
