//! What a call that reads whole files has asked other sites.

use pyo3::prelude::*;

#[pyclass(frozen, module = "plait._native")]
pub struct Asked(pub plait_client::Asked);

#[pymethods]
impl Asked {
    #[new]
    fn new() -> Self {
        Self(plait_client::Asked::default())
    }

    fn starts_over(&self) -> bool {
        self.0.starts_over()
    }
}
