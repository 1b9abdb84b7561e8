//! Creating, finding, listing and deleting buckets.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use plait_client::{Bytes, Path};
use plait_model::Container;
use plait_model::access::ANY_CONTAINER;
use s3s::dto::{self, *};
use s3s::{S3Request, S3Response};

use super::list::owner;
use super::{flush_if_asked, reply};
use crate::bucket::{Bucket, is_content, tombstone};
use crate::error::{Result, ensure};
use crate::object::timestamp;
use crate::sessions::Sessions;
use crate::users::User;

/// How many buckets a listing looks into at once, and how many leftovers a delete removes.
const AT_ONCE: usize = 32;

/// The containers that the user may read, in order.
pub async fn containers(sessions: &Sessions, user: &User) -> Result<Vec<Container>> {
    let reader = sessions.reading.get(user, ANY_CONTAINER).await?.latest();
    Ok(reader.session().containers().await?.into_iter().collect())
}

pub async fn list(
    sessions: &Sessions,
    user: Arc<User>,
    input: ListBucketsInput,
) -> Result<S3Response<ListBucketsOutput>> {
    let ListBucketsInput { prefix, continuation_token: after, max_buckets, .. } = input;
    ensure!(max_buckets.is_none_or(|most| most > 0), InvalidArgument, "max-buckets must be above zero");
    let most = max_buckets.map_or(usize::MAX, |most| most as usize);
    let mut names = containers(sessions, &user).await?;
    names.retain(|name| name.as_str().starts_with(prefix.as_deref().unwrap_or_default()));
    names.retain(|name| Some(name.as_str()) > after.as_deref());
    let mut found = Vec::new();
    for names in names.chunks(AT_ONCE) {
        let looks: Vec<_> = names.iter().map(|name| describe(sessions, user.clone(), name)).collect();
        found.extend(try_join_all(looks).await?.into_iter().flatten());
        if found.len() > most {
            break;
        }
    }
    let continuation_token = found.get(most).and_then(|_| found[most - 1].name.clone());
    found.truncate(most);
    reply(ListBucketsOutput { buckets: Some(found), continuation_token, owner: owner(), prefix })
}

async fn describe(sessions: &Sessions, user: Arc<User>, name: &Container) -> Result<Option<dto::Bucket>> {
    let bucket = Bucket::open(sessions, user, name.as_str()).await?;
    bucket.reader.fresh(&tombstone()).await?;
    // Clients need a date, and a container has none.
    let described =
        dto::Bucket { name: Some(name.to_string()), creation_date: Some(timestamp(0)), bucket_region: None };
    Ok(bucket.exists().await?.then_some(described))
}

/// It succeeds for a bucket that exists, as in S3's first region.
pub async fn create(
    bucket: Bucket<'_>,
    request: S3Request<CreateBucketInput>,
) -> Result<S3Response<CreateBucketOutput>> {
    let settings = request.input.create_bucket_configuration.unwrap_or_default();
    let is_plain = settings.bucket.is_none() && settings.location.is_none();
    ensure!(is_plain, NotImplemented, "directory buckets are not supported");
    let writer = bucket.writer(0).await?;
    let tombstone = tombstone();
    futures::try_join!(bucket.reader.fresh(&tombstone), writer.catch_up())?;
    let is_new = !bucket.exists().await?;
    if is_new {
        let name = bucket.name.as_str();
        let is_valid = s3s::path::check_bucket_name(name) && !name.contains(".-") && !name.contains("-.");
        ensure!(is_valid, InvalidBucketName, "use 3 to 63 lower-case letters, digits, '.' or '-'");
    }
    if is_new || bucket.has_tombstone().await? {
        // In a new container this is the first record, and leaves no file.
        writer.session.delete(tombstone).await?;
        writer.publish().await?;
    }
    flush_if_asked(&request.headers, &writer).await?;
    reply(CreateBucketOutput { location: Some(format!("/{}", bucket.name)) })
}

/// For the calls that only tell that it exists, or give a setting that no bucket can change.
pub async fn head<I, O: Default>(bucket: Bucket<'_>, _: S3Request<I>) -> Result<S3Response<O>> {
    bucket.existing().await?;
    reply(O::default())
}

/// Empty directories and unfinished uploads go with it. An object that comes meanwhile brings the bucket back.
pub async fn delete(
    bucket: Bucket<'_>,
    request: S3Request<DeleteBucketInput>,
) -> Result<S3Response<DeleteBucketOutput>> {
    let writer = bucket.writer(0).await?;
    bucket.reader.fresh_below(&Path::default()).await?;
    let (view, mut leftovers) = (bucket.existing().await?.fixed().await?, Vec::new());
    let mut listing = view.list("", true)?;
    while let Some(stat) = listing.next().await? {
        ensure!(!is_content(&stat), BucketNotEmpty, "the bucket still has {:?}", stat.path);
        leftovers.push(stat.path);
    }
    writer.catch_up().await?;
    let (view, session) = (&view, &writer.session);
    let remove = |path| async move {
        match view.removal_of(&path).await? {
            Some(removal) => removal.start(session).await?.await,
            None => Ok(()),
        }
    };
    stream::iter(leftovers).map(remove).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    writer.session.put(tombstone(), Bytes::new()).await?;
    writer.publish().await?;
    flush_if_asked(&request.headers, &writer).await?;
    reply(DeleteBucketOutput {})
}
