//! A site's status, for people.

use bytesize::ByteSize;
use plait_model::query::Voided;
use plait_model::status::{Ended, HeldBack, LinkStatus, NodeStatus, Status};
use plait_model::topology::MemberState;

use super::{floor, placed};
use crate::show::{self, Escaped, table};

/// A larger site lists only the nodes that need attention.
const ROWS: usize = 10;
pub const SEE_LOST: &str = "`plait lost CONTAINER` lists the writes that do not show, and copies them out.";

/// What matters most comes first, in case the terminal is short. With `all`, no list is cut.
pub fn describe(status: &Status, all: bool) -> String {
    let most = if all { usize::MAX } else { ROWS };
    let mut parts = vec![summary(status)];
    if !status.links.is_empty() {
        parts.push(table(["SITE", "LINK", "LAG", "TO RECEIVE", "TO SEND"], status.links.iter().map(link)));
    }
    parts.extend(placed::describe(status));
    for (heading, nodes) in [
        ("SILENT, AND MAY HOLD THE ONLY COPY OF A WRITE", &status.hiding),
        ("SILENT SINCE ANOTHER SITE RESTARTED OR WAS RETIRED", &status.unheard),
    ] {
        if !nodes.is_empty() {
            parts.push(
                table([heading], nodes.iter().take(most).map(|node| [node.clone()]))
                    + &rest(nodes.len(), most),
            );
        }
    }
    if !status.held_back.is_empty() {
        parts.push(held_back(status.held_back.iter().take(most)) + &rest(status.held_back.len(), most));
    }
    for (heading, logs) in [("STRANDED: HOME", &status.stranded), ("DROPPED: HOME", &status.dropped)] {
        if !logs.is_empty() {
            parts.push(logs_under(heading, logs.iter().take(most)) + &rest(logs.len(), most));
        }
    }
    if !status.unshown.is_empty() {
        let rows = status.unshown.iter().take(most).map(|log| {
            [
                Escaped(log.principal.as_bytes()).to_string(),
                log.node.clone(),
                format!("{}:{}", log.lane, log.log),
            ]
        });
        parts.push(
            table(["UNSHOWN, AS REVOKED", "HOME", "LOG TO ADMIT"], rows) + &rest(status.unshown.len(), most),
        );
    }
    for (heading, gaps) in
        [("MISSING FROM LANE", &status.missing), ("GAP NEAR THE END OF LANE", &status.gaps)]
    {
        if !gaps.is_empty() {
            let rows = gaps
                .iter()
                .take(most)
                .map(|gap| [gap.lane.clone(), gap.from.to_string(), gap.to.to_string()]);
            parts.push(table([heading, "START", "END"], rows) + &rest(gaps.len(), most));
        }
    }
    if !status.ended.is_empty() {
        let row = |it: &Ended| {
            let missing = it.missing.iter().map(|gap| gap.to - gap.from).sum();
            [it.lane.clone(), ByteSize(missing).to_string(), ByteSize(it.unindexed_bytes).to_string()]
        };
        let rows = status.ended.iter().take(most).map(row);
        parts.push(
            table(["ENDED LANE", "NOT AWAITED", "UNREAD BEHIND THAT"], rows)
                + &rest(status.ended.len(), most),
        );
    }
    let [void, unsaved] = [&status.voided, &status.unsaved].map(|it| it.as_deref().unwrap_or_default());
    let (displaced, gone): (Vec<_>, Vec<_>) = void.iter().cloned().partition(|it| it.is_displaced);
    for (heading, files) in [
        (["GONE WHILE OPEN", "VOID WRITES", "LAST"], &gone[..]),
        (["REPLACED UNSEEN", "FILES", "WHEN"], &displaced),
        (["NOT SAVED", "FILES", "WHEN"], unsaved),
    ] {
        if !files.is_empty() {
            parts.push(table(heading, files.iter().take(most).map(voided)) + &rest(files.len(), most));
        }
    }
    if !status.conflicts_in.is_empty() {
        let rows =
            status.conflicts_in.iter().take(most).map(|(name, count)| [name.clone(), count.to_string()]);
        parts.push(
            table(["CONFLICTS IN", "PATHS"], rows)
                + &rest(status.conflicts_in.len(), most)
                + "\n`plait conflicts CONTAINER` lists them.",
        );
    }
    if status.declared_bytes > 0 {
        parts.push(format!("DECLARED LOST: {} that writes still name", ByteSize(status.declared_bytes)));
    }
    if may_have_lost_writes(status) {
        parts.push(SEE_LOST.into());
    }
    let mut nodes: Vec<_> = status.nodes.iter().collect();
    if nodes.len() > most {
        nodes.retain(|node| state(node) != "up" || !node.building_shards.is_empty());
        nodes.sort_by_key(|node| (node.up, node.has_room));
    }
    if !nodes.is_empty() {
        let rows = nodes.iter().copied().take(most).map(node);
        parts.push(
            table(["NODE", "ADDRESS", "STATE", "HOLDS", "FREE", "SHARDS"], rows) + &rest(nodes.len(), most),
        );
    }
    parts.push(floor::describe(&status.floor));
    parts.join("\n\n")
}

