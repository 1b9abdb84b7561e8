# A second `declare-lost` could declare bytes that a disk still had

**Found by.** The simulator, with seed 31058 at `f7e8b8d`.

**How it showed.** Just after one declaration, the operator's check named bytes as held nowhere, and one disk had them.

**Cause.** A declared loss puts every thinned copy in doubt until its next sweep. The check took a copy in doubt for one that
lacks whatever another node calls gone.

**Fix.** A node says which copies it has yet to check. `declare-lost` waits up to 30 s for those, and then refuses without
`--force`.

**Test.** The unit test of this name. The seed failed just before the change and passed with it; no case shows it on real
processes.
