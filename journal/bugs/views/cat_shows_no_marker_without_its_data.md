# `fs.cat` showed a marker without its data

**Found by** an independent test of the Python package.

**How it showed.** 13 to 21% of the markers came with the older table.

**Cause.** A file that the batch lacked was read again at a later cut.

**Fix.** `cat_ranges` fixes one view for each container, at the cost of one more request.

**Test.** The case of this name.
