//! The web console: plain files from `crates/apiary/console`, built into the binary as they are.
//! It is a client like any other, so these files hold nothing that needs a token.

use axum::Router;
use axum::routing::get;

const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
/// The browser loads nothing from elsewhere, and lets no other page frame this one.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! asset {
    ($name:literal, $content_type:expr) => {
        (
            concat!("/console/", $name),
            $content_type,
            include_str!(concat!("../../../console/", $name)),
        )
    };
}

/// Each file's path, type and text.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../../console/index.html")),
    asset!("answer.js", SCRIPT),
    asset!("api.js", SCRIPT),
    asset!("ask.js", SCRIPT),
    asset!("chart.js", SCRIPT),
    asset!("dom.js", SCRIPT),
    asset!("examples.js", SCRIPT),
    asset!("fingerprint.js", SCRIPT),
    asset!("forwarders.js", SCRIPT),
    asset!("icon.svg", "image/svg+xml"),
    asset!("main.js", SCRIPT),
    asset!("past.js", SCRIPT),
    asset!("running.js", SCRIPT),
    asset!("stored.js", SCRIPT),
    asset!("style.css", CSS),
    asset!("swarm.js", SCRIPT),
    asset!("tables.js", SCRIPT),
    asset!("unsettled.js", SCRIPT),
    asset!("upload.js", SCRIPT),
    asset!("vendor/uplot-1.6.32.min.css", CSS),
    asset!("vendor/uplot-1.6.32.min.js", SCRIPT),
    asset!("vendor/uplot-LICENSE", "text/plain; charset=utf-8"),
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |router, &(path, content_type, text)| {
        let headers = [
            ("content-type", content_type),
            ("content-security-policy", POLICY),
            ("x-content-type-options", "nosniff"),
            ("cache-control", "no-cache"), // An upgrade must not leave a browser with a mixture.
        ];
        router.route(path, get(move || async move { (headers, text) }))
    })
}
