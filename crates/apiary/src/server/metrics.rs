//! What a node tells Prometheus.

use std::time::Duration;

use apiary_query::scan::CacheCounts;
use axum::http::StatusCode;
use prometheus::core::Collector;
use prometheus::{
    Gauge, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, IntGauge, Opts, Registry,
    TextEncoder,
};

use super::Node;

const WELL_FORMED: &str = "metric names and labels are fixed, valid and distinct";
const WAIT_BUCKETS_SECONDS: [f64; 12] =
    [0.005, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 3.0, 10.0, 30.0, 60.0];

/// Counts of requests. Everything else is read from its owner when somebody asks.
pub(super) struct Metrics {
    requests: IntCounterVec,
    waits: HistogramVec,
}

impl Metrics {
    pub(super) fn new() -> Metrics {
        let requests = Opts::new("apiary_http_requests_total", "HTTP requests answered.");
        let waits = HistogramOpts::new(
            "apiary_http_request_duration_seconds",
            "Time from the head of a request to the head of its answer.",
        );
        Metrics {
            requests: IntCounterVec::new(requests, &["route", "status"]).expect(WELL_FORMED),
            waits: HistogramVec::new(waits.buckets(WAIT_BUCKETS_SECONDS.into()), &["route"])
                .expect(WELL_FORMED),
        }
    }

    pub(super) fn record(&self, route: &str, status: StatusCode, wait: Duration) {
        self.requests.with_label_values(&[route, status.as_str()]).inc();
        self.waits.with_label_values(&[route]).observe(wait.as_secs_f64());
    }

    /// Everything in Prometheus's text format.
    pub(super) fn render(&self, node: Option<&Node>) -> String {
        self.render_with(|page| {
            page.gauge("apiary_serving", "1 if this node serves.", node.is_some());
            if let Some(node) = node {
                page.describe(node);
            }
        })
    }

    /// The counts of requests, and what `describe` adds.
    pub(super) fn render_with(&self, describe: impl FnOnce(&Page)) -> String {
        let page = Page(Registry::new());
        page.add(self.requests.clone());
        page.add(self.waits.clone());
        describe(&page);
        TextEncoder::new().encode_to_string(&page.0.gather()).expect(WELL_FORMED)
    }
}

pub(super) struct Page(Registry);

impl Page {
    fn describe(&self, node: &Node) {
        let alive = node.member.roster().alive().count();
        self.gauge("apiary_nodes_alive", "Nodes that this one believes alive.", alive);

        let rows = node.ingest.rows_acknowledged();
        self.counter("apiary_rows_acknowledged_total", "Rows in acknowledged batches.", rows);
        let lines = node.ingest.lines_rejected();
        self.counter("apiary_lines_rejected_total", "Bad lines of line protocol.", lines);
        let held = node.memory.held_bytes();
        self.gauge("apiary_request_memory_bytes", "Memory set aside for request bodies.", held);

        let load = node.engine.load();
        self.gauge("apiary_queries_running", "Queries that are running.", load.running);
        self.gauge("apiary_queries_queued", "Queries that wait for their turn.", load.queued);
        self.gauge("apiary_query_memory_bytes", "Memory that queries hold.", load.reserved_bytes);
        self.gauge("apiary_cache_memory_bytes", "Memory that caches hold.", load.cached_bytes);
        let help = "Statements that failed with an optional rewrite, and ran without it.";
        self.counter("apiary_failed_rewrites_total", help, load.failed_rewrites);
        self.describe_cache(load.cache);

        let tasks = node.jobs.counts();
        self.counter("apiary_task_claims_total", "Claims sent for tasks.", tasks.claims);
        self.counter("apiary_task_claims_lost_total", "Those that came second.", tasks.claims_lost);
        self.counter("apiary_task_outputs_total", "Outputs that won their task.", tasks.outputs);
        let refused = tasks.outputs_refused;
        self.counter("apiary_task_outputs_refused_total", "Those that were turned down.", refused);

        let usage = node.member.bucket().usage();
        let requests = Opts::new("apiary_store_requests_total", "Requests, failed ones included.");
        let requests = IntCounterVec::new(requests, &["verb"]).expect(WELL_FORMED);
        let verbs = ["get", "put", "list", "delete"];
        for (verb, count) in verbs.iter().zip([usage.gets, usage.puts, usage.lists, usage.deletes])
        {
            requests.with_label_values(&[verb]).inc_by(count);
        }
        self.add(requests);
        self.counter("apiary_store_read_bytes_total", "Bytes received.", usage.bytes_read);
        self.counter("apiary_store_written_bytes_total", "Bytes sent.", usage.bytes_written);

        let help = "What this node's requests will cost in a month like the last day.";
        let dollars = Gauge::new("apiary_store_monthly_dollars", help).expect(WELL_FORMED);
        dollars.set(node.member.monthly_usage().dollars());
        self.add(dollars);
    }

    fn describe_cache(&self, counts: CacheCounts) {
        let CacheCounts { memory_hits, disk_hits, hit_bytes, misses, missed_bytes, disk } = counts;
        self.counter("apiary_cache_memory_hits_total", "Ranges found in memory.", memory_hits);
        self.counter("apiary_cache_disk_hits_total", "Ranges found on disk.", disk_hits);
        self.counter("apiary_cache_hit_bytes_total", "The bytes of both kinds.", hit_bytes);
        self.counter("apiary_cache_misses_total", "Ranges fetched from the store.", misses);
        self.counter("apiary_cache_missed_bytes_total", "The bytes of those.", missed_bytes);
        self.gauge("apiary_cache_disk_bytes", "Disk that the cache holds.", disk.held_bytes);
        self.gauge("apiary_cache_disk_share_bytes", "This node's tiles in it.", disk.share_bytes);
        for (name, help, count) in [
            ("written_bytes", "Bytes written to the cache on disk.", disk.written_bytes),
            ("writes_skipped", "Ranges that it had no time or room for.", disk.writes_skipped),
            ("reads_given_up", "Reads that it was too slow for.", disk.reads_given_up),
            ("faults", "Damaged ranges and failed writes.", disk.faults),
        ] {
            self.counter(&format!("apiary_cache_disk_{name}_total"), help, count);
        }
    }

    pub(super) fn gauge(&self, name: &str, help: &str, value: impl TryInto<i64>) {
        let gauge = IntGauge::new(name, help).expect(WELL_FORMED);
        gauge.set(value.try_into().unwrap_or(i64::MAX));
        self.add(gauge);
    }

    fn counter(&self, name: &str, help: &str, value: u64) {
        let counter = IntCounter::new(name, help).expect(WELL_FORMED);
        counter.inc_by(value);
        self.add(counter);
    }

    fn add(&self, metric: impl Collector + 'static) {
        self.0.register(Box::new(metric)).expect(WELL_FORMED);
    }
}
