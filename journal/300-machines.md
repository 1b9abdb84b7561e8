# What broke only on 300 machines

Three failures needed sites of 100 nodes. None lost data. Each fed itself, and none had shown on 102 machines.

## A storm of cutters

The first try at 200 million files ran for eight minutes, and then no site published. The logs had thousands of changes of
cutter. The balancer had moved copies all that time, and each move leaves a range in the directory. A new cutter sent the whole
directory to every node at once, fell silent meanwhile, and was replaced by one that did the same. Some disks were full too: the
idlest machine had taken 2.3 times the mean.

Four changes went in together, since a try costs about 100 core-hours, so we do not know which would have been enough.

- Heavy news leaves the poll, and goes to one node at a time.
- Election waits stretch with the recent number of changes.
- Moves have a budget.
- A shortage of space weighs 1.5 times as much. Before, a busy machine's 80% hid it until the disk was nearly full.

The next try ran for 930 s, and each site's status named the same cutter throughout. The fullest disk ended with 3.2 GB free
against a median of 9.

Not built: merging a lane's ranges by copying them back together. The directory still grows, only slowly.

## Watchers

At 1,500 writes a second for each machine, visibility p99 was 171 s, although every site had everything 7 s after the window.
So the readers were behind, and not the data. Each step of a watch sorted every name written since its last. Watchers with the same
two cuts shared that work, which is what we had measured on one machine. On 100 machines they drift apart.

| Build, at 1,000 a second for each of 300 | Acknowledgement p99, ms | Visibility p99, s | Node's CPU |
| --- | --- | --- | --- |
| sort all names (20 s, no warm-up) | 750 | 12.0 | 33% |
| filter by folder and share, then sort (35 s, no warm-up) | 1,507 | 10.0 | 34% |
| and keep each lane's names together (20 s at 700, no warm-up) | 270 | 2.7 | 28% |
| the same (60 s, after that) | 185 | 2.5 | 28% |

We guessed that the sort was the cost, and the first change gained nothing. The profile then had 36% of a replica's machine in the
scan, mostly at first touches of memory: with 300 lanes, a feed brings a handful of names, and each feed's were an allocation of their own.

A call with more than 32 different filters still sorts everything once, which we estimate is cheaper by then.

## Listings

The final check began 4,000 listings at once at each site, and hardly any finished a page. A replica queued every question, the queue
passed the 10 s after which a home node gives up, and the answers came too late.

- A longer time-out only moves the cliff.
- Telling the asker "queued" wastes no work, but leaves cold look-ups behind seconds of pages.
- **Chosen:** a replica refuses past 128, and a home node that hears a refusal keeps the answers that it has and asks again.

It is not fair. Among 2,040 listings on 34 machines, one in seven timed out waiting for some page. Serving the oldest question first
would need its age in the message.
