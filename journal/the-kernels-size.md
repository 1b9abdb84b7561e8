# The kernel's size of an open file

`SEEK_END`, `sendfile` and mappings go by the size in the kernel's inode. The mount assumed that this was the size in its last answer.
But Linux drops an answer's attributes if anything has touched the inode since the request began: a notice, a write or another answer.
The mount sends such notices itself, at each `open` and whenever it drops old pages, so the answers that mattered most were the ones that got dropped.
`fstat` still gives the program the answer's size, which hid the fault from every test that asked that way.

Independent tests found six forms of it. `tests/test_mount_sizes.py` then failed at 0.12.0 with each of its four seeds, and showed a seventh:
after a truncation, `sendfile` went on to the old end.

## Options

| Option | Verdict |
| --- | --- |
| Send no notice while a request is under way | The mount cannot tell when the kernel began a request, and old pages must go before the answer. |
| Fail the request, so that the call is repeated | FUSE takes no error that restarts a call, and programs do not repeat an `lseek`. |
| Store the last byte before each answer | It is sure, and needs no path. But it only raises the size, and a byte that is stored without need undoes a mapping's change. |
| Store from a bad address, so that the size rises and no byte arrives | It would rest on the order of two steps inside the kernel. Not built. |
| Call `statx` on the mount's own file, and read back the kernel's size with `AT_STATX_DONT_SYNC` | It works both ways and touches no byte. It needs a path, so not behind `/dev/fd/N`. |

## Decision

`Sizes` keeps bounds on the kernel's size. Every answer widens them, and only a proof narrows them. Before an `open`, a `read`, an `fstat`, a lock or news is answered,
bounds that differ from an open file's size are narrowed: by the stored byte if no program can have mapped that byte yet, and otherwise by the mount's own `statx`.

The bounds on an append's offset stay apart. The kernel may have chosen that offset before a proof, and the mount would then take the append for a write in place.

## Cost

A file that has grown costs one read of its last byte, unless it is open only for writing. A file that has shrunk, or that the mount itself has lengthened while it is open
for reading and writing, costs one more look-up of its path, from memory. Behind `/dev/fd/N` a lower size still rests on the answer alone.
