//! Listing objects, uploads and parts.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use plait_model::limits;
use s3s::dto::{self, *};
use s3s::{S3Request, S3Response};

use super::reply;
use crate::bucket::Bucket;
use crate::checksum::{Algorithm, Checksum, with_checksum};
use crate::error::{Result, ensure, error};
use crate::listing::{self, Page, Query};
use crate::object::{Object, timestamp};
use crate::uploads::{Upload, UploadId, no_such_upload, uploads_dir};
use crate::xml;

const LONGEST_PAGE: i32 = 1000;
const STANDARD: &str = "STANDARD";

/// Files have no owner, and some clients need one.
pub fn owner() -> Option<Owner> {
    Some(Owner { id: Some("plait".into()), display_name: Some("plait".into()) })
}

fn page_size(asked: Option<i32>) -> Result<i32> {
    ensure!(asked.is_none_or(|most| most >= 0), InvalidArgument, "a page cannot have a negative size");
    Ok(asked.map_or(LONGEST_PAGE, |most| most.min(LONGEST_PAGE)))
}

fn query<'a>([prefix, delimiter, after]: [&'a Option<String>; 3], most: i32) -> Result<Query<'a>> {
    let [prefix, delimiter, after] =
        [prefix, delimiter, after].map(|text| text.as_deref().unwrap_or_default());
    let are_short = prefix.len().max(after.len()) <= limits::PATH + 1;
    ensure!(are_short, InvalidArgument, "a prefix or a marker may be {} bytes long", limits::PATH);
    Ok(Query { prefix, delimiter, after, most: most as usize })
}

/// How keys are written in the reply. XML cannot carry every character.
#[derive(Clone, Copy)]
struct Encoding {
    is_url: bool,
}

impl Encoding {
    fn of(asked: &Option<EncodingType>) -> Result<Self> {
        let is_known = asked.as_ref().is_none_or(|it| it.as_str() == EncodingType::URL);
        ensure!(is_known, InvalidArgument, "the only encoding type is url");
        Ok(Self { is_url: asked.is_some() })
    }

    fn text(self, text: impl Into<Option<String>>) -> Option<String> {
        const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');
        text.into()
            .map(|text| if self.is_url { utf8_percent_encode(&text, ESCAPED).to_string() } else { text })
    }

    fn delimiter(self, delimiter: Option<String>) -> Option<String> {
        self.text(delimiter.filter(|it| !it.is_empty()))
    }

    fn prefixes(self, prefixes: Vec<String>) -> Option<Vec<CommonPrefix>> {
        Some(prefixes.into_iter().map(|prefix| CommonPrefix { prefix: self.text(prefix) }).collect())
    }

    fn objects(self, objects: Vec<(String, Object)>, has_owner: bool) -> Vec<dto::Object> {
        let describe = |(key, object): (String, Object)| dto::Object {
            key: self.text(key),
            size: Some(object.stat.size as i64),
            last_modified: Some(object.modified()),
            checksum_algorithm: object.digests.checksum.as_ref().map(|it| vec![it.algorithm.name()]),
            checksum_type: object.digests.checksum.as_ref().map(Checksum::kind),
            e_tag: Some(ETag::Strong(object.digests.etag)),
            storage_class: Some(ObjectStorageClass::from_static(STANDARD)),
            owner: has_owner.then(owner).flatten(),
            restore_status: None,
        };
        objects.into_iter().map(describe).collect()
    }
}

async fn page(bucket: &Bucket<'_>, query: Query<'_>) -> Result<Page> {
    let page =
        listing::page(&bucket.reader.fresh_below(&query.dir().unwrap_or_default()).await?, &query).await?;
    if page.objects.is_empty() {
        bucket.existing().await?;
    }
    Ok(page)
}

