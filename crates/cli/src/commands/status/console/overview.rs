//! The console's first view: what needs attention, the sites and their links, and the nodes.

use std::time::Duration;

use bytesize::ByteSize;
use maud::{Html, html};
use plait_model::status::{LinkStatus, NodeStatus, Status};

use super::super::health::{self, Problem};
use super::super::{floor, view};
use super::page::{Links, table};
use super::sampler::{KEPT, Observed, Sample};

/// An older status is not shown, and a chart has a gap where samples are further apart.
const STALE_AFTER: Duration = Duration::from_secs(10);

pub fn draw(links: &Links, observed: &Observed) -> Html {
    let (status, silence) = (&observed.status, observed.at.elapsed());
    if silence > STALE_AFTER {
        return html! { p.bad { (status.site) " has not answered for " (silence.as_secs()) " s." } };
    }
    let own = html! {
        td { (status.site) }
        td colspan="4" { "this site, " @if status.caught_up { "caught up" } @else { "not caught up" } }
        td { (rate_chart(observed, &status.site)) }
    };
    let sites = [own].into_iter().chain(status.links.iter().map(|it| link(observed, it)));
    html! {
        section #attention { h2 { "Needs attention" } (attention(links, observed)) }
        section #sites {
            h2 { "Sites" }
            (table(&["Site", "Link", "To receive", "To send", "Lag, last 5 min", "Its writes that show here, last 5 min"], sites))
        }
        section #nodes {
            h2 { "Nodes" }
            (table(&["Node", "Address", "State", "Holds", "Free", "Disk", "Shards"], status.nodes.iter().map(node)))
        }
        section {
            h2 { "Space" }
            pre { (floor::describe(&status.floor)) "\nunflushed: " (ByteSize(status.unflushed_bytes)) }
        }
    }
}

fn attention(links: &Links, Observed { status, topology, placed_topologies, .. }: &Observed) -> Html {
    let own: Vec<_> = health::problems(status, topology).collect();
    let mut placed = Vec::new();
    for it in status.placed.iter().filter(|it| it.is_here) {
        let theirs = match it.status.as_ref().zip(placed_topologies.get(&it.placement)) {
            Some((status, topology)) => health::problems(status, topology).collect(),
            None => vec![Problem::new("the site does not answer", "Run `plait health`.")],
        };
        let new = theirs.iter().filter(|problem| own.iter().all(|known| known.what != problem.what));
        placed.extend(new.map(|problem| Problem::new(health::of_placed(it, &problem.what), problem.remedy)));
    }
    let uncounted = (status.publishing && status.conflicts.is_none()).then(|| {
        Problem::new("conflicts are not all counted yet", "`plait conflicts CONTAINER` lists them all.")
    });
    let problems = own.into_iter().chain(placed).chain(lost_writes(status)).chain(uncounted);
    let problems = problems
        .map(|Problem { what, remedy }| html! { td.bad { (with_code(&what)) } td { (with_code(remedy)) } });
    let conflicts = status.conflicts_in.iter().map(|(container, count)| {
        html! {
            td.bad { "files that two sites changed in " (container) ": " (count) }
            td { a href=(links.to("conflicts", container, b"")) { "See the conflicts" } }
        }
    });
    let rows: Vec<_> = problems.chain(conflicts).collect();
    html! { @if rows.is_empty() { p.good { "Nothing." } } @else { (table(&["What", "What to do"], rows)) } }
}

fn lost_writes(status: &Status) -> Option<Problem> {
    view::may_have_lost_writes(status)
        .then(|| Problem::new("some writes are kept but do not show", view::SEE_LOST))
}

fn with_code(text: &str) -> Html {
    html! { @for (number, part) in text.split('`').enumerate() { @if number % 2 == 1 { code { (part) } } @else { (part) } } }
}

fn link(observed: &Observed, link: &LinkStatus) -> Html {
    let [site, state, _, to_receive, to_send] = view::link(link);
    html! {
        td { (site) } td.bad[!link.reachable || link.is_one_way] { (state) } td { (to_receive) } td { (to_send) }
        td { (chart(observed, |sample| sample.lags.get(&site).copied(), |lag| format!("{lag:.2} s"))) }
        td { (rate_chart(observed, &site)) }
    }
}

fn node(node: &NodeStatus) -> Html {
    let [name, address, state, held, free, shards] = view::node(node);
    html! {
        td { (name) } td { (address) } td.bad[state != "up"] { (state) } td { (held) } td { (free) }
        td { @if node.up { meter max=(node.total_bytes) value=(node.total_bytes.saturating_sub(node.free_bytes)) {} } }
        td { (shards) }
    }
}

fn rate_chart(observed: &Observed, site: &str) -> Html {
    chart(observed, |sample| sample.rates.get(site).copied(), |rate| format!("{}/s", ByteSize(rate as u64)))
}

/// Its height is that of the highest value.
fn chart(observed: &Observed, value: impl Fn(&Sample) -> Option<f64>, show: impl Fn(f64) -> String) -> Html {
    let known: Vec<_> =
        observed.samples.iter().filter_map(|it| Some((observed.at - it.at, value(it)?))).collect();
    let top = known.iter().map(|&(_, value)| value).fold(f64::MIN_POSITIVE, f64::max);
    let point = |(age, value): &(Duration, f64)| {
        format!("{:.3},{:.3} ", 1.0 - age.div_duration_f64(KEPT), 1.0 - value / top)
    };
    let now = observed.samples.back().and_then(value).map_or("unknown".into(), &show);
    html! {
        figure {
            svg viewBox="0 0 1 1" preserveAspectRatio="none" {
                @for stretch in known.chunk_by(|(older, _), (newer, _)| *older - *newer < STALE_AFTER) {
                    polyline points=(stretch.iter().map(point).collect::<String>()) {}
                }
            }
            figcaption { (now) small { "peak " (show(top)) } }
        }
    }
}
