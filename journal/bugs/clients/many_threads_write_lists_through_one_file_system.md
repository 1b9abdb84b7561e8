# Threads that wrote lists through fsspec ran out of locks

**Found by.** An independent test of the clients.

**How it showed.** Threads of one process each gave `pipe` a few hundred small files of their own. Some calls raised `InvalidError`: "a session may hold 8192 locks". It takes no fault. With 12 threads and files five directories deep it failed in 1 of 2 runs, and with 48 or 96 threads in one directory in 2 of 3. Four more runs with 48 or 64 threads, on two nodes, passed. So did every run with the last release, or with threads that took turns. The case takes 19 s, and 5 s with turns.

**Cause.** The threads share a session. Each batch claims up to 256 names and their directories, and nothing bounds the sum. A batch that is refused is written file by file, and those claims can be refused too.

**Fix.** A session's claims of many names share a budget of 4,096 locks, and wait for their part of it.

**Test.** The case of this name.
