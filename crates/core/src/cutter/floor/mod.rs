//! The cutter's part in raising the floor. [`crate::floor`] has the steps.

mod abandoned;
mod archivist;
mod catalog;
mod reviser;
mod scene;
mod site;
mod surveyor;

pub use scene::Scene;
pub use surveyor::Surveyor;
