//! The cutter's part in raising the floor. [`crate::floor`] has the steps.

mod abandoned;
mod catalog;
mod history_limiter;
mod revision_maker;
mod scene;
mod site;
mod surveyor;

pub use scene::Scene;
pub use surveyor::Surveyor;
