//! The printable forms of tokens and views. Each has a version and a checksum, so a mistyped one is refused.

use std::collections::BTreeMap;
use std::{fmt, str::FromStr};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::codec::{self, Damaged};
use crate::topology::ZoneId;
use crate::{Position, Time, View};

const VERSION: u8 = 1;
/// Of the forms that name zones. What is only about the default zone keeps the first form.
const WITH_ZONES: u8 = 2;

/// Names all that a session had written and seen: a chunk of its log, and that chunk's time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// `None` if the session had done nothing.
    pub position: Option<Position>,
    pub time: Time,
    /// The session's.
    pub zone: ZoneId,
    /// What the session has waited for in other zones. No write depends on that, so its tokens pass it on.
    pub foreign: Vec<(ZoneId, Position)>,
}

impl Token {
    pub fn positions(&self) -> impl Iterator<Item = (ZoneId, Position)> {
        self.position.map(|it| (self.zone, it)).into_iter().chain(self.foreign.iter().copied())
    }

    pub fn positions_in(&self, zone: ZoneId) -> Vec<Position> {
        self.positions().filter(|it| it.0 == zone).map(|(_, position)| position).collect()
    }
}

/// A cut as users pass it around: a view for each of some zones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Views(pub BTreeMap<ZoneId, View>);

pub(crate) fn print(prefix: &str, value: &impl Serialize, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    print_as(VERSION, prefix, value, f)
}

fn print_as(version: u8, prefix: &str, value: &impl Serialize, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    write!(f, "{prefix}{}", BASE64_URL_SAFE_NO_PAD.encode(codec::wrap(version, value)))
}

pub(crate) fn parse<T: DeserializeOwned>(prefix: &str, text: &str, what: &'static str) -> Result<T, Damaged> {
    parse_as(VERSION, prefix, text, what)
}

fn parse_as<T: DeserializeOwned>(
    version: u8,
    prefix: &str,
    text: &str,
    what: &'static str,
) -> Result<T, Damaged> {
    let body = text.trim_start_matches('\u{feff}').trim().strip_prefix(prefix).ok_or(Damaged(what))?;
    codec::unwrap(version, &BASE64_URL_SAFE_NO_PAD.decode(body).map_err(|_| Damaged(what))?, what)
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.zone, &self.foreign[..]) {
            (ZoneId::DEFAULT, []) => print("tok_", &(self.position, self.time), f),
            _ => print_as(WITH_ZONES, "tok_", self, f),
        }
    }
}

impl FromStr for Token {
    type Err = Damaged;

    fn from_str(text: &str) -> Result<Self, Damaged> {
        if text.starts_with("cut_") {
            return Err(Damaged("token: this is a cut, and a token starts with tok_"));
        }
        let what = "token: give the whole string that starts with tok_";
        let plain =
            || parse("tok_", text, what).map(|(position, time)| Token { position, time, ..Token::default() });
        parse_as(WITH_ZONES, "tok_", text, what).or_else(|_| plain())
    }
}

impl fmt::Display for Views {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.last_key_value() {
            Some((&ZoneId::DEFAULT, only)) => only.fmt(f),
            _ => print_as(WITH_ZONES, "cut_", self, f),
        }
    }
}

impl FromStr for Views {
    type Err = Damaged;

    fn from_str(text: &str) -> Result<Self, Damaged> {
        parse_as(WITH_ZONES, "cut_", text, "cut")
            .or_else(|_| Ok(Self([(ZoneId::DEFAULT, text.parse()?)].into())))
    }
}

impl fmt::Display for View {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        print("cut_", self, f)
    }
}

impl FromStr for View {
    type Err = Damaged;

    fn from_str(text: &str) -> Result<Self, Damaged> {
        if text.starts_with("tok_") {
            return Err(Damaged("cut: this is a token, and a cut starts with cut_"));
        }
        parse("cut_", text, "cut: give the whole string that starts with cut_")
    }
}
