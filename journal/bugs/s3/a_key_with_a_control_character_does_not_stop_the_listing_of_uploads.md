# A key with a control character makes replies unreadable

**How it showed.** `CreateMultipartUpload` and `DeleteObjects` of such a key took effect, and boto3 reported error 500. The open upload then made `ListMultipartUploads` fail so too.

**Cause.** Those replies have the key, and XML cannot carry the character. The endpoint sends it all the same, with status 200. The 500 is made by boto3.

**Fix.** None yet. The endpoint could refuse such an upload before it begins.

**Test.** The test of this name in `tests/test_known_issues.py`, expected to fail.
