//! What partial results may add to a query that the swarm runs: a tenth of its time.
//!
//! On one node a cell costs next to nothing. In the swarm, each task that has some of a cell's rows uploads
//! its own part of it, one node fetches them all, and every node reads a job that names the files of each period.

use apiary_exec::scan::Share;

use super::sizing::Sizing;

const ALLOWED_PART: f64 = 0.1;

/// A job takes about this long with no rows, and each node then scans so many a second.
const JOB_SECONDS: f64 = 2.5;
const NODE_ROWS_PER_S: f64 = 20e6;
/// At this rate cells go up the sites' links, through the relays and into one node's aggregate.
const CELL_BYTES_PER_S: f64 = 2e6;
/// A file's name takes so many bytes of a job, which up to so many nodes read through one link.
const FILE_BYTES: f64 = 25.0;
const NODES_OF_A_LINK: usize = 20;
const LINK_BYTES_PER_S: f64 = 12.5e6;
/// As a rule a node has no more of a scan's tasks.
const TASKS_PER_NODE: usize = 6;

pub(super) struct Allowance<'a> {
    /// How many nodes share a query that scans more than `most_local_rows`.
    pub(super) nodes: usize,
    pub(super) most_local_rows: u64,
    pub(super) sizing: &'a Sizing,
    pub(super) cell_bytes: usize,
}

/// One way to use partial results.
#[derive(Clone, Copy)]
pub(super) struct Use {
    /// Those of the table that are left to be scanned.
    pub(super) raw_rows: u64,
    pub(super) cells_read: f64,
    pub(super) cells_made: f64,
    /// Those that any of these cells are of.
    pub(super) files: usize,
}

impl Allowance<'_> {
    pub(super) fn covers(&self, Use { raw_rows, cells_read, cells_made, files }: Use) -> bool {
        let &Allowance { nodes, most_local_rows, .. } = self;
        let rows = raw_rows as f64 * self.sizing.share;
        if nodes < 2 || rows <= most_local_rows as f64 {
            return true;
        }
        let tasks_of_a_period = (nodes * TASKS_PER_NODE).min(Share::STORED) as f64;
        let cells = cells_read + cells_made * self.sizing.series_per_cell.min(tasks_of_a_period);
        let job_bytes = files as f64 * FILE_BYTES * nodes.min(NODES_OF_A_LINK) as f64;
        let added_s =
            cells * self.cell_bytes as f64 / CELL_BYTES_PER_S + job_bytes / LINK_BYTES_PER_S;
        added_s <= ALLOWED_PART * (JOB_SECONDS + rows / nodes as f64 / NODE_ROWS_PER_S)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::summary::Granularity;

    /// Whether the cells of 24 days of the farm may be made, if the query names this `share` of its series.
    fn may_keep(nodes: usize, share: f64, series_per_cell: f64, cells_made: f64) -> bool {
        let granularity = Granularity::HOUR;
        let sizing =
            Sizing { granularity, rows_per_cell: 1e3, series_per_cell, share, least_rows: 0 };
        let allowance =
            Allowance { nodes, most_local_rows: 20_000_000, sizing: &sizing, cell_bytes: 24 };
        allowance.covers(Use { raw_rows: 5_000_000_000, cells_read: 0.0, cells_made, files: 2_300 })
    }

    #[test]
    fn the_swarm_keeps_only_cells_that_few_tasks_upload() {
        assert!(may_keep(1, 1.0, 20.0, 700_000.0), "one node uploads nothing");
        assert!(may_keep(700, 1.0 / 2_500.0, 1.0, 700_000.0), "nor does one that scans alone");
        assert!(!may_keep(700, 1.0, 20.0, 700_000.0) && !may_keep(700, 0.01, 20.0, 7_000.0));
        assert!(may_keep(700, 0.01, 1.0, 7_000.0));
    }
}
