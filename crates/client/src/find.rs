//! Reads by name, which follow symbolic links as a mount does, as far as they stay inside the container.
//!
//! A name may end in `/`, and is then a directory's. One that meets no link costs one round trip if it exists,
//! and two if not. One that meets a link is followed at a fixed view.

use std::collections::BTreeSet;

use bytes::Bytes;
use plait_model::path::ancestors;
use plait_model::query::Stat;
use plait_model::{Kind, Path, limits};
use plait_protocol::Error;

use crate::port::unexpected;
use crate::walk::{Known, Last, Name, Place, Step};
use crate::{Content, Download, Reader, Result};

/// A final `/` makes a read follow the last link too.
fn read_name(text: &[u8], last: Last) -> Result<Name> {
    Name::parse(text, if text.ends_with(b"/") { Last::Follow } else { last })
}

fn existing(place: Result<Place>, name: &Name) -> Result<Stat> {
    place?.stat.ok_or_else(|| Error::NotFound(name.path.clone()))
}

fn file(place: Result<Place>, name: &Name) -> Result<Path> {
    match existing(place, name)? {
        stat if stat.is_dir() => Err(Error::IsDirectory(name.path.clone())),
        stat => Ok(stat.path),
    }
}

impl Reader {
    /// Where the names lead, if none of them meets a link or treats a file as a directory. One round trip.
    async fn locate_plain(&self, names: &[Name]) -> Result<Option<Vec<Place>>> {
        let above: BTreeSet<_> = names.iter().flat_map(|name| ancestors(name.path.as_bytes())).collect();
        let (paths, above): (Vec<_>, Vec<_>) = (
            names.iter().map(|name| name.path.clone()).collect(),
            above.into_iter().map(Vec::from).collect(),
        );
        // Unlike a stat, a read does not ask every shard about a directory without a record.
        let records =
            async { if above.is_empty() { Ok(Vec::new()) } else { self.read_many(above, 0, Some(0)).await } };
        let (stats, records) = futures::try_join!(self.stat_many(paths), records)?;
        let is_clear = records.iter().flatten().all(|record| record.stat.is_dir());
        let place = |(name, stat): (&Name, Option<Stat>)| {
            let is_plain = stat.as_ref().map_or(is_clear, |stat| name.ends_at(stat));
            is_plain.then(|| Place { path: name.path.clone(), stat, linked: None })
        };
        Ok(names.iter().zip(stats).map(place).collect())
    }

    /// Takes all names a link further with each two round trips. The view must be fixed.
    async fn follow_links(&self, names: &[Name]) -> Result<Vec<Result<Place>>> {
        self.follow_links_from(names, &mut Known::default()).await
    }

    /// The same, believing what is `known` and adding to it.
    pub(crate) async fn follow_links_from(
        &self,
        names: &[Name],
        known: &mut Known,
    ) -> Result<Vec<Result<Place>>> {
        loop {
            let (mut places, mut needed) = (Vec::new(), BTreeSet::new());
            for name in names {
                match known.walk(name) {
                    Ok(Step::Done(place)) => places.push(Ok(place)),
                    Ok(Step::Needs(paths)) => needed.extend(paths),
                    Err(error) => places.push(Err(error)),
                }
            }
            if needed.is_empty() {
                return Ok(places);
            }
            let stats = self.stat_many(needed.clone()).await?;
            let links = stats.iter().flatten().filter(|stat| stat.kind == Kind::Symlink);
            let links: Vec<_> = links.map(|link| link.path.clone()).collect();
            if !links.is_empty() {
                for link in self.read_many(links, 0, Some(limits::PATH as u64)).await? {
                    let link = link.ok_or_else(unexpected)?;
                    known.targets.insert(link.stat.path, link.data);
                }
            }
            known.stats.extend(needed.into_iter().zip(stats));
        }
    }

    pub(crate) async fn locate_many(&self, names: &[Name]) -> Result<Vec<Result<Place>>> {
        let plain = self.at_one_view(|view| async move { view.locate_plain(names).await });
        match plain.await? {
            Some(places) => Ok(places.into_iter().map(Ok).collect()),
            None => self.fixed().await?.follow_links(names).await,
        }
    }

    /// Where `name` leads, whether or not anything is there yet.
    pub async fn locate(&self, name: impl AsRef<[u8]>, last: Last) -> Result<Place> {
        self.locate_many(&[read_name(name.as_ref(), last)?]).await?.pop().ok_or_else(unexpected)?
    }

    /// [`Self::locate`] for each of these links, at one view.
    pub async fn follow_each(&self, links: &[Path]) -> Result<Vec<Result<Place>>> {
        let names: Vec<_> =
            links.iter().map(|link| read_name(link.as_bytes(), Last::Follow)).collect::<Result<_>>()?;
        self.fixed().await?.follow_links(&names).await
    }

