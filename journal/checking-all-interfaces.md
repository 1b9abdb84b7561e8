# Checking all interfaces in one record

## The problem

`plait check` leaves out fsspec, history, placement, links, mappings, and S3's listings, copies and conditions (K194). It accepts every failed flush (K191).
An independent test had covered some of those, but its record needed judging by eye, and had only 90 flushes in the runs that lost a site.

## Options

| Option | Why or why not |
| --- | --- |
| Extend `plait check` | fsspec needs Python. |
| Take over the independent test whole | Its sessions repeat `plait check`, and its races on open files meet known issues, so CI would fail now and then. |
| Keep only loads with one right answer | Chosen: trees that clients change in turn, counters, appends and flushes. |

## How it avoids false alarms

- Sessions wait for 60 s. A fault stays until every session that has another site in reach has ended a flush, so a flush that waits for the fault's end fails.
- An S3 flush gives up by itself after 10 s, so only an earlier failure counts.
- A failed step ends its tree, and only the paths that it would have changed are in doubt. A session's call that a full site refuses must change nothing.
- Faults begin only once the record has a call for each planted error.

A debug build took 49 to 70 s, on 32 cores with a load of 70 to 200. Full disks, empty disks and a site's restart would double that, so CI leaves them out.

## That it can fail

Each run plants 29 errors in its own record. Two clients were also broken once, on a real cluster. Without the call to `flush`, `flushed` fired 3,080 times and `flush fails` 1,420.
Without tokens, `read` fired 271 times, `past` 69, `durable` 58 and `errors` 36.

## What it found

No loss and no wrong answer. One run failed because the load kept using sessions that a full site had ended: `closed` stays false for those.

In two runs with `faults=all`, a mount's `link` took 30 s and gave `EIO`, while that mount's appends went on. Each time a node of its site had just been restarted, and another mount had just written in that directory.
About 1,450 links beside 45 restarts did not repeat it. It is not traced.
