# Small files into a mount are still slower than in 0.3.0

## The roofline
The aim was untar, `cp -a` and `rsync -a` three times as fast as 0.3.0. `bench/mount.py --files 1000` on an idle machine with 32 virtual
AMD EPYC cores and data in memory, in milliseconds for one file, as the median and range of three runs:

| | untar | `cp -a` | `rsync -a` |
| --- | ---: | ---: | ---: |
| A local folder | 0.02 | 0.03 | 0.11 |
| libfuse's pass-through | 0.37 (0.36-0.40) | 0.55 (0.52-0.56) | 1.09 (1.05-1.12) |
| The aim | 0.43 | 0.61 | 2.1 |
| 0.3.0 | 1.30 (0.92-1.33) | 1.82 (1.73-1.94) | 6.32 (6.16-6.86) |
| Now | 2.49 (2.46-2.54) | 2.84 (2.64-2.94) | 8.04 (7.72-8.37) |

So for `tar` and `cp` the aim leaves 0.06 ms above a mount that does nothing. In that time a file must be claimed at its panel, synced on two
machines, and its claim confirmed, one after the other. It is out of reach while `close` means saved and exclusive.

## What was tried
| Change | untar | `cp -a` | `rsync -a` | Kept |
| --- | ---: | ---: | ---: | --- |
| The look-up before an exclusive create makes the claim, in place of close-to-open's question | "Now" | | | Yes. Close-to-open then costs untar 2%. It was not timed without. |
| One worker and one FUSE thread | 2.19 (1.95-2.32) | 2.60 (2.54-2.73) | 7.31 (6.67-7.88) | No: it was not tried with many programs. |
| The same, and both poll without end | 1.17 (0.98-1.19) | 1.90 (1.88-2.01) | 4.62 (3.65-5.47) | No: it takes two cores from an idle mount. |
| One worker, and polling for 1.5 ms after a call, by one of four FUSE threads | 2.32 (2.25-3.07) | 3.19 (2.89-3.27) | 10.2 (10.1-10.5) | No. It ran on another such machine, where 0.3.0 took 1.00, 1.70 and 6.72. |

Half of a file's time thus goes on waking threads. Why the bounded polling gained nothing was not found out. One guess is that the kernel
wakes a sleeping sibling for each request anyway, so the next try should have a single FUSE thread.

A claim on a whole new directory would save the first trip to the panel, but every other mount's create there would have to end it. It was not built.
