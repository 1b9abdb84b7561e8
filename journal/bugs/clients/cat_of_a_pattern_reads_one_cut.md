# fsspec's `cat` of a pattern listed at one cut and read at another

**Found by.** An independent test of the clients.

**How it showed.** It gave a manifest that counted a part which the answer lacked.

**Cause.** The listing and the read each opened a view.

**Fix.** A call that lists and reads keeps one view for each container.

**Cost.** That view holds back freeing until the call ends.

**Test.** The case of this name.
