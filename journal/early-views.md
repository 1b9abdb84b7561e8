# Early views stay, and are made of other sites' cuts

## The problem
A 30 s burst of four times a link takes 120 s to cross it. Fair shipping protects light writers from a hog, but it
cannot help whoever reads the hog's output, or anyone when all writers burst alike. Those readers were 92 s behind,
even if they wanted one file in a hundred.

## Designs
Only the last was built. The others were dropped on paper.

| Design | Why not, or why |
| --- | --- |
| A second pipeline: outlines sealed, tracked and offered, and a second closure in each round | It doubles the trackers, the offers and the cuts that nodes must keep in order. |
| Replicas scan the other site's holders themselves | No new code to speak of, but each entry crosses the link twice, and messages grow with replicas times lanes. |
| Early cuts with names, like ordinary ones | They are not on disk, so after a site's restart a session would wait for a name that nobody has. |
| **Join the cuts that other sites have published** | They are closed already and arrive in digests. Keepers fetch entries with the existing scan, and the session carries its own early cut. It needs no new kind of peer message and no stored format. |

It is about 480 lines in seven new files, and about 300 in hooks. Hiding the session's writes took none: its
dependencies are exact, and the closure holds its log back.

## Against fair shipping alone
`plait bench table DIR burst-hog burst-all`, three runs at commit `8b19cf5`: 40 Mbit/s, 150 ms, no loss, files of 4 to
64 KiB. Lags are in seconds. [The docs](runs-on-one-machine.md#early-views) describe the machine.

| Burst from | Views | Read | Names, most | Bytes, p50 | Bytes, p99 | Ordinary reader of the burst, most | Of the light writer, p99 |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| a hog | ordinary | 1%, 10% or all | 92-96 | 46-47 | 91-95 | 92-96 | 0.2-0.4 |
| | early | 1% | 0.8 | 0.7 | 0.9-1.0 | 95-98 | 0.4-0.6 |
| | early | 10% | 0.8 | 1.3-1.4 | 2.4-3.0 | 108-109 | 0.1-0.3 |
| | early | all | 0.8 | 58 | 112-113 | 214-217 | 0.2-0.5 |
| 100 writers | ordinary | 1%, 10% or all | 92-93 | 46-50 | 92 | 92-93 | 61-92 |
| | early | 1% | 0.9 | 0.8 | 1.1-1.2 | 93 | 79-93 |
| | early | 10% | 0.8-0.9 | 1.1-1.4 | 1.4-2.2 | 102 | 74-85 |
| | early | all | 0.8-0.9 | 61-63 | 117-122 | 211-212 | 193-208 |

**We kept them.** Names come 100 times sooner. A reader of 1% has its bytes about 80 times sooner at p99, and one of 10%
30 times or more, while ordinary readers of the burst wait at most a fifth longer. A reader of everything loses: its
bytes come later than with ordinary views, and the link carries them twice, so everyone else's wait more than doubles.
That is one reason why a session must ask. Keeping fetched blocks would mend it, but a lane is stored and checked in whole
batches, and we did not try.

## What had to change
- **Another site's word is not enough for a flush.** Brisk reads Arden's file early and writes. Arden has both, and
  would confirm the flush, yet its loss takes the input. So an early flush first waits until its own site has
  published the write.
- **A watch waits for the session's own writes to be published**, which for an early session means waiting out the
  backlog. An early cut now releases the session's own held log, whose dependencies it has.
- **Hedged fetches would send each block two or three times**, since the hedge comes at 80 ms and the answer at 150.
  Requests to other sites queue at the reader's node, and are not repeated while their holder delivers.
- **A connection of their own did not put reads ahead.** With no operator's cap they got one connection's share against
  a hog's several, and the reader of 10% had a p99 of 15 to 28 s. The reader's node now says how much is overdue, and the
  holder's site rations its lanes: 2.4 to 3.0 s. The price falls on ordinary readers beside an early reader of
  everything, whose wait went from 112-122 s to 211-217 s.
- **Status named only the first thing that a held log waits for**, so the data of a retired site would have had to be
  declared lost one write at a time. It now lists all of an awaited lane that the index has.