pub async fn objects(
    bucket: Bucket<'_>,
    request: S3Request<ListObjectsInput>,
) -> Result<S3Response<ListObjectsOutput>> {
    let ListObjectsInput { prefix, delimiter, marker, max_keys, encoding_type, .. } = request.input;
    let (encoding, most) = (Encoding::of(&encoding_type)?, page_size(max_keys)?);
    let page = page(&bucket, query([&prefix, &delimiter, &marker], most)?).await?;
    let prefix = prefix.unwrap_or_default();
    reply(ListObjectsOutput {
        name: Some(bucket.name.to_string()),
        // In this version alone, clients do not decode it.
        prefix: if xml::can_carry(&prefix) { Some(prefix) } else { encoding.text(prefix) },
        delimiter: encoding.delimiter(delimiter),
        marker: encoding.text(marker.unwrap_or_default()),
        max_keys: Some(most),
        is_truncated: Some(page.next.is_some()),
        next_marker: encoding.text(page.next),
        contents: Some(encoding.objects(page.objects, true)),
        common_prefixes: encoding.prefixes(page.prefixes),
        encoding_type,
        ..Default::default()
    })
}

pub async fn objects_v2(
    bucket: Bucket<'_>,
    request: S3Request<ListObjectsV2Input>,
) -> Result<S3Response<ListObjectsV2Output>> {
    let input = request.input;
    let ListObjectsV2Input { prefix, delimiter, continuation_token, start_after, encoding_type, .. } = input;
    let (encoding, most) = (Encoding::of(&encoding_type)?, page_size(input.max_keys)?);
    let after = match continuation_token.as_deref() {
        None | Some("") => start_after.clone(),
        Some(token) => {
            let key = BASE64_URL_SAFE_NO_PAD.decode(token).ok().and_then(|key| String::from_utf8(key).ok());
            Some(key.ok_or_else(|| error!(InvalidArgument, "no listing gave that continuation token"))?)
        }
    };
    let page = page(&bucket, query([&prefix, &delimiter, &after], most)?).await?;
    reply(ListObjectsV2Output {
        name: Some(bucket.name.to_string()),
        prefix: encoding.text(prefix.unwrap_or_default()),
        delimiter: encoding.delimiter(delimiter),
        start_after: encoding.text(start_after),
        continuation_token,
        max_keys: Some(most),
        key_count: Some((page.objects.len() + page.prefixes.len()) as i32),
        is_truncated: Some(page.next.is_some()),
        next_continuation_token: page.next.map(|key| BASE64_URL_SAFE_NO_PAD.encode(key)),
        contents: Some(encoding.objects(page.objects, input.fetch_owner == Some(true))),
        common_prefixes: encoding.prefixes(page.prefixes),
        encoding_type,
        ..Default::default()
    })
}

/// As in a bucket that never had versioning, each object is its one version, `null`.
pub async fn versions(
    bucket: Bucket<'_>,
    request: S3Request<ListObjectVersionsInput>,
) -> Result<S3Response<ListObjectVersionsOutput>> {
    let input = request.input;
    let ListObjectVersionsInput { prefix, delimiter, key_marker, encoding_type, .. } = input;
    let (encoding, most) = (Encoding::of(&encoding_type)?, page_size(input.max_keys)?);
    let page = page(&bucket, query([&prefix, &delimiter, &key_marker], most)?).await?;
    let version = |dto::Object { key, size, last_modified, e_tag, owner, .. }| ObjectVersion {
        key,
        size,
        last_modified,
        e_tag,
        owner,
        version_id: Some("null".into()),
        is_latest: Some(true),
        storage_class: Some(ObjectVersionStorageClass::from_static(STANDARD)),
        ..Default::default()
    };
    reply(ListObjectVersionsOutput {
        name: Some(bucket.name.to_string()),
        prefix: encoding.text(prefix.unwrap_or_default()),
        delimiter: encoding.delimiter(delimiter),
        key_marker: encoding.text(key_marker.unwrap_or_default()),
        version_id_marker: Some(input.version_id_marker.unwrap_or_default()),
        max_keys: Some(most),
        is_truncated: Some(page.next.is_some()),
        next_version_id_marker: page.next.as_ref().map(|_| "null".into()),
        next_key_marker: encoding.text(page.next),
        versions: Some(encoding.objects(page.objects, true).into_iter().map(version).collect()),
        common_prefixes: encoding.prefixes(page.prefixes),
        encoding_type,
        ..Default::default()
    })
}

