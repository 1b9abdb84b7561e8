# A change of name shares a lock on each directory above it

A directory's rename [lost files and brought others back](bugs/renames/a_change_of_name_is_ordered_with_a_rename_above_it.md), because it and
a change below it claimed different names. The fix could add no round trip to a create, rename or unlink, could not make mounts that
write one directory wait for each other, and could not ask another site.

## Options

Only the chosen one was built. The others lost by reasoning.

| Option | Verdict |
| --- | --- |
| Test the ancestors for claims after taking one's own, as `close` does | The renamer cannot find claims below it, since keys are hashes. A test after the write comes too late to refuse it. |
| One key for each top directory, with nested ranges for the levels below | One question at any depth. But 64 bits hold few levels, so a deep rename would stop unrelated directories. |
| A shared hold on the ancestor's own name | Releases tell where their writes end, so each creator would wait for a cut with the last one's write. `mkdir -p` would contend with all writers below. |
| Keep the shared hold for a while after a call | Fewer messages for one busy mount. A mount that is stopped just after a call would hold up renames above for a lease. |
| A lock of its own kind for each ancestor, asked for along with the name | Chosen. |

## What it took

- **Sharers tell no position.** So they never wait for each other's writes. The renamer finds those by a roundup, which it needed anyway for closed files.
- **An intent keeps the renamer from starving.** It is granted beside shared holds and refuses new ones. My first idea was to follow it by a
  test for sharers. That is unsound: a sharer can collect its majority from one voter before the intent and one after the test. So the renamer
  then asks for the exclusive lock.
- **Callers of one session share one hold,** and join it without a question for 20 ms after each grant.
- **No deadlock.** A claim asks for all of its locks at once. If one is busy it keeps only those that sort before it.
- **Early sessions need both directions.** A roundup passes over their held-back writes. So an early sharer does tell its position, and a
  directory's rename waits for it. Sharers wait for an early session only if it has moved that very directory. My first version did
  neither, so that no partition could block a change, and it [lost files](bugs/renames/a_rename_onto_a_directory_spares_an_early_sessions_new_file.md).
- **A plain creation in a mount shares the locks too.** The look-up before it asks for them beside its other questions, if the mount can see the call.
  Otherwise it costs one round trip.

A voter scans a lock's holders for each question, and keeps ended holds for 5 s. So the cost of a shared lock grows with the number of
sessions that write below one directory. That was not measured beyond four mounts.

## Cost

In the simulation, 100 claims and releases took 324 ms at the top and 378 ms four directories down, beside another session's claim there.
So no round trip is added, but a claim waits for the slowest of five polls.

On real processes I had only debug builds, and a machine at a load of 45 to 50. These are medians in ms, three directories down, from three
runs in turn. They show only that nothing changed by much. Creation may be slower.

| | Before | After |
| --- | --- | --- |
| Create and close | 5.1, 6.1, 6.7 | 8.3, 7.6, 6.7 |
| The same with `O_EXCL` | 6.1, 8.2, 7.6 | 7.4, 9.5, 6.4 |
| `mkdir` | 6.7, 7.5, 8.1 | 8.6, 8.7, 6.0 |
| Rename of a file | 17.0, 17.9, 18.4 | 15.7, 16.3, 11.3 |
| `unlink` | 9.9, 8.7, 9.2 | 8.0, 8.6, 7.1 |
| Rename of a directory | 22.8, 21.8, 24.5 | 24.3, 23.2, 18.2 |
| Files made, renamed and removed a second, by four mounts in one directory | 82, 60, 119 | 75, 73, 128 |
