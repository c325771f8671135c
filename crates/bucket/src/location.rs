//! Where a bucket is, as a person wrote it.
//!
//! Any text is a valid name for a directory, and a node makes its directory on demand. A mistyped
//! URL would therefore give a healthy swarm of one that keeps its rows on an SD card. So whatever
//! looks like an attempt at a URL is refused, and a directory with such a name is written `./NAME`.

use std::path::PathBuf;
use std::str::FromStr;

use crate::{Error, Result};

/// A place that can hold a bucket.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Location {
    /// `s3://BUCKET/PREFIX`.
    S3 {
        /// The name of the S3 bucket.
        bucket: String,
        /// The folder within it, which may be empty.
        prefix: String,
    },
    /// A directory on this machine.
    Directory(PathBuf),
}

impl FromStr for Location {
    type Err = Error;

    /// The errors never repeat `text`, since a URL may have a password in it.
    fn from_str(text: &str) -> Result<Location> {
        let refuse = |why: &str| {
            Err(Error::Misconfigured(format!(
                "{why}; give s3://BUCKET/PREFIX, or a directory that begins with / or ./"
            )))
        };
        if text.is_empty() || text.trim() != text {
            return refuse("its location is empty, or begins or ends with a space");
        }
        if let Some(rest) = text.strip_prefix("s3://") {
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            let is_in_name = |c: char| c.is_ascii_alphanumeric() || ".-_".contains(c);
            if bucket.is_empty() || !bucket.chars().all(is_in_name) {
                return refuse(
                    "s3:// must be followed by a bucket's name, with the endpoint and the \
                     credentials in the AWS_* variables",
                );
            }
            let prefix = prefix.trim_end_matches('/').to_owned();
            return Ok(Location::S3 { bucket: bucket.to_owned(), prefix });
        }
        let first = text.split('/').next().unwrap_or_default().to_lowercase();
        if matches!(first.as_str(), "http:" | "https:") {
            return refuse("a web address is not supported here, and belongs in AWS_ENDPOINT_URL");
        }
        if text.contains("://") {
            return refuse("that kind of URL is not supported");
        }
        let is_host = first.ends_with(".amazonaws.com") || first.starts_with("s3.");
        if first == "s3" || is_host || first.contains([':', ';', '\\']) {
            return refuse("its location looks like a mistyped URL");
        }
        if first.starts_with(['~', '$', '"', '\'']) {
            return refuse("its location begins with something that only a shell understands");
        }
        Ok(Location::Directory(text.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_near_miss_at_a_url_is_never_taken_for_a_directory() {
        let misses = "s3:/x|s3:x|s3:|S3://x|S3:/x|s3//x|s3/x|s3;//x|s3:\\\\x|s3:///x|s3://|s3a://x|\
            gs://x|gs:/x|http://host/x|https:/host/x|file:///x|host:9000/x|arn:aws:s3:::x|/s3://x|\
            x.s3.amazonaws.com/y| s3://x|s3://x/y |\"s3://x\"|s3://host:9000/x|~/x|$BUCKET|";
        for miss in misses.split('|') {
            assert!(miss.parse::<Location>().is_err(), "{miss:?}");
        }
    }

    #[test]
    fn a_refusal_does_not_repeat_a_password() {
        for url in ["s3://key:hunter2@x/y", "https://key:hunter2@host/x"] {
            assert!(!url.parse::<Location>().unwrap_err().to_string().contains("hunter2"));
        }
    }

    #[test]
    fn any_directory_can_still_be_named() {
        for path in ["data", "farm/apiary", ".", "../x", "./s3:/x", "/mnt/12:00", "made on demand"]
        {
            assert_eq!(path.parse(), Ok(Location::Directory(path.into())));
        }
        let s3 = Location::S3 { bucket: "farm".into(), prefix: "a/b".into() };
        assert_eq!("s3://farm/a/b/".parse(), Ok(s3));
    }
}
