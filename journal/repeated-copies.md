# A repeated copy compares checksums that the index already has

## The problem
`plait cp -r` after an interruption stored everything again, at every site. Restoring a snapshot left the files that had been made since.

## Options
| skip a file if | outcome |
| --- | --- |
| its size and mtime match, as rsync does | Not built. Two trees written in one kernel tick, or unpacked with fixed times, have equal mtimes and different bytes. A copy that used to be right would silently be wrong. |
| its bytes match | Not built. A repeated download would move as much as the first. |
| **its attributes and its blocks' checksums match** | Chosen. A put cuts a file into blocks in one way, so the local side can compute the same checksums, and no stored byte is read. |

Large files are compared by their first block only, since reading terabytes locally is what a resumed copy is meant to spare. An mtime of
whole seconds is the mark of an archive, so then all blocks count. A file that was written in other parts, or by another version of the
compressor, has other checksums and is simply copied.

The index cannot tell that stored bytes have been lost, so a repeated copy would not mend such a file. That is what `--all` is for.

`--delete` runs before the copy, since a file in the way of a directory must go first. A name counts as missing only if the source says so.

## Gain
One site of three nodes, 10,000 files of 32 KiB, one run of a development build: the repeat stored 2 MiB after a first run of 698 MiB.
What remains is a record for each directory. Time was not measured.

## Correction
Equal checksums proved too little. [A copy now compares the bytes](bugs/saving/a_repeated_copy_sends_a_changed_file.md).
