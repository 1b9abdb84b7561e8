//! Sessions at several sites write through open files, while others link, rename and remove their names and the sites
//! are cut off from each other. No call replaces a name or removes a file's last, so every write must stay.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join, join_all};
use plait_client::{Claim, Error, FileName, OpenFile, Path, Result, Session, Stat};
use plait_model::change::Amendment;
use plait_model::{SiteId, late};
use plait_sim::node;

use crate::*;

const CALLS: usize = 25;

/// Each write appends one: the number of its open file, and its place among that one's writes.
type Word = [u8; 2];

struct Game<'a> {
    sim: &'a Sim,
    /// Plain appends could be deleted with a name, so a game has either those or removals.
    removes: bool,
    names: Cell<u32>,
    files: Cell<u8>,
    /// Where writes have gone.
    written: RefCell<BTreeSet<FileName>>,
    acknowledged: RefCell<BTreeSet<Word>>,
    is_over: Cell<bool>,
}

struct Writer {
    file: OpenFile,
    next: Word,
}

fn name_of(file: &Stat) -> FileName {
    (file.path.clone(), file.lineage.opening().unwrap())
}

/// No word comes twice, and none without the earlier ones of its open file.
fn check_order(path: &Path, bytes: &[u8]) -> BTreeSet<Word> {
    let mut due = BTreeMap::new();
    for &[file, number] in bytes.as_chunks().0 {
        let due: &mut u8 = due.entry(file).or_default();
        assert_eq!(number, *due, "order: {path:?} has {:?}", bytes.as_chunks::<2>().0);
        *due += 1;
    }
    bytes.as_chunks().0.iter().copied().collect()
}

async fn files_of(session: &Session) -> Result<Vec<Stat>> {
    let mut files = session.latest().list("", true)?.collect().await?;
    files.retain(|file| !file.is_dir() && late::hash_in(file.path.as_bytes()).is_none());
    Ok(files)
}

/// Opens a file as a mount does: it finds all the names, and catches them up.
async fn open_file(session: &Session, name: &Stat, links: Option<&Claim>) -> Result<(OpenFile, Vec<Stat>)> {
    let mut file = OpenFile::new(vec![name_of(name)]);
    let names = file.confirm(session, links, |path, _| session.announce(&path)).await?.names;
    Ok((file, names))
}

