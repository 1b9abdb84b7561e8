# Assumptions about other software, and their sources

| Of | The code assumed | Source | Outcome |
| --- | --- | --- | --- |
| S3 | A reply can carry a control character as it is. | Captures of S3 in basho/riak_cs 1255 and aws/aws-sdk-php 169 | Wrong: S3 writes a reference. [Fixed](bugs/s3/keys_with_a_character_that_xml_lacks.md). |
| S3 | `DeleteObjects` takes such a key. | A capture in basho/riak_cs 974 | Wrong: S3 says `MalformedXML`. Fixed likewise. |
| TCP | `TCP_RTO_MAX_MS` is option 44. | Linux, `include/uapi/linux/tcp.h` | Right. |
| TCP | Choosing the present congestion control again does nothing, so a restart of BBR must pass through another. | Linux, `tcp_set_congestion_control` | Right. It also gives `EPERM` if a route locks the algorithm, which the warning about BBR does not name. |
| FUSE | An error from `lseek`, such as `ENXIO`, reaches the program. | Linux, `fuse_lseek` | Right. Only `ENOSYS` makes the kernel answer by itself. |

Not read against their sources for 0.12.0: the kernel's caches under read leases, `fallocate`, fsspec's bulk and asynchronous calls, pacing, and S3's signatures and checksums.