    /// Whether a link at `link` with this `text` leads to `file` or into it, or would if it were there.
    pub async fn link_leads_to(&self, link: &Path, text: &Bytes, file: &Path) -> Result<bool> {
        if text.starts_with(b"/") {
            return Ok(false);
        }
        let dir = ancestors(link.as_bytes()).next().unwrap_or_default();
        let name = Name { link: Some(text.clone()), ..Name::parse(dir, Last::Follow)? };
        match self.fixed().await?.follow_links(&[name]).await?.pop().ok_or_else(unexpected)? {
            Ok(place) => Ok(place.path == *file || place.path.below(file).is_some()),
            Err(error) if error.leads_nowhere() || matches!(error, Error::Invalid(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Describes what `name` leads to, under its own path.
    pub async fn find(&self, name: impl AsRef<[u8]>, last: Last) -> Result<Stat> {
        self.find_many([name.as_ref()], last).await?.pop().ok_or_else(unexpected)?
    }

    /// What `own` leads to if it is a link that leads anywhere, and otherwise itself.
    pub async fn through_link(&self, own: Stat) -> Result<Stat> {
        if own.kind != Kind::Symlink {
            return Ok(own);
        }
        match self.find(&own.path, Last::Follow).await {
            Err(error) if error.leads_nowhere() => Ok(own),
            found => found,
        }
    }

    /// What a copy of `name` is made of. A link stands for the regular file that it leads to, if there is one.
    pub async fn find_source(&self, name: &[u8]) -> Result<Stat> {
        let own = self.find(name, Last::Keep).await?;
        if own.kind != Kind::Symlink {
            return Ok(own);
        }
        match self.find(name, Last::Follow).await {
            Ok(file) if file.kind == Kind::File => Ok(file),
            Err(error) if !error.leads_nowhere() => Err(error),
            _ => Ok(own),
        }
    }

    /// [`Self::find`] for each name, at one view.
    pub async fn find_many<N: AsRef<[u8]>>(
        &self,
        names: impl IntoIterator<Item = N>,
        last: Last,
    ) -> Result<Vec<Result<Stat>>> {
        let names: Vec<_> =
            names.into_iter().map(|name| read_name(name.as_ref(), last)).collect::<Result<_>>()?;
        let stats = self.stat_many(names.iter().map(|name| name.path.clone()).collect::<Vec<_>>()).await?;
        let hit = |(name, stat): (&Name, Option<Stat>)| stat.filter(|stat| name.ends_at(stat)).map(Ok);
        if let Some(hits) = names.iter().zip(stats).map(hit).collect() {
            return Ok(hits);
        }
        let places = self.locate_many(&names).await?;
        Ok(places.into_iter().zip(&names).map(|(place, name)| existing(place, name)).collect())
    }

    /// The target of the link `name`.
    pub async fn read_link(&self, name: impl AsRef<[u8]>) -> Result<Bytes> {
        let view = self.fixed().await?;
        match view.find(name, Last::Keep).await? {
            link if link.kind == Kind::Symlink => {
                Ok(view.read(link.path, 0, Some(limits::PATH as u64)).await?.data)
            }
            other => Err(Error::Invalid(format!("{:?} is not a symbolic link", other.path))),
        }
    }

    /// Streams the file that `name` leads to.
    pub async fn open(&self, name: impl AsRef<[u8]>, offset: u64, len: Option<u64>) -> Result<Download> {
        let names = [read_name(name.as_ref(), Last::Follow)?];
        let name = &names[0];
        if !name.path.is_root() {
            match self.download(&name.path, offset, len).await {
                Ok(download) if name.ends_at(&download.stat) => return Ok(download),
                Ok(_) | Err(Error::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let view = self.fixed().await?;
        let place = view.locate_many(&names).await?.pop().ok_or_else(unexpected)?;
        view.download(file(place, name)?, offset, len).await
    }

    /// Reads the same range of the file that each name leads to, at one view.
    pub async fn fetch_many<N: AsRef<[u8]>>(
        &self,
        names: impl IntoIterator<Item = N>,
        offset: u64,
        len: Option<u64>,
    ) -> Result<Vec<Result<Content>>> {
        let names: Vec<_> =
            names.into_iter().map(|name| read_name(name.as_ref(), Last::Follow)).collect::<Result<_>>()?;
        let names = &names;
        self.at_one_view(|view| async move { view.fetch_names(names, offset, len).await }).await
    }

    async fn fetch_names(
        &self,
        names: &[Name],
        offset: u64,
        len: Option<u64>,
    ) -> Result<Vec<Result<Content>>> {
        let paths: Vec<_> = names.iter().map(|name| name.path.clone()).collect();
        let mut contents = self.read_many(paths, offset, len).await?;
        for (content, name) in contents.iter_mut().zip(names) {
            content.take_if(|content| content.stat.is_dir() || !name.ends_at(&content.stat));
        }
        let missed = names.iter().zip(&contents).filter(|(_, content)| content.is_none());
        let missed: Vec<_> = missed.map(|(name, _)| name.clone()).collect();
        let places = if missed.is_empty() { Vec::new() } else { self.locate_many(&missed).await? };
        let files: Vec<_> = places.into_iter().zip(&missed).map(|(place, name)| file(place, name)).collect();
        let more: Vec<_> = files.iter().flatten().cloned().collect();
        let more = if more.is_empty() { Vec::new() } else { self.read_many(more, offset, len).await? };
        let mut more = more.into_iter();
        let mut rest =
            files.into_iter().map(|file| file.and_then(|_| more.next().flatten().ok_or_else(unexpected)));
        contents.into_iter().map(|hit| hit.map(Ok).or_else(|| rest.next()).ok_or_else(unexpected)).collect()
    }
}
