//! A model of freeing, old disks and flushes, small enough to check in every order.
//!
//! There is one file with one block. Every site has shown its delete for longer than the retention window, so the
//! prepared floor may rise at any time. A session at the first site, whose view lacks the delete, may rename the file.
//!
//! No step is ever forced, so every partition, pause and lost message is some order of steps. Clocks do not
//! appear, except as the choice that they gave to [`Design::Guessing`].

mod state;
mod steps;

use stateright::{Model, Property};

pub use self::state::State;
pub use self::steps::Step;

/// The rules of today's design, each of which a test leaves out to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Only a survey that the process took part in permits freeing.
    OwnSurvey,
    /// A record is acknowledged only if the partner's prepared floor allows it too.
    PartnersPreparedFloor,
    /// A survey without a silent machine frees the block only if no other has restarted since it last took part.
    NoRestartMeanwhile,
    /// A record that names bytes below the floor waits for them.
    WaitForBytes,
    /// A flush counts a compacted copy only once a sweep has checked it.
    CheckedCopies,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Design {
    Checking {
        without: Option<Rule>,
    },
    /// That of 0.3.0: any floor permits freeing, and a disk that seems old gives up the rename.
    Guessing {
        right_clocks: bool,
    },
}

#[derive(Clone, Debug)]
pub struct Spec {
    pub design: Design,
    /// The site of each node. A site's first node is its cutter.
    pub sites: Vec<usize>,
    /// How many restarts, restores and repairs a run may have. A restore takes any subset of a site's disks.
    pub faults: u8,
}

pub const ACKNOWLEDGED: &str = "no step drops the last copy of an acknowledged rename, or of its bytes";
pub const FLUSHED: &str = "a flushed rename stays usable at another site";
pub const SHOWN: &str = "a site that knows the floor takes the rename only with its bytes";
pub const REFILLED: &str = "a site fetches back bytes that it had freed";

impl Model for Spec {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.steps(state, steps)
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        self.take(state, step).filter(|next| next != state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ACKNOWLEDGED, |_, state: &State| !state.facts.dropped_acknowledged),
            Property::always(FLUSHED, |spec: &Spec, state: &State| {
                state.facts.flushed_to.is_none_or(|site| spec.has_usable_copy(state, site.into()))
            }),
            Property::always(SHOWN, |_, state: &State| !state.facts.shown_without_bytes),
            Property::sometimes(REFILLED, |_, state: &State| {
                state.disks.iter().any(|disk| disk.unchecked && !disk.freed && disk.floor)
            }),
        ]
    }
}
