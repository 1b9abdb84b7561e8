# A key with a control character makes replies unreadable

**How it showed.** `CreateMultipartUpload` and `DeleteObjects` of such a key took effect, and boto3 reported error 500. The open upload then made `ListMultipartUploads` fail so too.

**Cause.** Those replies have the key, and XML cannot carry the character. The endpoint sends it all the same, with status 200. The 500 is made by boto3.

**Fix.** Listings write a reference such as `&#x1;`, and `DeleteObjects` refuses the request before it deletes anything. S3 does both, by the reports in basho/riak_cs 974 and 1255.
S3's own reply to `CreateMultipartUpload` cannot be parsed (boto/botocore 3496). Here a reply that would only repeat the key leaves it out, so uploads in parts work.

**Test.** The test of this name in `tests/test_s3_objects.py`.
