# A copy refused a tree in which a link and its file had changed places

**Found by.** An independent test of the fixes.

**How it showed.** `cp -r` failed with "link to itself".

**Cause.** An unreleased [fix](../saving/a_downloaded_link_does_not_replace_the_file_that_it_leads_to.md) followed the new link through an
old one that the same copy replaced.

**Fix.** Such a link waits for the end of the copy, and is judged again then.

**Test.** The case of this name.
