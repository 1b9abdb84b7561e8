# `DeleteObjects` deleted another key than it was given

**Found by.** An independent test of what the code assumes of its libraries.

**How it showed.** `a<![CDATA[&]]>b` deleted `ab`.

**Cause.** s3s 0.14.1 passes over a CDATA section as if it were a comment.

**Fix.** Such a request is refused with `NotImplemented`.

**Cost.** None.

**Test.** `tests/faults/s3/a_delete_takes_the_key_that_its_xml_names.py`.
