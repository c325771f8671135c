//! Listings of the bucket as it was a while ago.
//!
//! The store cannot tell its past, so the proxy keeps a catalogue of the writes that it passed on
//! and composes stale pages from that. Keys created lately are missing, deleted ones are still
//! there, and overwritten ones have their old size.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use chrono::{DateTime, SecondsFormat, Utc};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use quick_xml::escape::escape;

/// The longest lag that a listing can have. Older states of a key are forgotten.
pub(super) const LONGEST_LAG: Duration = Duration::from_secs(120);

const PAGE_KEYS: usize = 1_000;
const URL_ENCODED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// What a listing says about an object.
#[derive(Clone)]
pub(super) struct Listed {
    pub(super) size_bytes: u64,
    pub(super) etag: String,
    pub(super) modified: DateTime<Utc>,
}

/// The recent states of each key, oldest first, each with the time at which it began.
#[derive(Default)]
pub(super) struct Catalogue(BTreeMap<String, Vec<(Duration, Option<Listed>)>>);

pub(super) enum Entry<'a> {
    Object(&'a str, &'a Listed),
    Directory(&'a str),
}

/// What a ListObjectsV2 asks for. A continuation token is the last name of the page before.
pub(super) struct PageQuery<'a> {
    pub(super) prefix: &'a str,
    pub(super) delimiter: &'a str,
    pub(super) after: &'a str,
    pub(super) limit: usize,
    url_encoded: bool,
}

impl<'a> PageQuery<'a> {
    pub(super) fn of(query: &'a BTreeMap<String, String>) -> PageQuery<'a> {
        let parameter = |name: &str| query.get(name).map_or("", String::as_str);
        PageQuery {
            prefix: parameter("prefix"),
            delimiter: parameter("delimiter"),
            after: parameter("continuation-token").max(parameter("start-after")),
            limit: parameter("max-keys").parse().unwrap_or(PAGE_KEYS).clamp(1, PAGE_KEYS),
            url_encoded: parameter("encoding-type") == "url",
        }
    }

    /// The body of a page of the first of `entries`, after which `more_follow` or not.
    pub(super) fn answer<'e>(
        &self,
        mut entries: impl Iterator<Item = Entry<'e>>,
        more_follow: bool,
    ) -> String {
        let PageQuery { prefix, limit, url_encoded, .. } = *self;
        let page: Vec<Entry> = entries.by_ref().take(limit).collect();
        let truncated = more_follow || entries.next().is_some();

        let text = |name: &str| match url_encoded {
            true => utf8_percent_encode(name, URL_ENCODED).to_string(),
            false => escape(name).into_owned(),
        };
        let mut xml = format!(
            "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<ListBucketResult><Prefix>{}</Prefix>\
             <KeyCount>{}</KeyCount><MaxKeys>{limit}</MaxKeys><IsTruncated>{truncated}</IsTruncated>",
            text(prefix),
            page.len(),
        );
        if url_encoded {
            xml += "<EncodingType>url</EncodingType>";
        }
        if truncated && let Some(Entry::Object(last, _) | Entry::Directory(last)) = page.last() {
            xml += &format!("<NextContinuationToken>{}</NextContinuationToken>", escape(*last));
        }
        for entry in page {
            xml += &match entry {
                Entry::Object(key, object) => format!(
                    "<Contents><Key>{}</Key><LastModified>{}</LastModified><ETag>{}</ETag>\
                     <Size>{}</Size></Contents>",
                    text(key),
                    object.modified.to_rfc3339_opts(SecondsFormat::Millis, true),
                    escape(&object.etag),
                    object.size_bytes,
                ),
                Entry::Directory(name) => {
                    format!("<CommonPrefixes><Prefix>{}</Prefix></CommonPrefixes>", text(name))
                }
            };
        }
        xml + "</ListBucketResult>"
    }
}

impl Catalogue {
    /// Notes that `key` was written or, with no `state`, deleted.
    pub(super) fn record(&mut self, key: &str, now: Duration, state: Option<Listed>) {
        let states = self.0.entry(key.to_owned()).or_default();
        let old = states.partition_point(|(since, _)| *since + LONGEST_LAG < now);
        states.drain(..old.saturating_sub(1));
        states.push((now, state));
    }

    /// Notes an object that the proxy did not see arrive, as having always been there.
    pub(super) fn adopt(&mut self, key: String, state: Listed) {
        self.0.entry(key).or_insert_with(|| vec![(Duration::ZERO, Some(state))]);
    }

    /// The body of the answer that a ListObjectsV2 with this `query` would have had at `then`.
    pub(super) fn page(&self, query: &BTreeMap<String, String>, then: Duration) -> String {
        let query = PageQuery::of(query);
        query.answer(self.entries(query.prefix, query.delimiter, query.after, then), false)
    }

    fn entries<'a>(
        &'a self,
        prefix: &'a str,
        delimiter: &'a str,
        after: &'a str,
        then: Duration,
    ) -> impl Iterator<Item = Entry<'a>> {
        let mut last = after;
        self.0
            .range::<str, _>((Bound::Included(prefix.max(after)), Bound::Unbounded))
            .take_while(move |(key, _)| key.starts_with(prefix))
            .filter_map(move |(key, states)| {
                let object = states.iter().rfind(|(since, _)| *since <= then)?.1.as_ref()?;
                let directory = match key[prefix.len()..].find(delimiter) {
                    Some(at) if !delimiter.is_empty() => {
                        Some(&key[..prefix.len() + at + delimiter.len()])
                    }
                    _ => None,
                };
                let name = directory.unwrap_or(key);
                let repeated = std::mem::replace(&mut last, name) == name;
                (!repeated).then(|| directory.map_or(Entry::Object(key, object), Entry::Directory))
            })
    }
}
