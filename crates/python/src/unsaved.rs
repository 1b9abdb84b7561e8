//! What Python code cannot do itself about a write that may not be saved.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, Once};
use std::{process, ptr};

use pyo3::exceptions::PyTypeError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyTuple, PyType};

/// A method that leaves any exception that ends it, except a `TypeError`, in its object's `_cut`.
///
/// A `try` in the method would miss an interrupt that lands on its first instruction.
#[pyclass(frozen, module = "plait._native")]
pub struct Watched(Py<PyAny>);

fn method_type(py: Python<'_>) -> PyResult<&Bound<'_, PyType>> {
    static METHOD: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    METHOD.import(py, "types", "MethodType")
}

#[pymethods]
impl Watched {
    #[new]
    fn new(py: Python<'_>, method: Py<PyAny>) -> PyResult<Self> {
        // The first call may come at the interpreter's end, when nothing can be imported.
        crate::errors::module(py)?;
        method_type(py).map(|_| Self(method))
    }

    fn __get__<'py>(
        this: Bound<'py, Self>,
        object: Option<Bound<'py, PyAny>>,
        _class: Option<Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        match object {
            Some(object) => method_type(this.py())?.call1((this, object)),
            None => Ok(this.into_any()),
        }
    }

    /// Its name and its text are the method's.
    fn __getattr__(&self, py: Python<'_>, name: &str) -> PyResult<Py<PyAny>> {
        self.0.getattr(py, name)
    }

    #[pyo3(signature = (*args, **options))]
    fn __call__<'py>(
        &self,
        args: &Bound<'py, PyTuple>,
        options: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = args.py();
        self.0.bind(py).call(args, options).or_else(|error| {
            if !error.is_instance_of::<PyTypeError>(py) {
                args.get_item(0)?.setattr(intern!(py, "_cut"), error.value(py))?;
            }
            Err(error)
        })
    }
}

/// The process and the name of each. Only a holder of the GIL waits for this lock, so it is free at a fork.
static OWED: Mutex<BTreeMap<u64, (u32, String)>> = Mutex::new(BTreeMap::new());

thread_local! {
    static COLLECTION: Cell<Option<(u64, usize)>> = const { Cell::new(None) };
}

/// For `gc.callbacks`, where a callback in Python could swallow a Ctrl-C.
#[pyfunction]
pub fn note_collection(phase: &str, _info: &Bound<'_, PyAny>) {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    let matters = phase == "start" && OWED.try_lock().is_ok_and(|owed| !owed.is_empty());
    // SAFETY: the caller holds the GIL, and only the frame's address is used.
    COLLECTION
        .set(matters.then(|| (NEXT.fetch_add(1, Relaxed), unsafe { pyo3::ffi::PyEval_GetFrame() }.addr())));
}

/// The number of the garbage collection that this thread is running, and the `id` of the frame that it interrupted.
#[pyfunction]
pub fn collection() -> Option<(u64, usize)> {
    COLLECTION.get()
}

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    fn exit(status: c_int) -> !;
}

/// Whether the process owes anything. If so, it says what.
#[pyfunction]
pub fn report_debts() -> bool {
    let Ok(owed) = OWED.try_lock() else { return false };
    let mut names = owed.values().filter(|(pid, _)| *pid == process::id()).map(|(_, name)| name);
    let Some(first) = names.next() else { return false };
    let more = match names.count() {
        0 => String::new(),
        count => format!(" and {count} more"),
    };
    let _ =
        writeln!(std::io::stderr(), "plait: not saved, for want of a close() that succeeded: {first}{more}");
    true
}

/// Runs after the interpreter's last finaliser, so it cuts nothing short.
extern "C" fn fail_if_owing(status: c_int, _: *mut c_void) {
    let are_saved = crate::output::deferred::end(status == 0);
    if status == 0 && (report_debts() || !are_saved) {
        // SAFETY: glibc lets a handler call it. The other handlers still run, and the last status counts.
        unsafe { exit(1) }
    }
}

/// Until [`settle`] is given the result, the process does not exit with 0.
#[pyfunction]
pub fn owe(name: String) -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    static HANDLER: Once = Once::new();
    // SAFETY: Python never unloads a module, so the handler stays valid.
    HANDLER.call_once(|| _ = unsafe { on_exit(fail_if_owing, ptr::null_mut()) });
    let debt = NEXT.fetch_add(1, Relaxed);
    OWED.lock().expect("no holder panics").insert(debt, (process::id(), name));
    debt
}

/// `None` settles all.
#[pyfunction]
pub fn settle(debt: Option<u64>) {
    let mut owed = OWED.lock().expect("no holder panics");
    match debt {
        Some(debt) => drop(owed.remove(&debt)),
        None => owed.clear(),
    }
}
