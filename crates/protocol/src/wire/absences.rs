//! The messages by which a site's nodes share their [tables of absences](plait_model::disk::absences).

use plait_model::disk::absences::{Absences, Recall};
use serde::{Deserialize, Serialize};

use super::peer::RequestId;

/// The receiver first joins the sender's whole table to its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbsenceMessage {
    pub absences: Absences,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// The receiver tells its table in turn, if that has more.
    Tell,
    /// The sender has ignored copies or confirmations, and would now take them.
    Retry,
    /// The receiver answers once it has stored the table.
    Call {
        id: RequestId,
        process: u64,
        /// It first [renews](plait_model::disk::absences::Step::renewed) its own step.
        renews: bool,
    },
    Answer {
        id: RequestId,
        answer: Answer,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub process: u64,
    pub recall: Recall,
    /// After a power cut, its recall became whole by the word of a majority that had the caller's process.
    pub has_relied_on_caller: bool,
    pub topology_version: u64,
}
