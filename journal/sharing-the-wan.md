# Backlogs wait on disk, and the cutter rations each link

**Problem.** A puller gave at least 4 MiB of credit, which the sender put straight into its socket's queue. Nothing could
pass those bytes, a change of source wasted them, and no node knew what the others were sending. An operator could not
cap a link, and one lane was one TCP connection.

**Options for a cap.** An even share for each node leaves two thirds of the link idle under one hog at a site of three.
Pacing at gateways fails for sites without them, and its queue cannot tell light from heavy. Nodes already report to a
cutter every round, so the reports now carry demands, and the poll carries two numbers a link: a water level and a share
of what is spare. Each node works out its own ration from those, so the poll does not grow with the site.

**Options for a link of unknown speed.** Delay-based back-off in each sender (LEDBAT) needs a shared queue, and sees
nothing where each connection has its own, as in the emulated WAN. Instead, when a favoured class is late the link must be
full, so the cutter rations the lower classes as if its present use, plus a tenth, were a cap.

## What failed

| Symptom | Cause | Change |
| --- | --- | --- |
| Over real TCP a lane got 6.5 MB/s of a 100 Mbit/s wire, in a sawtooth. The emulated WAN had shown 93%. | The first run on a new connection takes over a second at 150 ms. Confirmations were cumulative, so the rate, and with it the window, fell to nothing. | Pulls also confirm runs that came early, and the window follows a peak that fades over 2 s. |
| At about 80 MB/s a lane stopped for 4 s. | 64 MiB that had overtaken one run was released at once, and became one copy that was over the message limit. | The keeper pushes it a megabyte at a time. |
| Beside one hog the others' p99 was 1.0 to 2.5 s, and beside six 4.6 to 15.6 s. | The hog spread over three connections at 1 MB/s each and took three shares. A headroom of a quarter hardly throttled it. The busiest ordinary writers, now late, were moved to the bulk lane, behind the hog. | Another connection only above 4 MB/s each; headroom of a tenth; a first window of 1 MiB, not 4; nobody is moved unless the shared lane itself is offered far more than the link takes. |
| With all writers alike and no cap, light writers' p99 was 4.0 to 4.5 s. | Every moment before the crowd is moved costs three of backlog. | The smaller first window, and runs overdue after 200 ms rather than 300. |
| Under a cap that p99 then rose from 0.8 to about 4 s. | Probably that moving stopped once the writers left in the shared lane offered under 1.75 times the link. | It goes on until the lane has caught up. One run in three still took 3.9 s, and why is not known. |

The first two never showed in the simulation or the emulated WAN, which have no slow start. `bench/wire.py` exists because
this kernel has no netem. The present figures are in docs/wan.md.

## A link that seemed only 81% full

On 30 machines the files' bytes, averaged over the sites, filled 81% of capped links until the last was visible. Probing and
the tail of the drain were suspected. The cause was the average: the load had one writer of ten times the usual rate, whose site so wrote 10% more
than the mean, and its links set the time. By calculation those carried 89% in files' bytes, and about 4% more in records. Counting
the bytes of the busiest link on one machine gave 91% and 94%, so nothing was changed.

Six hogs could be made to cost less by sending every large write to the bulk lane. A light writer's one large file would then wait
behind the hogs, with all that it wrote later, so that was not built.

## Two seconds, every ten

At 1,000 writes a second on each of 30 machines, the worst visibility was about 2.15 s in most runs. The guess was that a short
stall makes a lane take a second, cold connection. Waiting until its queue had lasted 1.5 or 4.5 s left the worst at 2.4 and 2.1 s,
so that was dropped. With the 4.5 s, and no rationing of bulk lanes when a shared one is late, p99 at 1,500 a second was 668 ms
against 995 and 1,090. That is one run each, and a thin link needs the rationing, so nothing was changed.