pub fn may_have_lost_writes(status: &Status) -> bool {
    let files: usize = [&status.voided, &status.unsaved].into_iter().flatten().map(Vec::len).sum();
    files + status.stranded.len() + status.dropped.len() + status.unshown.len() > 0
        || status.declared_bytes > 0
}

fn voided(Voided { container, path, writes, time, .. }: &Voided) -> [String; 3] {
    [format!("{container}/{}", Escaped(path.as_bytes())), writes.to_string(), show::time(*time as i64)]
}

fn rest(count: usize, shown: usize) -> String {
    match count.saturating_sub(shown) {
        0 => String::new(),
        more => format!("\nand {more} more; --all lists them"),
    }
}

pub fn verdict(status: &Status) -> String {
    let verdict = match (status.waiting, status.publishing, status.caught_up) {
        (Some(waiting), ..) => &format!("NO VIEWS: {waiting}"),
        (None, false, _) => "NOT PUBLISHING: views stand still until a majority of its nodes is up",
        (None, true, true) => "caught up",
        (None, true, false) => "not caught up",
    };
    verdict.into()
}

fn summary(status: &Status) -> String {
    let verdict =
        verdict(status) + if status.placed_only { " (it keeps only placed containers)" } else { "" };
    let alone = if status.links.is_empty() && !status.placed_only {
        " (this is the only site, so there is nowhere to flush to)"
    } else {
        ""
    };
    let up = || status.nodes.iter().filter(|node| node.up);
    let free = up().map(|node| node.free_bytes);
    let (least, free) = (ByteSize(free.clone().min().unwrap_or(0)), ByteSize(free.sum()));
    let rows = [
        (
            "nodes",
            format!(
                "{} of {} up, with {free} free; the fullest has {least}",
                up().count(),
                status.nodes.len()
            ),
        ),
        ("cutter", status.cutter.clone()),
        ("topology", format!("version {}", status.topology_version)),
        ("unflushed", format!("{}{alone}", ByteSize(status.unflushed_bytes))),
        ("short of copies", ByteSize(status.short_of_copies_bytes).to_string()),
        ("index", if status.index_complete { "complete" } else { "short of replicas" }.into()),
    ];
    let add = |text, (name, value): &(&str, String)| format!("{text}\n  {name:17}{value}");
    rows.iter().fold(format!("site {}: {verdict}", status.site), add)
}

fn state(node: &NodeStatus) -> String {
    let mut state = String::from(if node.up { "up" } else { "DOWN" });
    state += if node.state == MemberState::Draining { ", draining" } else { "" };
    state += if node.up && !node.has_room { ", FULL" } else { "" };
    state
}

