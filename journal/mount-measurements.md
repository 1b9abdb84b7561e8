# The mount's conformance, and its speed in 0.3.0

## Conformance

    cargo install pjdfstest fsx
    plait run --allow-other check dir -- pjdfstest -c tests/pjdfstest.toml -p "$PWD/dir"
    plait run check dir -- fsx -N 5000 -S 1 -f tests/fsx.toml dir/file
    plait check run --mounts

`tests/test_mount_differential.py` compares seeded random calls with a local disk. fsx 0.3.2 and
[the history checker](../docs/internals/testing.md) pass. pjdfstest 0.2.2, as root, skips 21 tests, passes 235 and fails these:

| Tests | Count | Reason |
| --- | ---: | --- |
| All that end in `::block`, `::char` or `::socket` and make one; `open::socket_error` | 127 | No devices or sockets |
| `link::changed_ctime_success::{regular, fifo}` | 2 | A new name leaves the file's `ctime` alone |
| `rename::updates_link_parent` | 1 | A directory's `st_nlink` is 1 |
| `utimensat::{follow_symlink, subsecond, utime_omit, y2038}`, `utimensat::changes_timestamps::{regular, dir, fifo}` | 7 | `atime` is not stored |
| `{mkdir, mkfifo, mknod, open}::uid_gid_eq_euid_egid`, `chmod::clear_isgid_bit` | 5 | One user owns every file |

## Speed

    bench/mount.py --plait "$PWD/target/release/plait" --weed "$(command -v weed)"

The script needs SeaweedFS (4.18 here) and `libfuse3-dev`, for libfuse's `passthrough_fh` over a local directory.
Plait is one site of three nodes with TLS, and SeaweedFS has two copies and its mount's defaults. All data is in `/dev/shm`,
in files of 4 KiB and 100 to a directory, on an idle machine with 32 virtual AMD EPYC cores and Linux 6.18. Each figure is the median
and range of three runs, and those of the first three rows had ten cores.

| Seconds | Plait | SeaweedFS | Pass-through | SeaweedFS / Plait |
| --- | ---: | ---: | ---: | ---: |
| untar of 100,000 files | 119.0 (119.0-128.0) | 542.6 (535.3-559.0) | 38.3 (37.7-39.8) | 4.6 |
| `find` over 100,000 files | 0.62 (0.60-0.93) | 2.67 (2.64-2.70) | 0.57 (0.52-0.58) | 4.3 |
| 100,000 stats in random order, half of them misses | 9.6 (9.0-9.8) | not finished in the time allowed | not reached | |
| 64 processes create 100,000 files | 12.2 (11.1-13.0) | 25.4 (24.9-26.1) | 3.0 (2.7-3.3) | 2.1 |
| Write and sync 5 GB | 6.2 (5.1-9.1) | 6.7 (6.4-26.5) | 5.4 (5.1-17.1) | 1.1 |
| Read 5 GB | 4.4 (3.9-4.9) | 6.4 (6.1-7.0) | 7.1 (7.0-7.7) | 1.5 |

At a load of 80 to 120, the stats took Plait 9.3 s, SeaweedFS 64.3 s and the pass-through 14.7 s. At a load of 70, a second
mount at the site showed a new file 5.7 ms after its `close` at the median, and 30 ms at most, over 300 files.
