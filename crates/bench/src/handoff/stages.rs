//! Where the time of acknowledgements and of visibility went, by the generators' clocks and the nodes' metrics.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures::future::join_all;
use plait_client::ClientConfig;
use plait_net::http;
use plait_net::tls::Dialer;
use serde::{Deserialize, Serialize};

use crate::{Latency, rounded};

const SCRAPING: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stages {
    /// From when a write was due until it was given to its session.
    pub send: Latency,
    /// From an acknowledgement until a watch or follow at another site reported the write.
    pub notice: Latency,
    /// The same for the busiest writers alone.
    pub notice_of_busiest: Latency,
    /// From then until the reader had checked its bytes.
    pub read: Latency,
    nodes: Page,
    /// For each of the nodes' stages, the node with the highest p99. For the others, the slowest write.
    slowest: BTreeMap<String, Slowest>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Slowest {
    pub ms: f64,
    pub place: String,
}

/// Nodes' histograms, by stage.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page(BTreeMap<String, Buckets>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Buckets {
    sum_s: f64,
    /// How many took no longer than each number of microseconds.
    within: BTreeMap<u64, i64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Stage {
    pub name: &'static str,
    pub count: u64,
    pub mean_ms: f64,
    pub p99_ms: f64,
    pub slowest: Option<Slowest>,
}

impl Page {
    /// Nothing from a node that does not answer: a run may have faults.
    pub async fn scrape(config: &ClientConfig, nodes: &[&String]) -> Vec<Option<Self>> {
        let get = async |node: &str| {
            let stream = Dialer::new(&config.identity).for_http().to_site(node, &config.site).await.ok()?;
            http::get_metrics(stream).await.ok().map(|text| Self::parse(&text))
        };
        join_all(nodes.iter().map(async |node| tokio::time::timeout(SCRAPING, get(node)).await.ok()?)).await
    }

    fn parse(text: &str) -> Self {
        let mut page = Self::default();
        for line in text.lines() {
            page.take_in(line);
        }
        page
    }

    fn take_in(&mut self, line: &str) -> Option<()> {
        let (series, value) = line.rsplit_once(' ')?;
        let label = |name| Some(series.split_once(name)?.1.split_once('"')?.0);
        let (metric, part) = series.split_once("_seconds_")?;
        let stage = if metric == "plait_ack" { "ack" } else { label("stage=\"")? };
        let buckets = self.0.entry(stage.into()).or_default();
        if part.starts_with("sum") {
            buckets.sum_s = value.parse().ok()?;
        } else {
            let bound = label("le=\"")?.parse::<f64>().ok()?;
            buckets.within.insert((bound * 1e6) as u64, value.parse().ok()?);
        }
        Some(())
    }

    /// What a node has counted since `before`, unless it has restarted and counted less.
    pub fn since(mut self, before: &Self) -> Option<Self> {
        self.add_times(before, -1);
        self.0.values().all(|buckets| buckets.within.values().all(|&count| count >= 0)).then_some(self)
    }

    pub fn add(&mut self, other: &Self) {
        self.add_times(other, 1);
    }

    fn add_times(&mut self, other: &Self, times: i64) {
        for (stage, other) in &other.0 {
            let own = self.0.entry(stage.clone()).or_default();
            own.sum_s += times as f64 * other.sum_s;
            other
                .within
                .iter()
                .for_each(|(&bound, count)| *own.within.entry(bound).or_default() += times * count);
        }
    }

    /// Its p99 is interpolated within a bucket, as Prometheus does.
    fn stage(&self, name: &'static str, metric: &str) -> Option<Stage> {
        let Buckets { sum_s, within } = self.0.get(metric)?;
        let count = *within.values().last().filter(|&&count| count > 0)? as f64;
        let points = || within.iter().map(|(&bound, &count)| (bound as f64, count as f64));
        let (from, below) = points().rfind(|point| point.1 < 0.99 * count).unwrap_or_default();
        let (to, upto) = points().find(|point| point.1 >= 0.99 * count)?;
        let width = if to < u64::MAX as f64 { to - from } else { 0.0 };
        let p99_ms = rounded((from + width * (0.99 * count - below) / (upto - below)) / 1e3);
        Some(Stage {
            name,
            count: count as u64,
            mean_ms: rounded(1e3 * sum_s / count),
            p99_ms,
            slowest: None,
        })
    }
}

impl Stages {
    pub fn add(&mut self, other: &Self) {
        self.send.add(&other.send);
        self.notice.add(&other.notice);
        self.notice_of_busiest.add(&other.notice_of_busiest);
        self.read.add(&other.read);
        self.nodes.add(&other.nodes);
        other.slowest.iter().for_each(|(stage, it)| self.note_slowest(stage, it.ms, || it.place.clone()));
    }

    pub fn add_node(&mut self, address: &str, page: &Page) {
        self.nodes.add(page);
        for (metric, stage) in page.0.keys().filter_map(|metric| Some((metric, page.stage("", metric)?))) {
            self.note_slowest(metric, stage.p99_ms, || format!("p99 at {address}"));
        }
    }

    /// Takes in how long a write took to be noticed at one site, and then to be read.
    pub fn add_write(
        &mut self,
        (notice, read): (Duration, Duration),
        is_busiest: bool,
        way: impl Fn() -> String,
    ) {
        self.notice.record(notice);
        if is_busiest {
            self.notice_of_busiest.record(notice);
        }
        self.read.record(read);
        for (stage, time) in [("notice", notice), ("read", read)] {
            self.note_slowest(stage, rounded(1e3 * time.as_secs_f64()), &way);
        }
    }

    fn note_slowest(&mut self, stage: &str, ms: f64, place: impl Fn() -> String) {
        if self.slowest.get(stage).is_none_or(|slowest| ms > slowest.ms) {
            self.slowest.insert(stage.into(), Slowest { ms, place: place() });
        }
    }

    /// Those that were timed, in the order in which a write passes them.
    pub fn list(&self, ack: &Latency) -> Vec<Stage> {
        let slowest = |key: &str| self.slowest.get(key).cloned();
        let timed = |name, key, waits: &Latency| {
            let (count, mean_ms, p99_ms) = (waits.count(), waits.mean_ms(), waits.ms(0.99));
            (count > 0).then(|| Stage { name, count, mean_ms, p99_ms, slowest: slowest(key) })
        };
        let at_nodes =
            |name, metric| Some(Stage { slowest: slowest(metric), ..self.nodes.stage(name, metric)? });
        let stages = [
            timed("due to acknowledged", "", ack),
            timed("due to sent", "", &self.send),
            at_nodes("in the home node", "ack"),
            at_nodes("batch to own sync", "own_sync"),
            at_nodes("batch to sealed", "own_seal"),
            timed("acknowledged to noticed", "notice", &self.notice),
            timed("that for the busiest writers", "", &self.notice_of_busiest),
            at_nodes("sealed to shipped", "ship_wait"),
            at_nodes("shipped to confirmed", "ship_confirm"),
            at_nodes("written to sealed elsewhere", "remote_age"),
            at_nodes("arrived to sealed there", "remote_seal"),
            at_nodes("sealed to published there", "remote_publish"),
            timed("noticed to read", "read", &self.read),
        ];
        stages.into_iter().flatten().collect()
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:<28} mean {:7.1} ms, p99 {:7.1} ms", self.name, self.mean_ms, self.p99_ms)?;
        self.slowest.iter().try_for_each(|Slowest { ms, place }| write!(f, ", slowest {ms:.0} ms ({place})"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(sum: f64, counts: [u32; 3]) -> Page {
        let bucket = |(le, count)| format!("plait_stage_seconds_bucket{{le=\"{le}\",stage=\"s\"}} {count}\n");
        let buckets: String = ["0.001", "0.003", "+Inf"].into_iter().zip(counts).map(bucket).collect();
        Page::parse(&format!("# HELP x\nplait_stage_seconds_sum{{stage=\"s\"}} {sum}\n{buckets}"))
    }

    #[test]
    fn a_stage_has_only_what_was_counted_between_two_scrapes() {
        let (before, after) = (page(9.0, [0, 0, 1]), page(9.1, [98, 100, 101]));
        let stage = after.clone().since(&before).unwrap().stage("name", "s").unwrap();
        assert_eq!((stage.count, stage.mean_ms, stage.p99_ms), (100, 1.0, 2.0));
        assert!(before.since(&after).is_none());
    }
}
