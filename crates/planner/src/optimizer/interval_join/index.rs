//! Intervals, arranged so that those which overlap another are found without looking at the rest.
//!
//! They are sorted by their low ends. The middle of any stretch of them is taken for the root of a
//! tree, and knows the highest end in that stretch: an interval tree with no pointers.

/// From `low` to `high`, both included. It may be that `low > high`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Interval {
    pub(super) low: i64,
    pub(super) high: i64,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Entry {
    pub(super) row: u32,
    pub(super) interval: Interval,
    /// The highest end in the subtree.
    reach: i64,
}

impl Entry {
    pub(super) fn new(row: u32, interval: Interval) -> Entry {
        Entry { row, interval, reach: interval.high }
    }
}

/// Makes a tree of `entries`.
pub(super) fn arrange(entries: &mut [Entry]) {
    entries.sort_unstable_by_key(|entry| entry.interval.low);
    note_reaches(entries);
}

fn note_reaches(entries: &mut [Entry]) -> i64 {
    let (before, rest) = entries.split_at_mut(entries.len() / 2);
    let Some((root, after)) = rest.split_first_mut() else { return i64::MIN };
    root.reach = root.interval.high.max(note_reaches(before)).max(note_reaches(after));
    root.reach
}

/// The outcome of a search, and how far the interval that was sought can move up with no other.
#[derive(Debug)]
pub(super) struct Matches {
    /// In order.
    pub(super) rows: Vec<u32>,
    sought: Interval,
    furthest: Interval,
}

impl Matches {
    pub(super) fn new() -> Matches {
        let nothing = Interval { low: 0, high: 0 };
        Matches { rows: Vec::new(), sought: nothing, furthest: nothing }
    }

    /// Becomes the entries of `tree` that begin by the end of `sought`, and end no sooner than it
    /// begins.
    pub(super) fn search(&mut self, tree: &[Entry], sought: Interval) {
        let begun = tree.partition_point(|entry| entry.interval.low <= sought.high);
        let before_next = tree.get(begun).map_or(i64::MAX, |next| next.interval.low - 1);
        (self.sought, self.furthest) = (sought, Interval { low: i64::MAX, high: before_next });
        self.rows.clear();
        self.gather(tree);
        self.rows.sort_unstable();
    }

    fn gather(&mut self, tree: &[Entry]) {
        let (before, rest) = tree.split_at(tree.len() / 2);
        let Some((root, after)) = rest.split_first() else { return };
        if root.reach < self.sought.low {
            return;
        }
        self.gather(before);
        if root.interval.low <= self.sought.high {
            if root.interval.high >= self.sought.low {
                self.rows.push(root.row);
                self.furthest.low = self.furthest.low.min(root.interval.high);
            }
            self.gather(after);
        }
    }

    /// Whether it is plain that a search of the same tree for `other` would find the same rows.
    pub(super) fn hold_for(&self, other: Interval) -> bool {
        (self.sought.low..=self.furthest.low).contains(&other.low)
            && (self.sought.high..=self.furthest.high).contains(&other.high)
    }
}