/// Uploads are stored by id, so each page reads them all, and keeps the first by key.
pub async fn uploads(
    bucket: Bucket<'_>,
    request: S3Request<ListMultipartUploadsInput>,
) -> Result<S3Response<ListMultipartUploadsOutput>> {
    let input = request.input;
    let ListMultipartUploadsInput { prefix, delimiter, key_marker, upload_id_marker, encoding_type, .. } =
        input;
    let (encoding, most) = (Encoding::of(&encoding_type)?, page_size(input.max_uploads)?);
    let query = query([&prefix, &delimiter, &key_marker], most)?;
    let after_id = upload_id_marker.as_deref().filter(|id| !id.is_empty());
    let (mut records, mut first) = (bucket.existing().await?.list(uploads_dir(), false)?, BTreeMap::new());
    let mut is_truncated = false;
    while let Some(record) = records.next().await? {
        let (id, initiated) = (UploadId::at(&record.path), timestamp(record.mtime.max(0) as u64));
        let upload = Upload::from_record(record).filter(|upload| upload.key.starts_with(query.prefix));
        let Some((id, upload)) = id.zip(upload) else { continue };
        let is_later = after_id.is_some_and(|after| id.as_str() > after);
        if let Some(group) = query.group(&upload.key) {
            first.extend((group > query.after).then(|| ((group.to_string(), None), None)));
        } else if *upload.key > *query.after || (upload.key == query.after && is_later) {
            let described = MultipartUpload {
                key: encoding.text(upload.key.clone()),
                upload_id: Some(id.as_str().into()),
                initiated: Some(initiated),
                checksum_algorithm: upload.algorithm.map(Algorithm::name),
                checksum_type: upload.checksum_type(),
                storage_class: Some(StorageClass::from_static(STANDARD)),
                owner: owner(),
                initiator: None,
            };
            first.insert((upload.key, described.upload_id.clone()), Some(described));
        }
        is_truncated |= first.len() > query.most && first.pop_last().is_some();
    }
    let (next_key, next_id) = first.keys().next_back().filter(|_| is_truncated).cloned().unzip();
    let prefixes = first.keys().filter(|(_, id)| id.is_none()).map(|(group, _)| group.clone()).collect();
    reply(ListMultipartUploadsOutput {
        bucket: Some(bucket.name.to_string()),
        prefix: encoding.text(prefix),
        delimiter: encoding.delimiter(delimiter),
        key_marker: encoding.text(key_marker.unwrap_or_default()),
        upload_id_marker: Some(upload_id_marker.unwrap_or_default()),
        max_uploads: Some(most),
        is_truncated: Some(next_key.is_some()),
        next_key_marker: encoding.text(next_key),
        next_upload_id_marker: next_id.flatten(),
        common_prefixes: encoding.prefixes(prefixes),
        uploads: Some(first.into_values().flatten().collect()),
        encoding_type,
        ..Default::default()
    })
}

pub async fn parts(
    bucket: Bucket<'_>,
    request: S3Request<ListPartsInput>,
) -> Result<S3Response<ListPartsOutput>> {
    let ListPartsInput { key, upload_id, max_parts, part_number_marker, .. } = request.input;
    let (most, after) = (page_size(max_parts)?, part_number_marker.unwrap_or(0));
    let view = bucket.existing().await?.fixed().await?;
    let id = UploadId::parse(&upload_id)?;
    let upload = id.find(&view, &key).await?.ok_or_else(no_such_upload)?;
    let describe = |(number, part): (i32, Object)| {
        let described = Part {
            part_number: Some(number),
            size: Some(part.stat.size as i64),
            last_modified: Some(part.modified()),
            e_tag: part.digests.etag(),
            ..Default::default()
        };
        with_checksum!(part.digests.checksum, described)
    };
    let mut rest = id.parts(&view).await?.into_iter().filter(|(number, _)| *number > after);
    let parts: Vec<_> = rest.by_ref().take(most as usize).map(describe).collect();
    reply(ListPartsOutput {
        bucket: Some(bucket.name.to_string()),
        key: xml::echo(key),
        upload_id: Some(upload_id),
        max_parts: Some(most),
        part_number_marker: Some(after),
        is_truncated: Some(most > 0 && rest.next().is_some()),
        next_part_number_marker: parts.last().and_then(|part| part.part_number),
        parts: Some(parts),
        checksum_algorithm: upload.algorithm.map(Algorithm::name),
        checksum_type: upload.checksum_type(),
        storage_class: Some(StorageClass::from_static(STANDARD)),
        owner: owner(),
        ..Default::default()
    })
}
