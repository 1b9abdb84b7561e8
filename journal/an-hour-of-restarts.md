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
`a_cutter_sends_only_the_snapshots_that_have_come_or_gone` checks the first. The other rows still grow with the restarts.

Ten minutes of site restarts alone, at `4e8271d8`, made 1,580 starts and 142 snapshots. In 76 of 79 a site was whole within 4.3 s. **That run failed too.** For 20 s a site without a fault changed cutter again and again,
and its calls timed out. The machine had a load of 150, with a build and three other clusters in the same session, but the sleeping threads explain only half a second. It was not traced.

The first eleven minutes of the hour's command then passed at `da74cd5a`, with a release build and a load of about 40. No hand-off took a second. The hour's stalls had begun only in minute 29, so that does not show them gone.

## The hour with 0.11.0

A release build ran the whole command, beside builds and other tests. It had 647 faults and about 3,400 starts. No answer was wrong, no call at a sound site failed, and the slowest there took 2.5 s.
**The run still failed,** since two hand-offs took 3.4 and 4.3 s, in minutes 43 and 48. Each followed the kill of its site's highest live node, which is the first in line to cut.

| Minutes | 0 to 10 | to 20 | to 30 | to 40 | to 50 | to 60 |
| --- | --- | --- | --- | --- | --- | --- |
| Whole again after one node's fault: median, worst, s | 1.5, 2.0 | 1.5, 1.8 | 1.6, 2.3 | 1.6, 6.6 | 1.6, 11.0 | 1.6, 10.9 |
| After a site's restart | 1.7, 2.3 | 1.7, 2.6 | 1.9, 4.0 | 1.9, 2.4 | 2.0, 7.6 | 2.2, 15.2 |

Those stalls were not traced. My guess for the storm was that each new cutter is so busy at first that it is replaced in turn. In the simulation, each new cutter of a site of 19 stood still for 0.7 s.
The elections ended within 10 s in all three seeds, so that alone does not keep a storm going.

One more cost grows with the lanes. A replica that is being built walks all lanes that it lacks at every step. With 6,000 lanes that was 84% of a simulation's time.

## With mounts

A first run had mounts too, and was stopped after nine minutes because it took 11 cores. Their calls took up to 5 s at sites without any fault. A `du` walked those mounts by mistake meanwhile.
That was before [names were dropped on proof](dropping-names.md), and was not traced.
