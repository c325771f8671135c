//! Measures the proxy itself: `proxy_load CONTROL_URL PORTS CONNECTIONS_PER_PORT SECONDS`.
//!
//! It reads a small object in closed loops through a running `apiary-lab cluster --nodes 0`. Run
//! several at once to open more connections than the proxy has descriptors.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use apiary_lab::Client;
use apiary_lab::rig::s3_client;
use object_store::path::Path;
use object_store::{ObjectStoreExt, RetryConfig};
use reqwest::Method;
use serde_json::json;
use tokio::task::JoinSet;

#[tokio::main]
async fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [control, ports, connections, seconds] = args.as_slice() else {
        bail!("usage: proxy_load CONTROL_URL PORTS CONNECTIONS_PER_PORT SECONDS");
    };
    let (control, key) = (Client::new([control.clone()]), Path::from("farm/object"));
    let mut stores = Vec::new();
    for port in 0..ports.parse()? {
        let order = json!({ "do": "open_port", "site": format!("shed-{}", port % 40_usize) });
        let url: String =
            control.request(Method::POST, "/").json(&order).send().await?.json().await?;
        let never = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        stores.push(Arc::new(s3_client(&url).with_retry(never).build()?));
    }
    stores[0].put(&key, vec![0; 200].into()).await?;

    let started = Instant::now();
    let end = started + Duration::from_secs(seconds.parse()?);
    let mut loops = JoinSet::new();
    for store in stores.iter().cycle().take(stores.len() * connections.parse::<usize>()?) {
        let (store, key) = (store.clone(), key.clone());
        loops.spawn(async move {
            let mut outcomes = Vec::new();
            while Instant::now() < end {
                outcomes.push(async { store.get(&key).await?.bytes().await }.await.is_ok());
            }
            outcomes
        });
    }
    let outcomes = loops.join_all().await.concat();
    let answered = outcomes.iter().filter(|answered| **answered).count();
    let rate = answered as f64 / started.elapsed().as_secs_f64();
    println!("{rate:.0} requests/s, {} failed", outcomes.len() - answered);
    Ok(())
}