pub fn node(node: &NodeStatus) -> [String; 6] {
    let building = node.building_shards.iter().map(|shard| format!("{shard}(building)"));
    let shards: Vec<_> = node.ready_shards.iter().cloned().chain(building).collect();
    let bytes = |bytes| if node.up { ByteSize(bytes).to_string() } else { "-".into() };
    let (held, free) = (bytes(node.held_bytes), bytes(node.free_bytes));
    [node.name.clone(), node.address.clone(), state(node), held, free, shards.join(" ")]
}

pub fn link(link: &LinkStatus) -> [String; 5] {
    let state = match link.silent_s {
        _ if link.is_one_way => "ONE WAY".into(),
        _ if link.reachable => "up".into(),
        Some(silent) => format!("SILENT for {silent:.0} s"),
        None => "NOT HEARD".into(),
    };
    let lag = link.lag_s.map_or("unknown".into(), |lag| format!("{lag:.2} s"));
    let to_receive = match link.lag_bytes {
        bytes if link.reachable => ByteSize(bytes).to_string(),
        0 => "unknown".into(),
        bytes => format!("{} or more", ByteSize(bytes)),
    };
    let to_send =
        if link.silent_s.is_some() { ByteSize(link.lead_bytes).to_string() } else { "unknown".into() };
    [link.site.clone(), state, lag, to_receive, to_send]
}

pub fn held_back<'a>(logs: impl Iterator<Item = &'a HeldBack>) -> String {
    logs_under("HELD BACK: HOME", logs)
}

fn logs_under<'a>(heading: &str, logs: impl Iterator<Item = &'a HeldBack>) -> String {
    let row = |log: &HeldBack| {
        let awaited =
            log.waits_for.iter().map(|on| format!("{} (lane {} at {})", on.node, on.lane, on.offset));
        let bytes = log
            .lacks
            .first()
            .map(|gap| format!("freed bytes that no site has (lane {} at {})", gap.lane, gap.from));
        let awaited =
            awaited.chain(bytes).reduce(|all, next| all + ", " + &next).unwrap_or("not known yet".into());
        let (number, at, time) = (log.log.to_string(), log.at.to_string(), format!("{:.0} s", log.held_s));
        [log.node.clone(), log.lane.clone(), number, at, time, awaited]
    };
    table([heading, "LANE", "LOG", "POSITION", "FOR", "WAITS FOR"], logs.map(row))
}

#[cfg(test)]
mod tests {
    use plait_model::status::Awaited;

    use super::super::tests::{healthy, words};
    use super::*;

    #[test]
    fn a_log_that_is_held_back_shows_its_position_and_what_it_waits_for() {
        let waits_for = vec![Awaited { node: "arden-0".into(), lane: "a".into(), offset: 50 }];
        let log = HeldBack {
            node: "brisk-1".into(),
            lane: "b".into(),
            log: 7,
            container: None,
            at: 300,
            held_s: 12.2,
            lacks: Vec::new(),
            waits_for,
        };
        assert_eq!(words(&held_back([log].iter())), ["brisk-1 b 7 300 12 s arden-0 (lane a at 50)"]);
    }

    #[test]
    fn a_large_site_fits_one_screen_and_shows_its_worst_nodes() {
        let mut status = healthy(333);
        assert!(describe(&status, false).lines().count() < 20);
        status.nodes[..100].iter_mut().for_each(|node| node.has_room = false);
        status.nodes[300].up = false;
        let text = describe(&status, false);
        assert!(text.lines().count() < 30, "{text}");
        assert!(
            ["332 of 333 up", "arden-300", "and 91 more"].iter().all(|part| text.contains(part)),
            "{text}"
        );
        assert!(describe(&status, true).contains("arden-332"));
    }

    #[test]
    fn only_a_site_that_may_have_lost_writes_points_to_them() {
        let points =
            |declared_bytes| describe(&Status { declared_bytes, ..healthy(3) }, false).contains("plait lost");
        assert!(points(1) && !points(0));
    }

    #[test]
    fn a_silent_site_never_shows_nothing_to_receive() {
        let silent = LinkStatus { reachable: false, silent_s: Some(9.0), ..healthy(3).links.remove(0) };
        assert_eq!(link(&silent)[3], "unknown");
    }
}
