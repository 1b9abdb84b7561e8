# After a late append, `while read` in a mount gave a line that nobody wrote

**Found by.** an independent test of the clients.

**How it showed.** A descriptor that reads on after a late append has moved its bytes is promised `ESTALE`. Three readers were halfway through a file when
another site's append landed at its start. None got an error, and each missed the late line:

| Reader | What it got |
| --- | --- |
| bash's `while read line` | the line `le-00004`, in a list of names such as `sample-00004` |
| `sendfile`, which `shutil.copyfile` uses | a copy with the line `sa-00629` |
| `read`, where the last 4 KiB were lines of `ok` | three lines too many |

It takes appends at two sites; the case uses a short partition to fix their order. All three failed in 3 of 3 runs. A plain `read` of lines that differ got `ESTALE` in 2 of 2.
[The earlier fix](tail_f_in_a_mount_prints_each_line_once.md) says that it leaves out the kernel's pages. The manual's row on concurrent appends names no exception.

**Cause.** `check_place` in crates/mount/src/volume/files/shifts.rs checks only a read that starts exactly where the last one ended. bash reads 4 KiB and seeks back to the
end of the line, so none of its reads does. `fetch` in read.rs skips the check for the kernel's pages. And equal bytes in the last 4 KiB count as proof that nothing has moved.

**Fix.** A handle keeps a hash of all that it has read without a gap. A read from within the last one counts as going on. If the last 4 KiB recur where the file's growth could have moved them, and an append has come late, the whole run is read again and compared.
A read of pages is checked if its caller is seen in `sendfile`, `splice` or `copy_file_range`. Checking them all would kill a program with a mapping.

It stays open for a splicer that the mount cannot trace, or whose pages another reader fetches anew. The kernel then sends no request for the first one.

**Cost.** Each byte that is read is hashed. Each read of pages looks at its caller in `/proc`.

**Test.** The case of this name. Its variant `beside` is marked.
