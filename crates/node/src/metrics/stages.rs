//! The histograms that the node keeps of its batches' stages.

use std::fmt;

use plait_core::{Stages, Timing};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

#[derive(Debug)]
struct Histograms(Stages);

impl EncodeMetric for Histograms {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0
            .named()
            .into_iter()
            .try_for_each(|(name, timing)| encode(encoder.encode_family(&[("stage", name)])?, timing))
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

fn encode(mut encoder: MetricEncoder, timing: &Timing) -> fmt::Result {
    let buckets = timing
        .buckets()
        .map(|(bound, count)| (bound.map_or(f64::INFINITY, |it| it.as_micros() as f64 / 1e6), count));
    let count = timing.buckets().map(|(_, count)| count).sum();
    encoder.encode_histogram::<NoLabelSet>(
        timing.sum.as_secs_f64(),
        count,
        &buckets.collect::<Vec<_>>(),
        None,
    )
}

pub fn register(registry: &mut Registry, stages: Stages) {
    registry.register("stage_seconds", "How long batches took over each stage", Histograms(stages));
}
