//! Files that an exit handler has closed while the program's status was unknown. Only the C library is told that, after
//! Python has ended. So they are saved then, or kept for `plait lost`.

use std::io::Write;
use std::process;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use plait_client::Error;
use pyo3::prelude::*;

use super::{File, ended};
use crate::streams::Occupant;

pub struct Deferred {
    pub file: Arc<File>,
    pub occupant: Occupant,
    /// How long to wait for another site, if the save is to be flushed.
    pub flush: Option<Duration>,
}

/// With their processes, in the order of their closes. Nobody waits for this lock without the GIL, until Python has ended.
static DEFERRED: Mutex<Vec<(u32, Deferred)>> = Mutex::new(Vec::new());

impl Deferred {
    pub fn queue(self) {
        DEFERRED.lock().expect("no holder panics").push((process::id(), self));
    }

    async fn save(&self) -> Result<(), Error> {
        let (target, mut slot) = (&self.file.target, self.file.contents.lock().await);
        target
            .commit(slot.as_mut().and_then(|it| it.upload.as_mut()).ok_or_else(ended)?, self.occupant)
            .await?;
        *slot = None;
        if let Some(timeout) = self.flush {
            target.session.flush(timeout).await?;
        }
        target.session.publish().await
    }

    /// `failure` says why it must not be saved. Whether it was.
    fn end(self, failure: Option<&str>) -> bool {
        let (file, (answer, answered)) = (self.file.clone(), mpsc::channel());
        let why = match failure {
            Some(why) => why.to_owned(),
            None => {
                file.runtime.spawn(async move { answer.send(self.save().await) });
                let Err(error) = answered.recv().unwrap_or_else(|_| Err(ended())) else { return true };
                format!("saving it failed: {error}")
            }
        };
        let kept = match file.clone().keep(why.clone()).recv() {
            Ok(Ok(true)) => ". `plait lost` has its bytes".into(),
            Ok(Err(error)) => format!(". Not all of its bytes could be kept at the site: {error}"),
            _ => String::new(),
        };
        _ = writeln!(
            std::io::stderr(),
            "plait: the write to {:?} was not saved: {why}{kept}",
            file.target.path
        );
        false
    }
}

fn take() -> Vec<Deferred> {
    let mut all = DEFERRED.lock().expect("no holder panics");
    all.extract_if(.., |(pid, _)| *pid == process::id()).map(|(_, file)| file).collect()
}

fn end_all(files: Vec<Deferred>, is_success: bool) -> bool {
    let mut failure = (!is_success).then_some("the program ended with a failure");
    let is_empty = files.is_empty();
    for file in files {
        // A later one may be the marker of an earlier one.
        if !file.end(failure) {
            failure.get_or_insert("a file that was closed before it was not saved");
        }
    }
    is_empty || failure.is_none()
}

/// For the C library's exit handler. Whether all were saved.
pub fn end(is_success: bool) -> bool {
    end_all(take(), is_success)
}

/// Likewise while Python runs.
#[pyfunction]
pub fn end_deferred(py: Python<'_>, is_success: bool) -> bool {
    let files = take();
    files.is_empty() || py.detach(|| end_all(files, is_success))
}
