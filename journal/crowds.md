# A crowd at one path takes turns

## The problem
Every crowd raised a bystander's p99 by 2 to 10 times. That bystander had connected first, and so had a place on its
node's main thread. We added a newcomer, and a bystander at another site, which shares only the machine with the crowd.
The last stayed at 5 to 7 ms against 4 when calm, so nearly all of the delay was queueing in the node.

## The options
- **A fair share for each session** is what a thread's queue already gave. It does not help: the bystander makes 300 calls
  a second, and a member of the crowd 15 to 100.
- **A fair share for each path** (chosen). A table of counters says how many sessions last named each path. Where that is
  32 or more, a thread serves eight of them and then looks at its sockets again. It never idles while they wait.

## Figures
The p99 of a put and a get, in ms, from `plait bench table --seconds 9` on an otherwise idle 32-core VM. Side links came
with the turns. The last column is from another sitting, with [fewer threads](read-path.md#hops-and-wake-ups).

| Crowd | Who | Before | With turns | And fewer threads |
| --- | --- | --- | --- | --- |
| `hot-read` | bystander | 33 · 17 | 8.9 · 8.1 | 23 · 26 · 24 |
| | newcomer | 69 · 43 | 7.1 · 9.3 | 23 · 31 · 26 |
| `hot-append` | bystander | 36 · 25 | 29 · 38 | 34 · 36 · 41 |
| | newcomer | 167 · 186 | 38 · 43 | 36 · 41 · 45 |
| `watchers` | bystander | 26 | 13 | 25 · 13 · 13 |
| | newcomer | 35 | 14 | 15 · 14 · 11 |
| `short-sessions` | bystander | 8.8 | 9.5 | 13 |
| | newcomer | 11 | 9.5 | 14 |

The crowds lost nothing: `hot-append` went from 84,000 and 90,000 a second to 128,000 and 130,000.

## What is left
The remaining delay is mostly in the put, while the medians are 2 to 8 ms. Each p99 is about the fifth worst of 500 calls,
so a few stalls decide it. One source is Linux: a process with threads waits 27 to 36 ms each time its table of descriptors
doubles, as a node's does on its main thread when a crowd arrives. `plait` now grows the table when it starts. The figures
above are from before that.

The 23 to 26 ms beside `hot-read` comes back whenever the host is short of processors, and then the bystander at another site
suffers nearly as much. These six runs are from one sitting, with the same threads as the last column. Every second one polled for 3 ms.

| The machine's wait for its host, in the 40 to 50 s around the run | Bystander's p99, ms | Newcomer's | At another site |
| --- | --- | --- | --- |
| 100 to 141 CPU-seconds | 29 · 32 · 18 · 30 | 29 · 28 · 21 · 32 | 20 · 25 · 14 · 28 |
| 1 to 10 | 7.9 · 7.5 | 8.7 · 7.8 | 5.6 · 5.3 |

So the crowd itself adds 2 to 3 ms. The host's load was not recorded for the last column above.
