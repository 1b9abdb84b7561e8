# Deletes freed nothing beside a third, smaller site

**Found by** an independent test of full sites.

**How it showed.** Every file was deleted at a full site, and it stayed full.

**Cause.** The deletes depended on a roomy site's data, which the smallest site had no room for and would not take hollow.

**Fix.** That of [the deleted upload](full_site_frees_a_deleted_upload.md).

**Test.** The case of this name.
