# An hour of restarts beside a dead node

    plait check run --one-dead --nodes 20 --seconds 3600 --rate 6 --sessions 4 --stall 3 --seed 32

That ran once, on the nodes of 0.10.0 in an optimised debug build, on a machine with a load of about 120. It had 416 faults, a quarter each of a killed node, a killed cutter, a paused node and a
restart of a whole site.

## Whose stall it is

A limit of 3 s would mostly have measured the machine. So each recorder has a thread that only sleeps, and the time in which one is late is taken off each call. That was under 4 s in every minute
that I looked at. It does not see a node that alone is kept waiting.

## What it found

No answer was wrong in 411,031 events. For 12 minutes no call at a sound site took over 1 s. **The run failed all the same,** with 27 calls over 3 s and four jobs that timed out, the first in minute 29.
A site had been whole again 1.7 s after a fault, and in the end took up to 55 s. The 57 nodes went from under 2 cores to about 12.

The cutter was so busy that others took it for dead, and each successor had the same work. I blamed the census of [finished lanes](finished-lanes.md), of which 2,000 starts leave up to 4,000. A profile of the cutters said otherwise.

| Share | Work |
| ---: | --- |
| 45% | Encoding messages, mostly the cut of every snapshot, to each node |
| 8% | The floor's survey |
| 5% | Reading the list of snapshots |
| 7% | Digests, with the census |

The checker keeps many of its 408 snapshots, and each names all lanes of its time. All of them went to every node whenever one came or went, from each new cutter, and again every 80 ms to a node that was still waiting for them.
Other nodes spent 23% of their time comparing the two equal lists.

A revision now carries only the snapshots that have changed, with the checksum of the result. A node that gets another checksum asks for all, and less often each time.
`a_cutter_sends_only_the_snapshots_that_have_come_or_gone` checks the first. **The hour has not been repeated since.** The other rows still grow with the restarts.

Ten minutes of site restarts alone, at `4e8271d8`, made 1,580 starts and 142 snapshots. In 76 of 79 a site was whole within 4.3 s. **That run failed too.** For 20 s a site without a fault changed cutter again and again,
and its calls timed out. The machine had a load of 150, with a build and three other clusters in the same session, but the sleeping threads explain only half a second. It was not traced.

The first eleven minutes of the hour's command then passed at `da74cd5a`, with a release build and a load of about 40. No hand-off took a second. The hour's stalls had begun only in minute 29, so that does not show them gone.

## With mounts

A first run had mounts too, and was stopped after nine minutes because it took 11 cores. Their calls took up to 5 s at sites without any fault. A `du` walked those mounts by mistake meanwhile.
That was before [names were dropped on proof](dropping-names.md), and was not traced.
