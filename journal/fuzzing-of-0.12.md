# Fuzzing for 0.12.0

Each target had one core of a busy machine, and began with no corpus.

| Target | Inputs | Outcome |
| --- | --: | --- |
| `wire` | 24,162,940 | Nothing in ten minutes. |
| `records` | 14,365,550 | Nothing in ten minutes. |
| `client` | 15,203 | Nothing in ten minutes. Its coverage was still growing. |
| `http_requests.py` | 66,085 each for S3 and the console | Nothing in ten minutes. Half of S3's were refused as invalid, and only 36 reached a range's bytes. |
| `arguments` | over 20,000,000 | `18446744073709551615s 1000ms` made `humantime` panic. All lengths of time now pass `times::parse_duration`, which bounds their digits. Ten minutes and 58,160,837 inputs then found nothing. |
| `config` | 46,271 | The target itself failed at its start, since its sample hosts file was no longer valid. Then nothing, in only four minutes. |

`store`, `index` and `chunks` were not run.
