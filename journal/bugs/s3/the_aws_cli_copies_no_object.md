# The AWS CLI could not copy a small object

**How it showed.** With version 2.36, `aws s3 cp` and `sync` from one key to another failed with `NotImplemented`.

**Cause.** The CLI sends `x-amz-object-annotation-directive: EXCLUDE` with `CopyObject`, and the endpoint refuses every header that it does not know.

**Fix.** The header passes. No object has annotations, so either value gives the same copy.

**Test.** `test_a_copy_may_leave_out_the_annotations_that_no_object_has`
