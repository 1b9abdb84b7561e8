# What ends a site's wait

**Problem.** Four places decided that a site had caught up, and each could be early. The cutter went by the first answer. A vouch skipped every check. A zone with one site took itself
for a lone cluster. And a node that knew its disk to be a copy waited only where something was placed. Nine cases showed wrong answers, a lost flushed file, and revoked users who got in.
The options that were not chosen were rejected on paper.

## Whose answer counts

An answer now says how far its teller has got: caught up, waiting, or waiting on empty disks.

| Option | Verdict |
| --- | --- |
| Wait for every site | One dead site would stop every restart. |
| Count only tellers that have caught up | Two sites that lost power together could not recover each other. |
| **A site with data goes on at once after a teller that has caught up. Otherwise the rest get 3 s. An empty site also waits for each that it hears.** | Chosen. |

Empty tellers alone are not enough for an empty site while a site is silent. Two wiped sites beside a dead third look just like a new cluster whose third site is not installed yet.
At first both served, and the wiped ones denied flushed files. Now both wait, and the new cluster needs a `vouch`.
**A wrong guess** was that a version above 1 tells those apart. A new cluster whose topology had been edited once then served nothing until all its sites ran.

## What a vouch replaces

Only the answers. The wait for a superseded cut's batches stays. A cut that takes what the site has no whole copy of may be from one old disk, and no operator can know whether it names freed bytes.

| Option | Verdict |
| --- | --- |
| Publish it | The other sites then take its renames without their bytes. That was the bug. |
| Always count it as superseded | If batches of it are on no disk, the new cut stops short of it, and the site denies files that it has published. |
| Always refuse the vouch | A full site holds records without bytes, and could not be vouched for after a power cut. |
| Superseded if the site has all the records, and refused otherwise | Built, and undone. After a true vouch a full site showed 63 of its 82 files. |
| **Published if the site has all the records, and refused otherwise** | Chosen. Disks that are known to be copies must have the bytes too, also beside absent nodes. A false vouch for snapshots of a full site's volumes can still publish a rename without its bytes. |

## A disk that starts late

The cutter judged only the cuts that it had when it first proposed one. A later node's cut was simply joined.

| Option | Verdict |
| --- | --- |
| Judge again when a late cut comes | Rejected on paper: its node may have joined a proposal with it by then, and can no longer drop it. |
| **A site that cannot publish anyway proposes nothing while a node is absent** | Chosen. Such a site stores no cuts until it is answered or vouched for. |
| **A site that publishes without knowing the floor leaves out every late disk's cut** | Chosen too. That disk's batches count as new, so a rename among them waits for its bytes. Cutter and node apply the rule each by itself, so the order of their messages does not matter. |

## The policy

The main node says when acts can be checked, and hands that to the zones with the policy itself. The form of the answer that every release reads has only revocations, so it is used only if the policy has nothing more,
or after 2 s of the same question.

## Disks that are copies

[The first rule](placement.md#two-sites-that-are-both-restored) spared clusters that place nothing. That left a restored site with an old topology denying flushed files, copies of removed nodes serving jobs, and a leak
from backups older than the first placement. Now every such node waits, and its site with it. The price is a `vouch` at a lone site, and where all sites that run were restored and another is down.

A greeting on every connection would have cost a large cluster one topology for each pair of nodes. Instead a restored node sends its own to one node of each site four times a second, and those that are not restored answer.
