//! S3's checksums: of a stream of bytes, and of an object from those of its parts.

use base64::prelude::{BASE64_STANDARD, Engine};
use crc_fast::CrcAlgorithm;
use hyper::HeaderMap;
use s3s::crypto::{self, Checksum as _};
use s3s::dto::{ChecksumAlgorithm, ChecksumType};
use serde::{Deserialize, Serialize};

use crate::error::{Result, ensure, error};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

impl Algorithm {
    pub const ALL: [Self; 5] = [Self::Crc32, Self::Crc32c, Self::Crc64Nvme, Self::Sha1, Self::Sha256];
    const PREFIX: &str = "x-amz-checksum-";

    pub fn header(self) -> &'static str {
        match self {
            Self::Crc32 => "x-amz-checksum-crc32",
            Self::Crc32c => "x-amz-checksum-crc32c",
            Self::Crc64Nvme => "x-amz-checksum-crc64nvme",
            Self::Sha1 => "x-amz-checksum-sha1",
            Self::Sha256 => "x-amz-checksum-sha256",
        }
    }

    pub fn name(self) -> ChecksumAlgorithm {
        self.header()[Self::PREFIX.len()..].to_uppercase().into()
    }

    /// From its name or its header's.
    pub fn parse(text: &str) -> Result<Self> {
        let name = text.trim().to_lowercase();
        let name = name.strip_prefix(Self::PREFIX).unwrap_or(&name);
        let found = Self::ALL.into_iter().find(|it| it.header()[Self::PREFIX.len()..] == *name);
        found.ok_or_else(|| error!(NotImplemented, "the checksum {text:?} is not supported"))
    }

    pub fn crc(self) -> Option<CrcAlgorithm> {
        match self {
            Self::Crc32 => Some(CrcAlgorithm::Crc32IsoHdlc),
            Self::Crc32c => Some(CrcAlgorithm::Crc32Iscsi),
            Self::Crc64Nvme => Some(CrcAlgorithm::Crc64Nvme),
            Self::Sha1 | Self::Sha256 => None,
        }
    }
}

pub enum Hasher {
    Crc32(crypto::Crc32),
    Crc32c(crypto::Crc32c),
    Crc64Nvme(crypto::Crc64Nvme),
    Sha1(crypto::Sha1),
    Sha256(crypto::Sha256),
}

impl Hasher {
    pub fn new(algorithm: Algorithm) -> Self {
        match algorithm {
            Algorithm::Crc32 => Self::Crc32(crypto::Checksum::new()),
            Algorithm::Crc32c => Self::Crc32c(crypto::Checksum::new()),
            Algorithm::Crc64Nvme => Self::Crc64Nvme(crypto::Checksum::new()),
            Algorithm::Sha1 => Self::Sha1(crypto::Checksum::new()),
            Algorithm::Sha256 => Self::Sha256(crypto::Checksum::new()),
        }
    }

    pub fn update(&mut self, data: &[u8]) {
        match self {
            Self::Crc32(hasher) => hasher.update(data),
            Self::Crc32c(hasher) => hasher.update(data),
            Self::Crc64Nvme(hasher) => hasher.update(data),
            Self::Sha1(hasher) => hasher.update(data),
            Self::Sha256(hasher) => hasher.update(data),
        }
    }