impl Game<'_> {
    fn new_name(&self) -> String {
        format!("{}/{}", self.sim.pick(&["d", "e"]), self.names.replace(self.names.get() + 1))
    }

    fn new_file(&self) -> Word {
        [self.files.replace(self.files.get() + 1), 0]
    }

    async fn write(&self, session: &Session, Writer { file, next }: &mut Writer) -> Result<()> {
        self.written.borrow_mut().extend(file.names().iter().cloned());
        file.write(session, Amendment::Append { pieces: Vec::new() }, next.to_vec().into()).await?;
        self.acknowledged.borrow_mut().insert(*next);
        next[1] += 1;
        Ok(())
    }

    /// As a mount does, unless it is the last name.
    async fn remove(&self, session: &Session, name: &Stat) -> Result<()> {
        let _claim = session.reserve(&name.path).await?;
        let links = session.claim_links(name).await?;
        let Some(leaving) = session.leaving(name).await? else { return Ok(()) };
        let Some(handover) = leaving.to(&open_file(session, name, links.as_ref()).await?.1) else {
            return Ok(());
        };
        session.delete(&name.path).await?;
        handover.store(session).await
    }

    async fn call(&self, client: &Client, writer: &mut Option<Writer>) -> Result<()> {
        let (sim, session) = (self.sim, &client.session);
        let name = sim.pick(&files_of(session).await?);
        sim.sleep(sim.a_while(ms(50))).await;
        match (sim.random(0..20), writer) {
            (0..7, Some(writer)) => self.write(session, writer).await,
            (7..9, Some(Writer { file, .. })) => {
                let synced =
                    file.sync(session, |path| async move { session.meet_renames(&path).await.map(drop) });
                synced.await
            }
            (0..10, writer) => {
                let (file, names) = open_file(session, &name, None).await?;
                *writer = (!names.is_empty()).then(|| Writer { file, next: self.new_file() });
                Ok(())
            }
            (10..12, _) => session.link_checked(&name.path, self.new_name(), |_| Ok(())).await.map(drop),
            (12..14, _) => session.rename(&name.path, self.new_name()).await,
            (14, _) => {
                session
                    .rename(
                        name.path.as_bytes().split(|&it| it == b'/').next().unwrap(),
                        self.new_name().replace('/', ""),
                    )
                    .await
            }
            (15..17, _) if self.removes && client.beside.site == SiteId(0) => {
                self.remove(session, &name).await
            }
            (15, _) if !self.removes => {
                let word = self.new_file();
                session.append(&name.path, word.to_vec()).await?;
                self.acknowledged.borrow_mut().insert(word);
                Ok(())
            }
            _ => session.get(&name.path).await.map(|bytes| _ = check_order(&name.path, &bytes)),
        }
    }

    async fn play(&self, home: NodeId) {
        let (client, mut writer) = (open(self.sim, home).await, None);
        for _ in 0..CALLS {
            match self.call(&client, &mut writer).await {
                Ok(()) | Err(Error::NotFound(_)) => {}
                Err(error) => panic!("available: {error}"),
            }
            self.sim.sleep(self.sim.a_while(ms(400))).await;
        }
        client.session.close().await.unwrap();
    }

    async fn partition(&self) {
        let sim = self.sim;
        while !self.is_over.get() {
            let sites = sim.world().sites();
            let site = sim.pick(&sites);
            let apart = sim.world().isolate(site);
            sim.sleep(sim.a_while(ms(3000))).await;
            sim.world().heal(apart);
            sim.sleep(sim.a_while(ms(3000))).await;
        }
    }

    /// It does what the nodes do for writers that have ended, and then what `touch` does.
    async fn check_end(&self) {
        let session = open(self.sim, node(1, 0)).await.session;
        for (path, born) in self.written.take() {
            session.forward(&path, born).await.unwrap();
        }
        let mut found = BTreeSet::new();
        for file in files_of(&session).await.unwrap() {
            let names = open_file(&session, &file, None).await.unwrap().1;
            let bytes = session.get(&file.path).await.unwrap();
            for name in names {
                assert_eq!(session.get(&name.path).await.unwrap(), bytes, "links: {:?} differs", name.path);
            }
            found.extend(check_order(&file.path, &bytes));
        }
        assert_eq!(found, self.acknowledged.take(), "a write is lost, or left in a late file");
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "it only chooses the seeds")]
fn writes_through_open_files_stay_once_and_in_order() {
    let seeds = std::env::var("PLAIT_SEEDS").unwrap_or("0-23".into());
    let (first, last) = seeds.split_once('-').unwrap();
    for seed in first.parse().unwrap()..=last.parse().unwrap() {
        println!("seed {seed}");
        let sites = vec![if seed % 3 == 0 { THREE } else { BRIEF }; 2 + usize::from(seed % 4 == 0)];
        Sim::run(seed, &sites.clone(), Trace::Off, async move |sim| {
            sim.ignore_files();
            sim.sleep(ms(1500)).await;
            open(&sim, node(0, 0)).await.session.put("d/first", "").await.unwrap();
            sim.sleep(SOON).await;
            let (names, files, written, acknowledged, is_over) = Default::default();
            let game =
                Game { sim: &sim, removes: seed % 2 == 0, names, files, written, acknowledged, is_over };
            let players =
                (0..4).map(|number| game.play(node((number % sites.len()) as _, (number % 3) as _)));
            let playing = async {
                join_all(players).await;
                game.is_over.set(true);
            };
            join(playing, game.partition()).await;
            sim.sleep(AGES * 2).await;
            game.check_end().await;
        });
    }
}
