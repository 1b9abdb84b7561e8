//! Gives a path to what is left of the files that lost some of their bytes on the way to a new one.
//!
//! Such a rename or copy is void. If its old path has been used again, flushed bytes would be in no file.

use std::collections::BTreeMap;

use plait_model::lost::{Form, Group, LostQuery, salvaged};
use plait_model::query::{Detail, File};
use plait_model::{Attrs, Change, Path, Piece, late};
use plait_protocol::session::Draft;
use plait_protocol::wire::client::{Edit, Value};

use super::{LostWrites, ask};
use crate::port::unexpected;
use crate::{Result, Session};

impl LostWrites {
    /// The first pieces from `offset` on. `None` if the view no longer needs its bytes.
    async fn layout(&self, record: &Path, group: Group, offset: u64) -> Result<Option<File>> {
        match ask(&self.reader, &self.view, LostQuery::Layout { record: record.clone(), group, offset })
            .await?
        {
            Value::Layout(file) => Ok(file.map(|file| *file)),
            _ => Err(unexpected()),
        }
    }

    async fn whole_layout(&self, mut file: File, group: Group) -> Result<File> {
        while Piece::total_size(&file.pieces) < file.stat.size {
            let more = self.layout(&file.stat.path, group, Piece::total_size(&file.pieces)).await?;
            let more = more.filter(|it| !it.pieces.is_empty()).ok_or_else(unexpected)?;
            file.pieces.extend(more.pieces);
            file.vouchers.extend(more.vouchers);
        }
        Ok(file)
    }

    /// Leaves out the renamed files that are back at an earlier path.
    async fn omit_restored(&self, files: &mut BTreeMap<Path, File>) -> Result<()> {
        let mut renamed = BTreeMap::<_, Vec<_>>::new();
        for (path, File { stat, .. }) in files.iter() {
            if let Some(origin) = stat.lineage.origin {
                renamed.entry(origin.root).or_default().push((
                    origin.descent,
                    stat.path.clone(),
                    path.clone(),
                ));
            }
        }
        let mut all = self.reader.listing(Path::default(), true, Detail::Stat);
        while !renamed.is_empty()
            && let Some(stat) = all.next().await?
        {
            let Some(own) = stat.identity() else { continue };
            for (descent, target, path) in renamed.get(&own.root).into_iter().flatten() {
                if *target != stat.path && descent.from == own.descent.from && descent.meets(&own.descent) {
                    files.remove(path);
                }
            }
        }
        Ok(())
    }
}

impl Session {
    /// Makes a [salvaged] file of each put that has some of its bytes declared lost, and gives the new paths. No data is
    /// copied, so an administrator can do it at a full site.
    pub async fn salvage(&self) -> Result<Vec<Path>> {
        let (mut lost, mut files) = (self.lost_in_its_zone().await?, BTreeMap::new());
        let mut groups = BTreeMap::new();
        while let page @ [_, ..] = &lost.next_page().await?[..] {
            for write in page.iter().filter(|it| it.form == Form::File && !salvaged::is_path(&it.record)) {
                let Group::Partial(key) = write.group else { continue };
                let path = salvaged::path(self.container().as_str(), &write.record, key.time);
                if lost.reader.layout(path.clone()).await?.is_none() {
                    groups.insert(path.clone(), write.group);
                    files.extend(lost.layout(&write.record, write.group, 0).await?.map(|file| (path, file)));
                }
            }
        }
        lost.omit_restored(&mut files).await?;
        let paths = files.keys().cloned().collect();
        for (path, file) in files {
            let File { pieces, vouchers, .. } = lost.whole_layout(file, groups[&path]).await?;
            let change = Change::Put { attrs: Attrs { mode: Some(late::MODE), ..Attrs::default() }, pieces };
            let (edits, lease) = (vec![Edit { path, change }], lost.reader.lease.clone());
            self.queue(Draft { edits, vouchers, lease, ..Draft::default() }).await?.await?;
        }
        Ok(paths)
    }
}
