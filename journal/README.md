# The design journal

Each file has one decision: the problem, the options with their numbers, and what failed. It describes the code as it was then, and [older files use older names](names.md).
[bugs](bugs) has a file for each bug, and [open findings](open-findings.md) the leads that are still open.

- [A backlog is paced by the queues that it causes](catching-up.md)
- [A change of name shares a lock on each directory above it](changes-of-name.md)
- [A commit by rename costs packets](packets-of-a-commit.md)
- [A commit by rename in a pipeline](pipelined-commits.md)
- [A condition replaces only what it saw](conditions.md)
- [A crowd at one path takes turns](crowds.md)
- [A ctime follows a change's arrival](ctime.md)
- [A directory's mtime is derived when it is read](directory-times.md)
- [A file's rename reads once, from two shards](commit-by-rename.md)
- [A hand-off needs no token](hand-offs-without-tokens.md)
- [A lane changes keeper without a pause](moving-a-lane.md)
- [A long file moves in parts with adjacent keys](long-renames.md)
- [A lost site's lanes end, and nothing is let in](ended-lanes.md)
- [A machine that moves too few bytes](starved-machines.md)
- [A map of pieces for files with scattered writes](scattered-writes.md)
- [A node's reads share one budget](memory-for-reads.md)
- [A record without its bytes is no copy](hollow-copies.md)
- [A rename deletes nothing](late-files.md)
- [A repair's window follows the queues that it causes](repair-pacing.md)
- [A repeated copy compares checksums that the index already has](repeated-copies.md)
- [A restart beside a dead node](restarts-beside-a-dead-node.md)
- [A site has one present](one-present.md)
- [A site that cannot know its past waits](waiting-after-a-restart.md)
- [A site that is behind adopts another's cut](adopting-cuts.md)
- [A write must not take effect long after its job has gone](stale-writes.md)
- [A write that has missed a link or a rename is sent again](resent-writes.md)
- [Access: one guard, rights in certificates, and a policy that joins](access.md)
- [An hour of restarts beside a dead node](an-hour-of-restarts.md)
- [An open file is one incarnation of its path](open-files.md)
- [An upgrade asks only where it changes a file](upgrade-confirmation.md)
- [Answers that a program can rely on](mount-answers.md)
- [Assumptions about other software, and their sources](assumptions.md)
- [Backlogs wait on disk, and the cutter rations each link](sharing-the-wan.md)
- [Calls that a mount makes on its own files](mount-own-calls.md)
- [Calls that timed out at a site that could serve them](time-outs.md)
- [Changes by path, and hard links within a site](changes-by-path.md)
- [Close-to-open asks the name's panel](close-to-open.md)
- [Commands that destroy ask about data outside the zones too](last-copies.md)
- [Compression at the writer](compression.md)
- [Connection buffers exist only while they hold bytes](connection-buffers.md)
- [Count wake-ups and disk requests, and measure the disk as it is used](wake-ups-and-the-disk.md)
- [Cuts on demand: probe a majority, and hasten the round that a call waits for](cuts-on-demand.md)
- [Disk layout: a file per lane, buffered, in preallocated space](disk-layout.md)
- [Dropping names from the kernel](dropping-names.md)
- [Early views stay, and are made of other sites' cuts](early-views.md)
- [Every read is a cause](reads-as-causes.md)
- [Fetching ahead in the mount](mount-prefetch.md)
- [Fewer events for each write, and why that did not halve its cost](cost-of-a-write.md)
- [Fewer round trips for each change of name](trips.md)
- [Fifteen known issues that are limits, and no bugs](limits.md)
- [Finding files](finding.md)
- [Findings that ended in 0.9.0](findings-that-ended.md)
- [Finished lanes stay in what a cut means, and leave what is copied and sent](finished-lanes.md)
- [Former keys: a signed list that a client gets from other nodes](former-keys.md)
- [Freeing: holders ask, replicas scan, disks rewrite](freeing.md)
- [Machines that die at different times](dead-machines.md)
- [fsspec in bulk: one refresh and one publication for a call](fsspec-in-bulk.md)
- [Full disks are not broken disks](full-disks.md)
- [Fuzzing for 0.12.0](fuzzing-of-0.12.md)
- [Gateways splice connections, not messages](gateways.md)
- [Hard links without file ids](hard-links.md)
- [An open file follows its names](following-names.md)
- [History](history.md)
- [How a restore decides what it may write](restore.md)
- [Keeping and listing the writes that do not show](lost-writes.md)
- [Large renames are runs of chunks, and home nodes keep no state for views](large-changes-and-stateless-homes.md)
- [Late records: check the bytes, and never guess a disk's age](late-records.md)
- [Leases that move](leases-that-move.md)
- [Links and kinds](links-and-kinds.md)
- [Listings jump over deleted names](deleted-names.md)
- [Locks are votes of small panels, kept in memory](locks.md)
- [Logs that stand still are left out of rounds, not their lanes](many-held-logs.md)
- [Long files and long pasts, beside 0.3.0](long-files-and-pasts.md)
- [Looks under claims](looks-under-claims.md)
- [Metrics come through the node's own port, and only the cutter speaks for a site](metrics.md)
- [Names, moves and absence in fsspec](fsspec-names-and-absence.md)
- [Names](names.md)
- [Nodes refuse an operation whose time is over a year ahead](wild-times.md)
- [Nothing may grow with the square of a site](large-sites.md)
- [One node for a large server: an inbox instead of several nodes](large-servers.md)
- [One position for all logs of a lane](many-writers-of-one-file.md)
- [One seal for an acknowledgement](one-seal.md)
- [One site writes a database](databases.md)
- [Open findings](open-findings.md)
- [Other sites keep their second copies eager](second-copies.md)
- [Pace syncs and messages by load, and give links a wide first window](pacing.md)
- [Placement: one more instance of the protocol for each set of sites](placement.md)
- [Promises that had become weaker, and pages that disagreed](promises.md)
- [Python files that seek](python-files-that-seek.md)
- [Read leases](read-leases.md)
- [Reads go through the home node, which takes a shortcut when it can](read-path.md)
- [Relieve a swamped node quickly](slow-partners.md)
- [Runs towards 1.5 million writes a second](the-peak.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [S3: a stateless client that depends on the whole cut](s3.md)
- [Shipping without a tail](shipping-without-a-tail.md)
- [Short hints for deep directories](deep-paths.md)
- [Small files into a mount are still slower than in 0.3.0](mount-small-files.md)
- [Spend the visibility budget on fewer events, and do not go to 1,000 machines](one-core-machines.md)
- [Stalls that one fault caused](stalls.md)
- [Stuck replicas, and sessions that outlive their site](stand-ins-and-wiped-sites.md)
- [Sweeps keep a census instead of reading every record](census.md)
- [The claims that no fix exists, and attempts to refute them](no-fix.md)
- [The console](console.md)
- [The cutter moves work off strained machines](balancing.md)
- [Caps on the balancer](balancer-caps.md)
- [The emulated WAN is a relay](emulated-wan.md)
- [The faults that were known in 0.12.0, and where each stands](known-faults.md)
- [The floor: a barrier in place of pins](floor.md)
- [The history checker: unique writes, vector clocks and rounds](history-checker.md)
- [The independent check of the promises](promise-check.md)
- [The index engine: packed, filtered runs of lsm-tree tables](index-engine.md)
- [The kernel's pages, and what FUSE does not say](mount-pages.md)
- [The kernel's size of an open file](the-kernels-size.md)
- [The last truncation of a file wins](last-truncation.md)
- [The mount's conformance, and its speed in 0.3.0](mount-measurements.md)
- [The node's folders, and one owner for each part of its state](node-structure.md)
- [The Python module and forks](python-and-forks.md)
- [The runs of 0.4.0's candidates on separate machines](runs-on-separate-machines.md)
- [The runs on one machine](runs-on-one-machine.md)
- [The simulation: an oracle that trusts nothing the protocol declares](simulation.md)
- [The tests run as one pool](ci.md)
- [The tail of acknowledgements: spare copies, and writers that leave](the-tail-of-acknowledgements.md)
- [The yardstick is a bare acknowledgement path, not a ring of streams](roofline.md)
- [What a node's failure costs](failover.md)
- [What broke only on 300 machines](300-machines.md)
- [What ends a site's wait](one-gate-for-catching-up.md)
- [What one seal, faster shipping and cuts on demand cost](cost-of-one-seal.md)
- [What stopped freeing, and the checks that found it](what-stops-freeing.md)
- [What the fixes cost](cost-of-correctness.md)
- [What the mount may cache](mount-caches.md)
- [When a Python file is saved](fsspec-saves-only-on-purpose.md)
- [Witnesses, and the proof before a command destroys](witnesses.md)
- [Writers' logs share lanes, and their indexes are merged on arrival](logs-share-lanes-indexes-merge-on-arrival.md)
- [Writes through a mount and fsspec: fewer trips and wake-ups](writes-through-a-mount.md)
