//! How many threads of each group are in use.

/// Connections leave the main thread when it has been busy for this share of a period.
const SPREAD_ABOVE: f64 = 0.7;
/// They take one more spare thread when those that they have were this busy, and give one up when the rest would
/// have been below [`SPREAD_ABOVE`].
const WIDEN_ABOVE: f64 = 0.9;
/// A thread is given up after this many such periods in a row.
const CALM_PERIODS: u32 = 10;
/// A thread that polls takes a whole processor, and none polls once the machine is full. So after polling on a
/// machine that is this busy, a node keeps to two spare threads for this many periods.
const CRAMPED: (f64, u32) = (0.75, 20);

/// How many spare threads are in use. One alone would only add wake-ups, so there are two at first.
#[derive(Default)]
pub struct Width {
    pub spare: usize,
    calm: u32,
    /// For how many more periods.
    cramped: u32,
}

impl Width {
    pub fn note_polling(&mut self, machine: f64) {
        if machine > CRAMPED.0 {
            (self.spare, self.cramped) = (self.spare.min(2), CRAMPED.1);
        }
    }

    /// `busy` is how many threads' worth of work the last period had.
    pub fn adjust(&mut self, busy: f64, most: usize) {
        let most = if self.cramped > 0 { most.min(2) } else { most };
        self.cramped = self.cramped.saturating_sub(1);
        let (fewer, more) =
            (if self.spare > 2 { self.spare - 1 } else { 0 }, (self.spare + 1).max(2).min(most));
        let full = if self.spare == 0 { SPREAD_ABOVE } else { WIDEN_ABOVE * self.spare as f64 };
        self.calm = if busy < SPREAD_ABOVE * fewer.max(1) as f64 { self.calm + 1 } else { 0 };
        if busy > full {
            self.spare = more;
        } else if self.calm == CALM_PERIODS {
            (self.spare, self.calm) = (fewer, 0);
        }
    }
}

/// The same for a group that serves links. It grows at once, since links that wait show no load.
#[derive(Default)]
pub struct LinkWidth {
    pub threads: usize,
    calm: u32,
}

impl LinkWidth {
    /// `needed` says how many threads a multiple of the last period's load takes.
    pub fn adjust(&mut self, needed: impl Fn(f64) -> usize) {
        self.calm = if needed(1.5) < self.threads { self.calm + 1 } else { 0 };
        if needed(1.0) > self.threads {
            self.threads = needed(1.0);
        } else if self.calm == CALM_PERIODS {
            (self.threads, self.calm) = (needed(1.5), 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_are_taken_as_the_others_fill_and_given_up_slowly() {
        let mut width = Width::default();
        let mut after = |busy, periods| {
            (0..periods).for_each(|_| width.adjust(busy, 4));
            width.spare
        };
        assert_eq!(
            [after(0.6, 50), after(1.0, 1), after(1.7, 50), after(2.5, 50), after(9.0, 50)],
            [0, 2, 2, 3, 4]
        );
        assert_eq!([after(1.5, 9), after(1.5, 50), after(0.8, 50), after(0.1, 10)], [4, 3, 2, 0]);
    }

    #[test]
    fn a_node_that_polls_on_a_busy_machine_keeps_to_two_spare_threads_for_a_while() {
        let mut width = Width::default();
        let mut after = |polled_at: Option<f64>, periods| {
            for _ in 0..periods {
                polled_at.inspect(|&machine| width.note_polling(machine));
                width.adjust(9.0, 4);
            }
            width.spare
        };
        assert_eq!(
            [after(Some(0.5), 5), after(Some(0.8), 1), after(None, 10), after(None, 20)],
            [4, 2, 2, 4]
        );
    }

    #[test]
    fn links_keep_their_threads_until_the_load_has_been_much_lower_for_a_while() {
        let mut width = LinkWidth::default();
        let mut after = |load: f64, periods| {
            (0..periods).for_each(|_| width.adjust(|times| (times * load).ceil() as usize));
            width.threads
        };
        assert_eq!(
            [after(3.1, 1), after(2.9, 50), after(1.0, 9), after(1.0, 1), after(0.1, 10)],
            [4, 4, 4, 2, 1]
        );
    }
}
