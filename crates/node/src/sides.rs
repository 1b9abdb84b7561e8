//! Side links: a thread that often needs another node for small reads opens a connection of its own to it.
//!
//! Such a read then wakes no other thread here, and takes neither node's lock. Whatever a link fails to do,
//! the state machine does.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use plait_core::{FastPath, Input, Taken, Unfinished};
use plait_model::NodeId;
use plait_model::topology::ZoneId;
use plait_net::frame::{Reader, Writer};
use plait_net::tls::Stream;
use plait_protocol::wire::side::{Help, SideRequest};
use plait_protocol::wire::{Opening, ZoneRoute};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use crate::gateway;
use crate::naps::Caller;
use crate::shared::{Outgoing, Shared};
use crate::threads::let_others_run;

/// A link opens when a thread could have used it this often in a [`PERIOD`], and closes at a quarter of that.
/// So a thread has few, however large the site.
const WORTHWHILE: u32 = 100;
const PERIOD: Duration = Duration::from_millis(500);
/// A link closes when it has owed an answer, and given none, for between one and two of these.
const SILENCE: Duration = Duration::from_millis(50);
/// How many reads a link has under way, and how many more may wait for it.
const WINDOW: usize = 128;

struct Waiting {
    read: Unfinished,
    replier: UnboundedSender<Outgoing>,
}

type Queue = mpsc::Receiver<(SideRequest, Waiting)>;

enum Side {
    /// How often it was missed, since when.
    Closed(u32, Instant),
    Opening,
    Open(mpsc::Sender<(SideRequest, Waiting)>),
}

thread_local! {
    /// A runtime has one thread, so a link's task stays with its entry.
    static SIDES: RefCell<FxHashMap<(ZoneId, NodeId), Side>> = RefCell::default();
}

/// Passes what a fast path left to a side link, or else gives it back.
pub fn offer(
    shared: &Arc<Shared>,
    fast_path: &FastPath,
    input: Input,
    replier: &UnboundedSender<Outgoing>,
) -> Option<Input> {
    let Input::Unfinished(read) = input else { return Some(input) };
    let Some((node, side_request)) = fast_path.side_request(&read) else {
        return Some(Input::Unfinished(read));
    };
    SIDES.with_borrow_mut(|sides| {
        let side = sides.entry((shared.zone, node)).or_insert_with(|| Side::Closed(0, Instant::now()));
        match side {
            Side::Open(queue) => {
                if let Ok(room) = queue.try_reserve() {
                    room.send((side_request, Waiting { read, replier: replier.clone() }));
                    return None;
                }
            }
            Side::Closed(_, since) if since.elapsed() > PERIOD => *side = Side::Closed(1, Instant::now()),
            Side::Closed(missed @ ..WORTHWHILE, _) => *missed += 1,
            Side::Closed(..) => {
                *side = Side::Opening;
                tokio::spawn(run(shared.clone(), node));
            }
            Side::Opening => {}
        }
        Some(Input::Unfinished(read))
    })
}

async fn run(shared: Arc<Shared>, node: NodeId) {
    let ((sender, mut queue), mut asked) = (mpsc::channel(WINDOW), VecDeque::new());
    let carrying = async {
        let stream = timeout(PERIOD, open(&shared, node)).await??;
        SIDES.with_borrow_mut(|sides| sides.insert((shared.zone, node), Side::Open(sender)));
        carry(&shared, stream, &mut queue, &mut asked).await
    };
    if let Err(error) = carrying.await {
        tracing::debug!(%node, %error, "lost a side link");
    }
    queue.close();
    let left = asked.into_iter().chain(std::iter::from_fn(|| Some(queue.try_recv().ok()?.1)));
    shared.handle(left.map(|waiting| Input::Unfinished(waiting.read)));
    sleep(PERIOD).await;
    SIDES.with_borrow_mut(|sides| sides.remove(&(shared.zone, node)));
}

async fn open(shared: &Shared, node: NodeId) -> io::Result<Stream> {
    let zone =
        shared.zone.is_placed().then_some(ZoneRoute { zone: shared.zone, from: node.site, to: node.site });
    let hops = shared.router.hops(NodeId { site: shared.router.me.site, ..node }, 0);
    let mut stream = shared.router.connect(hops).await?;
    gateway::open(&mut stream, plait_protocol::wire::VERSION, shared.router.origin(), zone, Opening::Side)?
        .flush()
        .await?;
    Reader::new(&mut stream).next::<Help>().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(stream)
}

/// `Ok` once the link is no longer worth having.
async fn carry(
    shared: &Arc<Shared>,
    stream: Stream,
    queue: &mut Queue,
    asked: &mut VecDeque<Waiting>,
) -> io::Result<()> {
    let (input, output) = tokio::io::split(stream);
    let (mut input, mut output) = (Reader::new(input), Writer::new(output));
    let mut ticks = interval(SILENCE);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut unsent, mut owed, mut helped, mut since) = (false, false, 0, Instant::now());
    loop {
        tokio::select! {
            biased;
            flushed = output.flush(), if unsent => unsent = flushed.map(|()| false)?,
            help = input.next() => {
                let help = help?.ok_or(io::ErrorKind::UnexpectedEof)?;
                resume(shared, asked.pop_front().ok_or(io::ErrorKind::InvalidData)?, help);
                (owed, helped) = (false, helped + 1);
            }
            _ = ticks.tick() => {
                if std::mem::replace(&mut owed, !asked.is_empty()) {
                    return Err(io::ErrorKind::TimedOut.into());
                } else if since.elapsed() >= PERIOD {
                    if std::mem::take(&mut helped) < WORTHWHILE / 4 {
                        return Ok(());
                    }
                    since = Instant::now();
                }
            }
            mut next = queue.recv(), if asked.len() < WINDOW => {
                let_others_run().await;
                while let Some((side_request, waiting)) = next {
                    asked.push_back(waiting);
                    output.push(&side_request)?;
                    next = (asked.len() < WINDOW).then(|| queue.try_recv().ok()).flatten();
                }
                unsent = true;
            }
        }
    }
}

fn resume(shared: &Arc<Shared>, Waiting { read, replier }: Waiting, help: Help) {
    shared.threads.busy_poll.note_read();
    let Some(local) = shared.at_hand() else { return shared.handle([Input::Unfinished(read)]) };
    match local.fast_path().resume(&local, read, help) {
        Taken::Answered(reply) => drop(replier.send((reply, 0))),
        Taken::Passed(passed) => {
            if let Some(input) = offer(shared, local.fast_path(), passed.into(), &replier) {
                shared.handle([input]);
            }
        }
    }
}

/// The other end of a link.
pub async fn help(shared: Arc<Shared>, node: NodeId, stream: Stream) -> io::Result<()> {
    let (input, output) = tokio::io::split(stream);
    let (mut input, mut output) = (Reader::new(input), Writer::new(output));
    output.push(&Help::default())?;
    let mut caller = Caller::default();
    loop {
        output.flush().await?;
        caller.answered(Instant::now());
        let Some(first) = input.next().await? else { return Ok(()) };
        caller.asked(&shared.threads.naps, Instant::now());
        shared.threads.busy_poll.note_read();
        let (mut next, local) = (Some(first), shared.at_hand());
        while let Some(side_request) = next {
            let help = local.as_ref().map(|local| local.fast_path().help(local, node, side_request));
            output.push(&help.unwrap_or_default())?;
            next = if output.has_room() { input.buffered()? } else { None };
        }
    }
}
