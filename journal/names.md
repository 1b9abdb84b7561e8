# Names

The code had grown about 90 words of its own, and most were explained nowhere. One script gave these their usual names, in identifiers, comments, file names and the manual.
It left strings alone, so nothing changed that users type or parse, or that is stored. It also checked that no two identifiers of one file became one, which the compiler could have taken for shadowing.

The journal keeps the old words. Where a word has two new names, it had two meanings.

| Before 0.11.0 | Now |
| --- | --- |
| abridger | cut trimmer |
| afar | remote reads |
| archivist | history limiter |
| attendee | participant |
| bar | prepared floor |
| bereaved | lost sessions |
| brevity | round limiter |
| briefings | directory requests |
| canvass | policy sync |
| card | node report |
| census | copy map; usage map |
| courier | feed relay |
| errand | cutter call; deferred job |
| favour | side request |
| forsaken | superseded |
| freight | moved data |
| habit | traffic pattern |
| hastener | cut demand |
| hollow | metadata-only |
| impasse | witness wait |
| inquest | tail recovery |
| keeper | primary |
| ledger | disk state; block table |
| legacy | handover |
| lookout | early demand |
| outlook | remote cut; timer state |
| outreach | reverse dial |
| panel | voter group |
| passage | pending write |
| ration | bandwidth share |
| rationing | link sharing |
| reviser | revision maker |
| rivalry | split brain |
| rota | round robin |
| roundup | read barrier |
| ruling | lock result |
| scout | prefetcher |
| scribe | log writer |
| sequel | continuation; later change |
| shelf | run folder |
| shortcut | fast path |
| shunned | avoided |
| standstill | disk watchdog |
| stencil | byte mask |
| stocktaking | inventories |
| tenure | lifespan |
| testimony | witness state |
| thinned | compacted |
| thinning | compaction |
| thrift | delete budget |
| tidings | topology update |
| twin | linked name |
| vigil | busy poll |
| wish | proposed floor |

*Cutter*, *lane* and *floor* stay, since the status prints them. *Pledge* and *scrap* stay, since they name files in the data directory.
