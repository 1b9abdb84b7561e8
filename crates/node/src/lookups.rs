//! The threads for index queries that are not quick. Containers take turns, and none gets all the threads.

use std::collections::VecDeque;

use parking_lot::Mutex;
use plait_model::Container;

struct Tenant<T> {
    /// `None` for the node's own work.
    container: Option<Container>,
    queue: VecDeque<T>,
    running: usize,
}

pub struct Turns<T> {
    threads: usize,
    /// Those that have work, the next in front.
    tenants: Mutex<VecDeque<Tenant<T>>>,
}

impl<T> Turns<T> {
    pub fn new(threads: usize) -> Self {
        Self { threads, tenants: Mutex::default() }
    }

    /// Gives the job that should start now, if any.
    pub fn add(&self, container: Option<Container>, job: T) -> Option<(Option<Container>, T)> {
        let tenants = &mut *self.tenants.lock();
        match tenants.iter_mut().find(|tenant| tenant.container == container) {
            Some(tenant) => tenant.queue.push_back(job),
            None => tenants.push_back(Tenant { container, queue: [job].into(), running: 0 }),
        }
        self.next(tenants)
    }

    /// One of the container's jobs has ended. Gives the job that should start in its place.
    pub fn end(&self, container: &Option<Container>) -> Option<(Option<Container>, T)> {
        let tenants = &mut *self.tenants.lock();
        tenants.retain_mut(|tenant| {
            tenant.running -= usize::from(tenant.container == *container);
            tenant.running > 0 || !tenant.queue.is_empty()
        });
        self.next(tenants)
    }

    fn next(&self, tenants: &mut VecDeque<Tenant<T>>) -> Option<(Option<Container>, T)> {
        let free = self.threads - tenants.iter().map(|tenant| tenant.running).sum::<usize>();
        // The last thread is for a container that has none.
        let may_start =
            |tenant: &Tenant<T>| !tenant.queue.is_empty() && free > usize::from(tenant.running > 0);
        let ready = tenants.iter().enumerate().filter(|(_, tenant)| may_start(tenant));
        let (at, _) = ready.min_by_key(|(_, tenant)| tenant.running)?;
        let mut tenant = tenants.remove(at)?;
        let job = (tenant.container.clone(), tenant.queue.pop_front()?);
        tenant.running += 1;
        tenants.push_back(tenant);
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn container(name: &str) -> Option<Container> {
        name.try_into().ok()
    }

    #[test]
    fn a_crowd_leaves_a_thread_for_others_and_they_take_turns() {
        let turns = Turns::new(3);
        let add = |name, job| turns.add(container(name), job).map(|(_, job)| job);
        let end = |name| turns.end(&container(name)).map(|(_, job)| job);
        assert_eq!([1, 2, 3, 4].map(|job| add("crowd", job)), [Some(1), Some(2), None, None]);
        assert_eq!([add("a", 5), add("b", 6), add("a", 7)], [Some(5), None, None]);
        assert_eq!([end("crowd"), end("a"), end("b"), end("a")], [Some(6), Some(7), None, Some(3)]);
        assert_eq!([end("crowd"), end("crowd"), end("crowd")], [Some(4), None, None]);
        assert!(turns.tenants.lock().is_empty());
    }
}
