# What one seal, faster shipping and cuts on demand cost

67baeba5 (0.8.0) against 82b6faba, release builds, on one otherwise idle 32-core virtual machine (AMD EPYC) with nine nodes.
The builds ran in turn, three times each, with a new cluster for each step. Each cell gives the three runs in order.
No run was a warm-up, but 48 GiB of the RAM disk was written and deleted beforehand. Each build ran its own load generator.

    plait bench handoff --dev DIR_IN_MEMORY --writers 600 --rate 60000 --seconds 15 --verify 1 --json
    plait bench handoff --dev DIR_IN_MEMORY --writers 600 --rate 200000 --seconds 6 --verify 1 --json
    plait bench table DIR_ON_THE_DISK lone --seconds 9
    plait bench table DIR_IN_MEMORY hog --seconds 4

**The one clear cost is visibility in overload:** its p99 rose from 4.1 to 7.5 s (medians), while acknowledgement p99 fell from 1.6 to 0.6 s.

| All four steps | 67baeba5 | 82b6faba |
| --- | --- | --- |
| Waiting for the host's processors, s | 1.48, 4.68, 11.15 | 3.23, 1.63, **76.19** |
| Wall time, s | 72.0, 71.4, 73.4 | 71.7, 73.2, 78.3 |
| CPU time measured by the host, s | 709, 707, 710 | 746, 733, 748 |

The host was busy during the third run of 82b6faba. The 5% more CPU time in all was not traced to a step.

## 60,000 a second for 15 s, RAM disk

| | 67baeba5 | 82b6faba |
| --- | --- | --- |
| Acknowledged a second | 59,976, 59,981, 59,974 | 59,979, 59,981, 59,964 |
| Acknowledgement p50, ms | 3.68, 3.87, 4.22 | 3.65, 3.54, 5.89 |
| Acknowledgement p99, ms | 9.2, 9.6, 10.6 | 8.4, 8.3, 18.8 |
| Slowest acknowledgement, ms | 21.4, 24.8, 33.8 | 28.9, 30.0, 43.5 |
| The worst second's acknowledgement p99, ms | 15, 14, 17 | 13, 14, 26 |
| Visibility p50, ms | 116, 119, 122 | 108, 110, 121 |
| Visibility p99, ms | 434, 479, 387 | 481, 424, 391 |
| Slowest visibility, ms | 569, 647, 557 | 623, 594, 774 |
| Server CPU, s | 229.6, 228.9, 230.1 | 228.7, 224.3, 229.8 |
| Generator CPU, s | 48.4, 48.1, 47.7 | 49.6, 49.1, 47.3 |
| `server_rss_mib` | 260, 249, 260 | 252, 257, 262 |
| WAN bytes per byte | 2.075, 2.075, 2.075 | 2.080, 2.078, 2.079 |
| Drain, s | 0.156, 0.162, 0.165 | 0.174, 0.147, 0.151 |

No backlog grew, and nothing was unsent, wrong or failed. The target of half of 0.8.0's acknowledgement p99 is not met here: the medians' ratio is 0.88.

## Overload: 200,000 a second for 6 s, RAM disk

| | 67baeba5 | 82b6faba |
| --- | --- | --- |
| Acknowledged a second | 171,216, 168,543, 169,486 | 190,836, 190,274, 184,985 |
| Writes never sent | 136, 8,535, 2,845 | 0, 0, 0 |
| Acknowledgement p50, ms | 346, 371, 420 | 116, 119, 133 |
| Acknowledgement p99, s | 1.50, 1.92, 1.64 | 0.52, 0.61, 0.85 |
| Slowest acknowledgement, s | 2.00, 2.44, 2.21 | 1.04, 1.16, 1.42 |
| The worst second's acknowledgement p99, s | 1.77, 2.36, 1.84 | 0.85, 0.72, 0.98 |
| **Visibility p50, s** | 1.52, 1.56, 1.56 | **2.80, 2.44, 2.18** |
| **Visibility p99, s** | 4.52, 4.10, 3.92 | **5.57, 8.00, 7.47** |
| **Slowest visibility, s** | 4.95, 4.46, 4.23 | **5.70, 8.22, 8.36** |
| **Drain, s** | 3.22, 2.67, 3.58 | **4.64, 5.55, 5.38** |
| Server CPU, s | 131.3, 131.6, 130.3 | 134.3, 133.5, 128.5 |
| Generator CPU, s | 22.4, 22.8, 21.5 | 27.5, 27.8, 25.3 |
| `server_rss_mib` | 479, 444, 410 | 481, 504, 471 |
| WAN bytes per byte | 2.055, 2.055, 2.055 | 2.059, 2.059, 2.060 |
| `backlog_grows` | yes, yes, yes | no, no, yes |
| The whole step, with start and checks, s | 19, 19, 20 | 21, 22, 22 |

Nothing was wrong or failed. Visibility is timed from the acknowledgement, so earlier acknowledgements move some waiting into it.
That is about 1 s at p99, against a rise of 3.4 s, and the whole step takes 2 to 3 s longer. The cause was not traced.
`backlog_grows` said no in two runs that took about 5 s to drain.

## A lone writer, on the disk

| | 67baeba5 | 82b6faba |
| --- | --- | --- |
| Acknowledgement p50, ms | 0.54, 0.60, 0.68 | 0.64, 0.49, 0.60 |
| A bare sync, ms | 0.235, 0.353, 0.341 | 0.281, 0.259, 0.325 |
| Ratio | 2.29, 1.70, 1.99 | 2.29, 1.90, 1.85 |
| Put and flush p50, ms (round trip 40) | 48.4, 48.1, 48.1 | 48.1, 47.6, 48.4 |

## Hogs on 40 Mbit/s links, beside 1,831 writes a second for 4 s, RAM disk

| The others' visibility p99 | 67baeba5 | 82b6faba |
| --- | --- | --- |
| Without a hog, ms | 100, 297, 233 | 207, 114, 175 |
| Beside one hog, ms | 243, 459, 194 | 125, 199, 188 |
| Ratio | 2.42, 1.54, 0.83 | 0.60, 1.74, 1.08 |
| Beside six hogs, s | 1.93, 1.57, 2.01 | 1.65, 1.56, 4.98 |
| Ratio | 19.3, 5.3, 8.6 | 8.0, 13.6, 28.5 |

The hogs wrote 3.98 to 4.01 times the link in every run. In so short a window the figure without a hog varies threefold, so the ratios say little.
The 4.98 s came in the run on a busy host; whether the host caused it is not known.

## Not measured

The rows `stopped` and `crawl`, and ef01e15 against this build.
