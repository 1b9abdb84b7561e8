# Close-to-open asks the name's panel

## The problem
Of 200 files that were opened in one mount right after their `close` in another, 174 were missing. A write is acknowledged before it
is published, and a mount repeats answers until its watch tells it otherwise.

| Option | Verdict |
| --- | --- |
| `close` waits for the cut, and `open` for a new round | Rounds are 8 ms apart or more, against 1.3 ms for a whole file in `tar`. Not built. |
| `open` rounds up the site, as `plait token` does | It asks every node, and waits for every writer of the container. Not built. |
| One panel for a container | Every `open` would wait for the last `close` of any file. Not built. |
| The closer tells the panel of the file's name its position, and an opener or a miss asks there | Chosen. Only a reader of that very file waits for a cut. |

An exclusive creation's release says the same already, so it costs the closer nothing more. A look-up that finds the name asks
nobody, which keeps `find` and `ls -l` in the cache. So `stat` can be a few milliseconds old, as in NFS.

At first only opens asked and only closes told. That lost data: a rename in a second mount moved the file without its last writes, and
an append after another's `rm` went to the dead file. Now every change by name asks first and tells afterwards, and `fsync` tells too.
A directory's rename rounds up the site, and tells the panel of its path's first component, which everybody below also asks.

## Cost
`bench/mount.py --systems plait no_close_to_open --files 1000`, on an idle machine with 32 cores. Seconds, as the median and range of
three runs, from before changes by name took part.

| Job | With | Without |
| --- | ---: | ---: |
| untar | 2.49 (2.46-2.54) | 2.45 (2.19-2.48) |
| `cp -a` | 2.84 (2.64-2.94) | 2.40 (2.20-2.56) |
| `rsync -a` | 8.04 (7.72-8.37) | 4.20 (3.69-6.98) |
| `import pandas` | 1.52 (1.32-1.53) | 1.21 (1.18-1.41) |
| `samtools faidx`, again | 0.01 | 0.01 |

No rate halves, so it is the default. `rsync` comes close: for each file it misses three names, opens one and renames it.

## Tokens
A standing mount waits for a token when an attribute is read, not set: a read-only mount refuses `setxattr`, and the kernel holds the
directory's lock throughout it.

A wait goes on while a lane that the token is known to need advances, as the cut and the status's held logs tell. Any traffic from
the token's site would have been simpler, but then a token that never arrives would wait for as long as that site writes.
