//! A local path can be a container's, by way of a mount. Only the path itself can say so: whoever mounts a
//! descriptor chooses how the kernel lists that mount.

use std::io::{self, ErrorKind};
use std::path::Path as LocalPath;

use plait_client::Path;
use plait_model::Container;
use plait_model::xattr::{PLACE, parse_place};
use rustix::io::Errno;
use walkdir::WalkDir;

use crate::batch::blocking;
use crate::{Error, Result};

/// Fails if a mount of `container` has `top` inside `local`, or `local` inside `top`. Deleting in one would delete in the other.
pub async fn refuse_overlap(local: &LocalPath, container: &Container, top: &Path) -> Result<()> {
    let (local, container, top) = (local.join(""), container.clone(), top.clone());
    blocking(move || {
        for dir in WalkDir::new(&local).into_iter().filter_entry(|it| it.file_type().is_dir()) {
            let dir = match dir {
                // The copy reports that, and reaches nothing through it.
                Err(error) if error.io_error().is_some_and(is_out_of_reach) => continue,
                dir => dir.map_err(|error| Error::at(&local)(error.into()))?,
            };
            let Some(path) = ask(&container, dir.path())? else { continue };
            // A directory may be copied onto itself.
            let name = dir.path().strip_prefix(&local).expect("it is below its root");
            let is_itself = match name.as_os_str().as_encoded_bytes() {
                [] => path == top,
                name => path.below(&top) == Some(name),
            };
            if !is_itself && (path == top || path.below(&top).is_some() || top.below(&path).is_some()) {
                let why = format!(
                    "with --delete, neither of SRC and DST may hold the other, and {:?} is in a mount of {container}",
                    dir.path()
                );
                return Err(Error::at(&local)(io::Error::other(why)));
            }
        }
        Ok(())
    })
    .await
}

/// The path in `container` that the canonical `real` stands for, if a mount shows it there.
pub async fn path_in(container: &Container, real: &LocalPath) -> Result<Option<Path>> {
    let (container, real) = (container.clone(), real.to_owned());
    blocking(move || {
        // A FIFO has no attributes, and an unreadable file gives none.
        let by_parent: Result<_> = match real.parent().zip(real.file_name()) {
            Some((dir, name)) => {
                Ok(ask(&container, dir)?.and_then(|dir| dir.join(name.as_encoded_bytes()).ok()))
            }
            None => Ok(None),
        };
        by_parent?.map_or_else(|| ask(&container, &real), |path| Ok(Some(path)))
    })
    .await
}

fn is_out_of_reach(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::NotFound)
}

fn ask(container: &Container, local: &LocalPath) -> Result<Option<Path>> {
    match xattr::get_deref(local, PLACE) {
        Ok(place) => Ok(place.and_then(|place| parse_place(&place, container))),
        Err(error) if is_out_of_reach(&error) => Ok(None),
        Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOTSUP | Errno::NOSYS)) => Ok(None),
        Err(error) => Err(Error::at(local)(error)),
    }
}
