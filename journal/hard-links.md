# Hard links without file ids

The site stores a link as a copy that shares its bytes, since each path belongs to a shard of its own. Up to 0.8.0 only the mount that had made a link knew of it.
A write through another mount changed one name, in silence.

## Options

None but the last was built, so there are no numbers for the others.

| Option | Why not |
| --- | --- |
| File ids | Another index. |
| Refuse `link` | zarr, Cromwell, git and lock files use it. |
| Mark both names, and refuse changes in place from other mounts | A file whose other names are gone must stay writable, so it needs the list of names all the same. And a later step could not `touch` an output that an earlier one had linked. |
| A register of names for each identity | It needs paths that no listing, quota or snapshot shows. |
| Change one name, and copy it over the others at `close` | A put replaces. Two sites that append through a name each would lose one append, or swap the files. |
| **Each name lists the others** | Chosen. |

## The design

An earlier note rejected the list, because any other writer's rename would make it wrong. But all renames are planned in one place, which has the file's list at hand. So a
rename or link tells the other names in the same atomic change. A removal tells nobody: a listed name counts only while it has the same identity.

The record that tells a name is no change of the file. It leaves the last operation and the times alone. Otherwise a backup with `cp -al` would fail the jobs that write to the files.

Before a mount opens a file for writing or sets its attributes, it makes the listed names one inode. From there on, the code for a mount's own links does the work. A file without a
list costs nothing more.

Only names with the same bytes are joined, and the mount compares them. A write at an offset into a name with other bytes would leave a mixture that nobody wrote, and `O_TRUNC` would destroy
what only that name had. The comparison reads both files once for each mount, or up to their first difference.

When another mount changes a linked file that is open here, the names used to part, and the writer got `ESTALE`. With every mount joining them, that would fail all who share a lock file or a log that a
backup has linked. So they stay one inode if the same session changed all of them last, and they have one size and the same last bytes.

Python and the command look before most other changes, so they have the list. Attributes go to every listed name with the file's identity. A change of bytes is refused while such a name exists:
sending it to all would need the mount's handling of names that differ for a moment, and a save in mode "r+" is a put, which ends the link. Neither compares bytes, since a name that another mount's
append has not reached yet would pass for a file of its own. The price is that a Python job cannot open for appending a log that a backup has linked.

## What is left

- Python's plain calls change one name. They read nothing, so they cannot know the others. A put from Python or the command replaces one name, as a rename would.
- A writer that opened the file before the link was made elsewhere, or at a site that has not seen the link, changes only the names that it knows. To refuse it would fail a job for another's backup. To catch
  the new name up takes a put, with the losses above.
- Two names that are renamed at the same moment each tell the other's old path.
- Links that earlier releases made have no list.
- A list has 32 names or 8 KiB. Past that, other mounts refuse changes while a listed name lasts. If all those are gone, an older one that remains is missed.