    pub fn finish(self) -> Checksum {
        match self {
            Self::Crc32(hasher) => Checksum::new(Algorithm::Crc32, &hasher.finalize()),
            Self::Crc32c(hasher) => Checksum::new(Algorithm::Crc32c, &hasher.finalize()),
            Self::Crc64Nvme(hasher) => Checksum::new(Algorithm::Crc64Nvme, &hasher.finalize()),
            Self::Sha1(hasher) => Checksum::new(Algorithm::Sha1, &hasher.finalize()),
            Self::Sha256(hasher) => Checksum::new(Algorithm::Sha256, &hasher.finalize()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub algorithm: Algorithm,
    /// In base64. A composite one ends in `-` and the number of parts.
    pub value: String,
}

impl Checksum {
    fn new(algorithm: Algorithm, bytes: &[u8]) -> Self {
        Self { algorithm, value: BASE64_STANDARD.encode(bytes) }
    }

    /// The one that headers or trailers state.
    pub fn stated(headers: &HeaderMap) -> Result<Option<Self>> {
        let mut all = Algorithm::ALL.into_iter().filter_map(|algorithm| {
            let value = String::from_utf8_lossy(headers.get(algorithm.header())?.as_bytes()).into();
            Some(Self { algorithm, value })
        });
        let first = all.next();
        ensure!(all.next().is_none(), InvalidRequest, "a request may state only one checksum");
        Ok(first)
    }

    fn bytes(&self) -> Vec<u8> {
        BASE64_STANDARD.decode(&self.value).unwrap_or_default()
    }

    /// The checksum of the parts' checksums.
    pub fn composite(algorithm: Algorithm, parts: &[(&Self, u64)]) -> Self {
        let mut hasher = Hasher::new(algorithm);
        parts.iter().for_each(|(part, _)| hasher.update(&part.bytes()));
        Self { algorithm, value: format!("{}-{}", hasher.finish().value, parts.len()) }
    }

    /// The CRC of all the bytes, from each part's CRC and length. `None` if the algorithm is no CRC.
    pub fn combined(algorithm: Algorithm, parts: &[(&Self, u64)]) -> Option<Self> {
        let (crc, width) = (algorithm.crc()?, if algorithm == Algorithm::Crc64Nvme { 8 } else { 4 });
        let number = |part: &Self| part.bytes().into_iter().fold(0, |high, byte| high << 8 | u64::from(byte));
        let ((first, _), rest) = parts.split_first()?;
        let append =
            |sum, &(part, len): &(&Self, u64)| crc_fast::checksum_combine(crc, sum, number(part), len);
        Some(Self::new(algorithm, &rest.iter().fold(number(first), append).to_be_bytes()[8 - width..]))
    }

    pub fn kind(&self) -> ChecksumType {
        kind(!self.value.contains('-'))
    }
}

pub fn kind(is_of_bytes: bool) -> ChecksumType {
    ChecksumType::from_static(if is_of_bytes { ChecksumType::FULL_OBJECT } else { ChecksumType::COMPOSITE })
}

/// The field for an algorithm, in any of the types of `s3s` that have one for each.
macro_rules! field {
    ($of:expr, $algorithm:expr) => {
        match $algorithm {
            $crate::checksum::Algorithm::Crc32 => &mut $of.checksum_crc32,
            $crate::checksum::Algorithm::Crc32c => &mut $of.checksum_crc32c,
            $crate::checksum::Algorithm::Crc64Nvme => &mut $of.checksum_crc64nvme,
            $crate::checksum::Algorithm::Sha1 => &mut $of.checksum_sha1,
            $crate::checksum::Algorithm::Sha256 => &mut $of.checksum_sha256,
        }
    };
}

/// Such a value, with an optional checksum filled in.
macro_rules! with_checksum {
    ($checksum:expr, $output:expr) => {{
        let mut output = $output;
        if let Some(checksum) = &$checksum {
            *$crate::checksum::field!(output, checksum.algorithm) = Some(checksum.value.clone());
        }
        output
    }};
}

pub(crate) use {field, with_checksum};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_crcs_combine_to_that_of_the_whole() {
        for algorithm in [Algorithm::Crc32, Algorithm::Crc32c, Algorithm::Crc64Nvme] {
            let of = |data: &str| {
                let mut hasher = Hasher::new(algorithm);
                hasher.update(data.as_bytes());
                hasher.finish()
            };
            let parts = [(&of("GATT"), 4), (&of("ACA"), 3), (&of(""), 0)];
            assert_eq!(Checksum::combined(algorithm, &parts), Some(of("GATTACA")));
        }
    }
}
