//! Permission bits.

/// The `mode` of a copy, less what the `old` file in its place denied to its group and to others. Who could
/// read that may run the new one.
pub fn narrow(mode: u16, old: u16) -> u16 {
    mode & (0o7700 | old | (old & 0o044) >> 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_was_denied_to_others_is_taken_away() {
        for (mode, old, narrowed) in [(0o644, 0o400, 0o600), (0o775, 0o640, 0o750), (0o600, 0o777, 0o600)] {
            assert_eq!(narrow(mode, old), narrowed);
        }
    }
}
