# Python files that seek

## Problem
A file that was open for writing streamed its bytes, and refused `seek`. h5py, netCDF and tifffile failed, and soundfile [saved a corrupt file](bugs/saving/a_write_whose_seek_was_refused_is_whole_or_not_saved.md).
A file does not know at its opening whether it will seek, and by then its first bytes may have left.

## Options
Only the last was built.

| Option | Verdict |
| --- | --- |
| Spool every file, and upload it at the close | A file of 200 GiB needs that much local disk, which may be memory. |
| Keep a local copy beside the stream | The same. |
| Hold the first few MiB back | Enough for a sound's header. HDF5, TIFF and zip change bytes anywhere. |
| Read staged blocks back | No request reads what no file names. |
| Spool everything after the first seek | `zipfile` seeks after each entry once a file can, so an archive would stop streaming. |
| **Stream what is written at the end, spool what overwrites, and order the pieces at the close** | Chosen. A put names parts of blocks, and zeros, so nothing is sent twice and holes cost nothing. |

A file with `+` must read what it wrote, so all of it is spooled. `"r+"` saves a whole new version, and so checks first that the file has not changed. Two that close at
the same moment can both pass that check, and the later wins, as with `"w"`. `"a"` still refuses to seek: if it moved the position as a local file does, `zipfile` would append its
corrected headers.

Overwritten bytes are staged too, so they count against a quota until the close. A file in over a million parts is refused at its close.

## Cost
Debug builds, one site of two nodes, three alternating runs of each on 32 cores with a load average of 45 to 65. Each figure is a median, in ms.

| Write | Before | After |
| --- | --- | --- |
| 4 KiB through fsspec, with its publishing | 16.0, 17.5, 16.5 | 16.0, 20.0, 19.7 |
| 50,000 lines in mode `"w"` | 350, 537, 521 | 396, 340, 404 |
| 50,000 lines in mode `"a"` | 151, 205, 222 | 224, 227, 200 |
| 128 MiB through fsspec | 232, 549, 533 | 320, 486, 720 |
| 128 MiB through `writer` | 209, 532, 369 | 332, 424, 518 |
| 128 MiB in mode `"w+b"` | refused | 434, 346, 474 |
| Peak memory of all these, in MiB | 67, 68, 69 | 76, 70, 75 |

The runs differ by more than the two versions do, so a loss of up to a third on large files is not ruled out. An earlier set gave 16.0 to 16.7 for 4 KiB on both sides.
In that set appends were 60% slower, from asking the native buffer for its size three times in each `write`. Python now counts it.
