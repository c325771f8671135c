//! What an S3 request means, what became of it, and how a test picks requests out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hyper::Method;
use hyper::http::request::Parts;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;

/// The kind of a request, as a store bills it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Verb {
    /// A read of an object or of a range.
    Get,
    /// A read of an object's metadata.
    Head,
    /// A write, a copy or a step of a multipart upload.
    Put,
    /// One page of a listing.
    List,
    /// A delete of one key or of a batch.
    Delete,
}

impl Verb {
    /// Whether a request of this kind changes the bucket.
    pub fn writes(self) -> bool {
        matches!(self, Verb::Put | Verb::Delete)
    }
}

impl std::fmt::Display for Verb {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// One request, and what has become of it. Times count from the proxy's start.
#[derive(Clone, Debug, Serialize)]
pub struct Exchange {
    /// The node that sent it, or none for a guest such as a peer in a benchmark.
    pub node: Option<usize>,
    /// The sender's site.
    pub site: Arc<str>,
    /// Its kind.
    pub verb: Verb,
    /// The key below the cluster's prefix. A listing has its prefix, and a batch delete its first key.
    pub key: String,
    /// The other keys of a batch delete.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub more_keys: Vec<String>,
    /// Whether it was a put-if-absent.
    pub if_absent: bool,
    /// The size of the request's body.
    pub bytes_up: u64,
    /// The size of the reply's body.
    pub bytes_down: u64,
    /// When the proxy had the whole request.
    #[serde(rename = "received_us", serialize_with = "micros")]
    pub received: Duration,
    /// The store's part, if the request got that far.
    pub store: Option<StoreVisit>,
    /// The status sent back to the node, if any was. A cut or a time-out may still lose it.
    pub replied: Option<u16>,
}

/// What the store did with a request. It took effect between the two times.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct StoreVisit {
    /// When the request was passed on.
    #[serde(rename = "sent_us", serialize_with = "micros")]
    pub sent: Duration,
    /// When the store answered.
    #[serde(rename = "answered_us", serialize_with = "micros")]
    pub answered: Duration,
    /// The store's own status.
    pub status: u16,
}

fn micros<S: serde::Serializer>(time: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u128(time.as_micros())
}

impl Exchange {
    /// Whether the store carried the request out, whatever the node was told.
    pub fn succeeded(&self) -> bool {
        self.store.is_some_and(|visit| (200..300).contains(&visit.status))
    }
}

/// Whose requests are meant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Everybody's.
    #[default]
    All,
    /// One node's.
    Node(usize),
    /// Those from one site.
    Site(String),
}

impl Scope {
    pub(super) fn covers(&self, exchange: &Exchange) -> bool {
        match self {
            Scope::All => true,
            Scope::Node(node) => exchange.node == Some(*node),
            Scope::Site(site) => **site == *exchange.site,
        }
    }
}

/// A choice of requests: `Match::any().node(2).verb(Verb::Put).key("tables/t/_delta_log/*.json")`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Match {
    scope: Scope,
    verb: Option<Verb>,
    #[serde(deserialize_with = "pattern")]
    key: Option<WildMatch>,
}

fn pattern<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<WildMatch>, D::Error> {
    Ok(Some(WildMatch::new(&String::deserialize(from)?)))
}

impl Match {
    /// Every request.
    pub fn any() -> Match {
        Match::default()
    }

    /// Only this node's.
    pub fn node(self, node: usize) -> Match {
        Match { scope: Scope::Node(node), ..self }
    }

    /// Only this site's.
    pub fn site(self, site: &str) -> Match {
        Match { scope: Scope::Site(site.to_owned()), ..self }
    }

    /// Only of this kind.
    pub fn verb(self, verb: Verb) -> Match {
        Match { verb: Some(verb), ..self }
    }

    /// Only for keys like this, where `*` is any run of characters, slashes included, and `?` is one.
    pub fn key(self, pattern: &str) -> Match {
        Match { key: Some(WildMatch::new(pattern)), ..self }
    }

    /// Whether the request is one of those chosen.
    pub fn matches(&self, exchange: &Exchange) -> bool {
        let mut keys = std::iter::once(&exchange.key).chain(&exchange.more_keys);
        self.scope.covers(exchange)
            && self.verb.is_none_or(|verb| verb == exchange.verb)
            && self.key.as_ref().is_none_or(|pattern| keys.any(|key| pattern.matches(key)))
    }
}

/// A path-style S3 request, decoded.
#[derive(Clone)]
pub(super) struct Operation {
    pub(super) verb: Verb,
    pub(super) bucket: String,
    /// Whole keys within the bucket; never empty.
    pub(super) keys: Vec<String>,
    pub(super) query: BTreeMap<String, String>,
}

#[derive(Deserialize)]
struct DeleteBatch {
    #[serde(rename = "Object")]
    objects: Vec<DeletedObject>,
}

#[derive(Deserialize)]
struct DeletedObject {
    #[serde(rename = "Key")]
    key: String,
}

impl Operation {
    pub(super) fn decode(head: &Parts, body: &[u8]) -> Operation {
        let path = percent_decode_str(head.uri.path().trim_start_matches('/')).decode_utf8_lossy();
        let (bucket, key) = path.split_once('/').unwrap_or((&path, ""));
        let query: BTreeMap<String, String> =
            form_urlencoded::parse(head.uri.query().unwrap_or("").as_bytes())
                .into_owned()
                .collect();
        let one = |key: &str| vec![key.to_owned()];
        let (verb, keys) = match head.method {
            Method::GET if key.is_empty() => {
                (Verb::List, one(query.get("prefix").map_or("", String::as_str)))
            }
            Method::GET => (Verb::Get, one(key)),
            Method::HEAD => (Verb::Head, one(key)),
            Method::DELETE => (Verb::Delete, one(key)),
            Method::POST if query.contains_key("delete") => {
                match quick_xml::de::from_reader::<_, DeleteBatch>(body) {
                    Ok(batch) => (Verb::Delete, batch.objects.into_iter().map(|o| o.key).collect()),
                    Err(_) => (Verb::Delete, one(key)),
                }
            }
            _ => (Verb::Put, one(key)),
        };
        Operation { verb, bucket: bucket.to_owned(), keys, query }
    }
}
