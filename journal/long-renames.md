# A long file moves in parts with adjacent keys

## The problem

A rename or a copy wrote one put that named all of the file's pieces and metadata. A log of 1.1 million appends has more pieces than a
record may, and attribute changes can gather 1 MiB of metadata where a put carries 64 KiB. Both were refused, as was the rename of any
folder above them. The layout also came in one answer, which no message holds beyond about three million pieces.

## Options

| design | verdict |
| --- | --- |
| raise the limits | A batch must fit a message, so it gains a factor of two. |
| copy the bytes of the smallest pieces into new blocks | A rename would need room and time for the data, and a file over 256 GiB would still be refused. |
| a put, then writes at the next times | Sessions that have seen the same time count on from it, so another's truncate could sort between them and leave a file that nobody wrote. |
| a record that continues in later batches | A new stored form, which the index, pruning and freeing would all have to know. |
| **a put, then writes at the same time under the next session ids** | Chosen. Nothing sorts between them, and batches and the index store what they always have. |

The parts belong to one atomic change, so a cut takes all or none. The put has the file's whole size, which is what a quota counts for a
copy. A part's number is one byte: that allows 250 million pieces, and makes it only 256 times easier to find a key that collides with
another session's. The layout now comes in pages, both its pieces and the sessions whose writes a rename carries away.

If a batch with a later part is declared lost, the rename [is undone](bugs/operator/a_long_rename_with_a_lost_record_spares_its_target.md). Before 0.9.0 that part of the file [failed as lost](bugs/copies/lost_part_is_no_zeros.md).
