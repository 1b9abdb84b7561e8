# A creation that waited for an absent node stalled the whole mount

**Found by.** A test of how `mv` fails after a power cut.

**How it showed.** Two nodes of three came back. While `mkdir` waited for the third, a plain `rename` of another file took 29 s.

**Cause.** The creation waited for its proof with the mount's paths held. A rename queued for those, and all later calls behind
it.

**Fix.** The question that a creator asks before it takes the paths now waits for the proof too. It costs no further message. A
look-up that finds the name taken stops waiting. A mount with `--no-close-to-open` asks no such question, and still stalls.

**Test.** The case of this name.
