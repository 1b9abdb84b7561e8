# A site that is behind adopts another's cut

## The problem

An hour of the history checker (seed 270111) broke `progress` after 19 minutes: a wiped site served no reads for about 300 s.
The history had about 8,000 short logs that had read from one another.

Lanes arrive at different speeds, so nearly every log stands still for a while, and a log that stands still offers only its first
need. When the data is all there, each round then releases about one generation of sessions. Nothing nudges the cutter by then, so
rounds come at the heartbeat, and each pays for every log that still waits: in offers, in the closure and in the cut itself.

## Options

| design | verdict |
| --- | --- |
| prune only the first need of a log that stands still | Kept, but it saves no round. |
| offer every need in every round | Rejected on paper. Each round would carry the whole history while the data arrives. |
| offer each lane only up to its first few waiting logs | Rejected on paper. Independent logs would wait in every partition, and abandoned changes would block a lane for good. |
| **adopt a cut that another site has published, once all of it is sealed and indexed** | Chosen. Closure does not depend on the site, and digests already bring those cuts. |
| **and keep crowded lanes out of rounds until then** | Chosen too at first, and [wrong](many-held-logs.md): it held up unrelated writes. |

In the simulation, a new site fetches one chain of logs with four chunks each. All three columns prune only first needs.

| logs | neither: rounds, needs sent | adoption: rounds, needs sent, most held | both: needs sent, most held |
| ---: | --- | --- | --- |
| 1,000 | 506, 0.25 million | 190, 0.12 million, 629 | the same |
| 2,000 | 1,006, 1.1 million | 265, 0.36 million, 1,470 | the same |
| 4,000 | 2,008, 4.6 million | 365, 1.0 million, 3,264 | the same |
| 16,000 | not run | 635, 7.6 million, 14,679 | 4.1 million, 8,216 |
| 64,000 | not run | 720, 30 million, 62,227 | 0.5 million, 8,606 |

On real nodes, with the method of [the manual](../docs/wan.md#long-backlogs), at load averages of 50 to 110. The sessions ran 6 at a time,
and 32 in the last row. The nodes restarted 4 times in the first row, and 16 in the others.

| sessions | before: time, CPU-seconds | after |
| ---: | --- | --- |
| 2,000 | 6.6 s, 2 | 5.5 s, 2 |
| 8,000 | 119 s, 43 | 5.7 s, 5 |
| 32,000 | 800 s, 964 | 8.6 s, 9 |
| 128,000 | not run | 9.3 s, 13 |

## What it costs

A lane that stayed out delayed its independent logs, against the rule that a slow stream holds back only its readers. I took a limit
of 8,192 logs for one that only a backlog reaches, and one slow upload passes it. The columns headed "both" are of that design.

## What failed

- **A deadline for a new cutter's wait.** An empty site that lost its cutter finished no round for 10 s. The deadline passed meanwhile,
  and the first cut held back 34,485 logs. Now only a finished round ends the wait.
- **Adopting from any site.** One that knows of a lost range passes over it without its dependencies, and a site that still has the
  range would show it. Nothing is adopted while another site has a newer topology.
- **The first two tests of the chain** passed without adoption. One round resolves any number of logs that have one need each.

Random seeds never hold back that many logs. With both limits at zero and shorter waits, 6,000 of them passed.

## The hour again

Seed 270111 then passed its hour, at load averages of 70 to 100 on 32 cores. A wiped site was whole after 7 s at first, 26 s at minute 23,
57 s at minute 43 and 110 s at minute 56, against a limit of 120 s. A history of 7 minutes at 2.5 times the rate, with no writers left,
took 12 s and had a flat profile. What the late wipes spend their time on is not known. A short profile of one node at the end of the
hour had 77% in the scan for freeing.
