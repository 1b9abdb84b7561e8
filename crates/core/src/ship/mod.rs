//! Streams of a lane's batches from one node to another, within a site or between sites.

pub mod detour;
mod flight;
pub mod growth;
pub mod intake;
pub mod puller;
pub mod room;
pub mod shipper;
pub mod standby;
pub mod transit;
pub fn exp(name: &str) -> bool {
    static OFF: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("OFF").unwrap_or_default());
    !OFF.contains(name)
}
