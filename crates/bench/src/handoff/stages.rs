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
    /// From then until the reader had checked its bytes.
    pub read: Latency,
    pub nodes: Page,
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
        Some(Stage { name, count: count as u64, mean_ms: rounded(1e3 * sum_s / count), p99_ms })
    }
}

impl Stages {
    pub fn add(&mut self, other: &Self) {
        self.send.add(&other.send);
        self.notice.add(&other.notice);
        self.read.add(&other.read);
        self.nodes.add(&other.nodes);
    }

    /// Those that were timed, in the order in which a write passes them.
    pub fn list(&self, ack: &Latency) -> Vec<Stage> {
        let timed = |name, waits: &Latency| {
            let stage =
                Stage { name, count: waits.count(), mean_ms: waits.mean_ms(), p99_ms: waits.ms(0.99) };
            (stage.count > 0).then_some(stage)
        };
        let stages = [
            timed("due to acknowledged", ack),
            timed("due to sent", &self.send),
            self.nodes.stage("in the home node", "ack"),
            self.nodes.stage("batch to own sync", "own_sync"),
            self.nodes.stage("batch to sealed", "own_seal"),
            timed("acknowledged to noticed", &self.notice),
            self.nodes.stage("written to sealed elsewhere", "remote_age"),
            self.nodes.stage("arrived to sealed there", "remote_seal"),
            self.nodes.stage("sealed to published there", "remote_publish"),
            timed("noticed to read", &self.read),
        ];
        stages.into_iter().flatten().collect()
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:<28} mean {:7.1} ms, p99 {:7.1} ms", self.name, self.mean_ms, self.p99_ms)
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
