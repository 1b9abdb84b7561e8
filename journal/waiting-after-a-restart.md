# A site that cannot know its past waits

## The problem

0.3.0 took the word of restarted nodes after 3 s, and let an empty site serve once another had been silent for as long. On real
processes, a restored site told 100 new sessions in 11 s that a flushed file was missing, two restarted nodes outvoted a paused
one, and a revoked user replaced a file at the other sites. Nothing on a disk says whether it is old, so no longer wait helps.

## Who may say what was published

| Option | Verdict |
| --- | --- |
| Wait for all of the site's nodes | A restore of all of them passes, and one dead node stops the site. |
| Catch up with the other site's whole cut | After a mere power cut, reads would wait for that site's backlog, and for ever at a full site. Only an empty site does this, as a courtesy that ends when no data has come for 2 s. Without it, the first view of a wiped site lacked files that were flushed elsewhere; without the limit, one stuck lane stopped its flushes. |
| Only with the site's own cuts that the other has whole | Under load it has none that is recent, so a flushed file could be missed. |
| With all that the other has heard it publish, and its own lanes as the other shows them | Chosen. The lanes matter because a flush can return before the next digest leaves. |

The price: a site that is wiped under load had published writes that exist nowhere, and waits until an operator declares them
lost or vouches. Going on once every node denies having them was left out. It needs a proof of absence from a directory that is
only advice, and gives "not found" for a file that a backup may hold.

A question names the processes that had reported when it was asked. Its answers count for as long as those meet every majority,
so a late answer cannot speak for a later restart. Rounds go on while a site waits, since keepers and replicas follow the stored cut.

What a cutter hears travels in its proposals, at most every 250 ms, and without the cuts' names. With names, each site's save
would be news to the other, and an idle cluster would never rest.

A cluster of one site has nobody to ask, and keeps its 3 s for a late node. Dropping them too, as at first, only made it weaker.

## Writes that nobody could check

| Option | Verdict |
| --- | --- |
| Refuse them | A site that lost power in a partition must take writes. |
| The home node clears the log later, by a record | It may die first, and nobody else can extend its lane. |
| The log's first chunk names its credentials, and any site that has the revocations may take it | Chosen. The field was an `Option`, so a third variant reads all old batches. |

The first version released such logs only once the site had caught up. Random seeds then found sites that waited for ever, with
0 bytes to go: what they had to catch up with held such a log. Now the other site's answer releases it, and so does having shown
it before, even if its user has since been revoked.

That was not enough. In 5 of 110,000 seeds a site showed such a log before the revocation came, and was then destroyed or went back.
Its readers' writes waited for good. Now word that another site has published the log releases it, and so does a log of the same
container that depends on it. Any dependency would be too much: clients state their own, so a writer of one container could let a
revoked user's writes into another.

A reader in another container then still waited, if the word was lost too.

| Option | Verdict |
| --- | --- |
| Let it show without the revoked log | A token leads from one container to the other, so that is a wrong answer. |
| List each dependency that the node's cut lacked | Exact, but an early session's would be stored twice. |
| One mark for a chunk of limited credentials with any such dependency; all unmarked ones count | Chosen. It costs other batches nothing. A marked chunk in another container still waits. |

Seed 43793 was first put down to the bar itself. That was wrong: the log had been let in, and waited for a lost cause. The status
called it unshown because its user was revoked, so the lost range was never listed. Looking for siblings found a real one: a flush was
confirmed from a cut that no disk had yet, and after a power cut the next cutter barred the log. Flushes now wait for that sync.

One case cannot be mended. If every disk that let the log in is destroyed or restored, the remaining ones are exactly those of a restored
site at which a revoked user has just written. The write is kept and listed, and does not show, even if it had been flushed.

## A session's time

A session that only wrote never learned that cuts had run ahead of its site's clock.

| Option | Verdict |
| --- | --- |
| The node restamps, or refuses a low stamp | A resent operation must keep its key, or it counts twice. |
| Push the time to all sessions | A paused process reads old news as fresh, and idle ones pay. |
| Acknowledgements carry it, and a session that has been quiet for 450 ms asks first | Chosen. A busy writer pays nothing, and a sporadic one a round trip inside its site. |

An answer counts from when it was asked for. A node that reaches no partner gives none, or the session would carry a low stamp to a
node that is in touch.

## The 31 seconds

A node that heard its cutter's polls, and whose own messages were lost, thought itself current. A new session's first read waited
there for a round that the node could not ask for, until its time-out of 30 s. Polls now name the nodes that are not heard.
