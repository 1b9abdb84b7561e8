//! S3's calls, with one file for each group.

mod buckets;
mod complete;
mod copy;
mod delete;
mod get;
mod list;
mod multipart;
mod put;

use std::sync::Arc;
use std::time::Duration;

use hyper::HeaderMap;
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result};

pub use self::buckets::containers;
use crate::bucket::Bucket;
use crate::error::{Result, error};
use crate::sessions::{Sessions, WriteSession};
use crate::support::FLUSH;
use crate::users::{User, Users};

const FLUSH_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Calls {
    pub users: Users,
    pub sessions: Arc<Sessions>,
}

impl Calls {
    fn user<T>(&self, request: &S3Request<T>) -> Result<Arc<User>> {
        let signer = request.credentials.as_ref().ok_or_else(|| error!(AccessDenied, "it is not signed"))?;
        self.users.find(&signer.access_key)
    }
}

/// Ends a write: it waits for another site, if the request asks for that.
async fn flush_if_asked(headers: &HeaderMap, writer: &WriteSession) -> Result<()> {
    if headers.get(FLUSH).is_some_and(|value| value != "false") {
        Box::pin(writer.session.flush(FLUSH_TIMEOUT)).await?;
    }
    Ok(())
}

fn reply<T>(output: T) -> Result<S3Response<T>> {
    Ok(S3Response::new(output))
}

/// Hands each call to its function, with the bucket as the signer sees it.
macro_rules! calls {
    ($($call:ident($input:ty) -> $output:ty = $function:path;)*) => {
        #[async_trait::async_trait]
        impl S3 for Calls {
            async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> S3Result<S3Response<ListBucketsOutput>> {
                Ok(buckets::list(&self.sessions, self.user(&request)?, request.input).await?)
            }

            $(async fn $call(&self, request: S3Request<$input>) -> S3Result<S3Response<$output>> {
                let bucket = Bucket::open(&self.sessions, self.user(&request)?, &request.input.bucket).await?;
                Ok($function(bucket, request).await?)
            })*
        }
    };
}

calls! {
    create_bucket(CreateBucketInput) -> CreateBucketOutput = buckets::create;
    head_bucket(HeadBucketInput) -> HeadBucketOutput = buckets::head;
    delete_bucket(DeleteBucketInput) -> DeleteBucketOutput = buckets::delete;
    get_bucket_location(GetBucketLocationInput) -> GetBucketLocationOutput = buckets::head;
    get_bucket_versioning(GetBucketVersioningInput) -> GetBucketVersioningOutput = buckets::head;
    list_objects(ListObjectsInput) -> ListObjectsOutput = list::objects;
    list_objects_v2(ListObjectsV2Input) -> ListObjectsV2Output = list::objects_v2;
    list_object_versions(ListObjectVersionsInput) -> ListObjectVersionsOutput = list::versions;
    get_object(GetObjectInput) -> GetObjectOutput = get::get;
    head_object(HeadObjectInput) -> HeadObjectOutput = get::head;
    get_object_tagging(GetObjectTaggingInput) -> GetObjectTaggingOutput = get::tags;
    put_object(PutObjectInput) -> PutObjectOutput = put::put;
    copy_object(CopyObjectInput) -> CopyObjectOutput = copy::copy;
    delete_object(DeleteObjectInput) -> DeleteObjectOutput = delete::one;
    delete_objects(DeleteObjectsInput) -> DeleteObjectsOutput = delete::many;
    create_multipart_upload(CreateMultipartUploadInput) -> CreateMultipartUploadOutput = multipart::create;
    upload_part(UploadPartInput) -> UploadPartOutput = multipart::put_part;
    upload_part_copy(UploadPartCopyInput) -> UploadPartCopyOutput = multipart::copy_part;
    complete_multipart_upload(CompleteMultipartUploadInput) -> CompleteMultipartUploadOutput = complete::complete;
    abort_multipart_upload(AbortMultipartUploadInput) -> AbortMultipartUploadOutput = multipart::abort;
    list_parts(ListPartsInput) -> ListPartsOutput = list::parts;
    list_multipart_uploads(ListMultipartUploadsInput) -> ListMultipartUploadsOutput = list::uploads;
}
