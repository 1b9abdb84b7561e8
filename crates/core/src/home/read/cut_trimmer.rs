//! Keeps the cuts that sessions hold short: they leave out what the floor has, and the node puts it back.

use std::sync::Arc;

use plait_model::{Cut, CutName};
use plait_protocol::Error;
use plait_protocol::wire::client::{At, Call, Read, Response};

use crate::state::context::Context;

/// The last cut in both forms. Most sessions of a node are at the same one.
#[derive(Default)]
pub struct CutTrimmer {
    whole: Arc<Cut>,
    short: Arc<Cut>,
    floor: Arc<Cut>,
}

impl CutTrimmer {
    pub fn abridge(&mut self, cx: &Context, response: &mut Response) {
        let Some(view) = response.view.as_mut().filter(|_| response.early.is_none()) else { return };
        let floor = &cx.floor().pledge.retained.floor;
        if !Arc::ptr_eq(&view.cut, &self.whole) || !Arc::ptr_eq(floor, &self.floor) {
            let mut short = cx.floor().pledge.abridge(&view.cut);
            if let Some(CutName { term, round }) = response.mark {
                short.terms = [(term, round)].into();
            }
            *self = Self { whole: view.cut.clone(), short: short.into(), floor: floor.clone() };
        }
        view.cut = self.short.clone();
    }

    /// Makes the cuts of a call whole again.
    pub fn restore(&self, cx: &Context, call: &mut Call) -> Result<(), Error> {
        let (Call::Read { at, read } | Call::ReadEarly { at, read, .. }) = call else { return Ok(()) };
        let view = match at {
            At::Pinned(view) => Some(&mut view.cut),
            At::Published(deps) => deps.whole.as_mut(),
            At::Latest => None,
        };
        let since = match read {
            Read::Changes { since, .. } | Read::Growth { since, .. } => since.as_mut(),
            _ => None,
        };
        for cut in view.into_iter().chain(since) {
            if *cut == self.short {
                *cut = self.whole.clone();
            }
            cx.floor().restore(cut)?;
        }
        Ok(())
    }
}
