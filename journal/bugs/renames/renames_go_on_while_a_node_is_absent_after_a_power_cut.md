# Python's renames took 2 s while a node was absent after a power cut

**How it showed.** With two of three nodes back, each rename of a directory took 2 s.

**Cause.** It asked for a cut with all that the site had acknowledged, which needs the absent node's word, and gave up after 2 s. A slow
answer was given up too, and the rename then read an older view.

**Fix.** It asks for a roundup that does without a minority that is down, and waits for the answer. A mount still waits for the absent
node, since it promises close-to-open.

**Test.** The case of this name.
