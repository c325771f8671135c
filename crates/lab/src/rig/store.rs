//! The real S3 store: versitygw on a directory.

use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use object_store::ObjectStore;
use object_store::aws::AmazonS3Builder;
use parking_lot::Mutex;
use tokio::net::TcpStream;

use super::yard::{Yard, tail};
use super::{ACCESS_KEY, BUCKET, REGION, RigConfig, SECRET_KEY};

const PORT: u16 = 17_471;
const START_LIMIT: Duration = Duration::from_secs(60);

pub(super) struct Store {
    pub(super) address: SocketAddr,
    pub(super) dir: PathBuf,
    /// Unless it runs elsewhere, or has been killed.
    process: Mutex<Option<Child>>,
}

impl Store {
    pub(super) async fn start(yard: &Yard, config: &RigConfig) -> Result<Store> {
        let dir = config.store_dir.clone().unwrap_or_else(|| yard.dir().join("store"));
        let dir = std::path::absolute(dir)?;
        if let Some(original) = &config.store_from {
            copy_bucket(original, &dir).with_context(|| format!("copying {original:?}"))?;
        }
        std::fs::create_dir_all(dir.join(BUCKET))?;
        let store = Store { address: yard.address(PORT), dir, process: Mutex::default() };
        store.launch(yard).await?;
        Ok(store)
    }

    pub(super) async fn launch(&self, yard: &Yard) -> Result<()> {
        let versitygw = tokio::task::spawn_blocking(xtask::versitygw).await??;
        let Store { address, dir, .. } = self;
        let log = yard.dir().join("store.log");
        let mut process = yard.spawn(
            Command::new(versitygw)
                .args(["--port", &address.to_string(), "--region", REGION])
                .args(["--access", ACCESS_KEY, "--secret", SECRET_KEY])
                .args(["--keep-alive", "--quiet", "posix"])
                .arg(dir),
            &log,
        )?;

        let started = Instant::now();
        while TcpStream::connect(address).await.is_err() {
            if process.try_wait()?.is_some() || started.elapsed() > START_LIMIT {
                bail!("the store did not start:\n{}", tail(&log, 20));
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        *self.process.lock() = Some(process);
        Ok(())
    }

    pub(super) fn pid(&self) -> Option<u32> {
        self.process.lock().as_ref().map(Child::id)
    }

    pub(super) fn kill(&self) {
        if let Some(mut process) = self.process.lock().take() {
            let _ = process.kill();
            let _ = process.wait();
        }
    }

    /// A store that somebody else runs.
    pub(super) fn at(address: SocketAddr) -> Store {
        Store { address, dir: PathBuf::new(), process: Mutex::default() }
    }

    pub(super) fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    pub(super) fn client(&self) -> Result<Arc<dyn ObjectStore>> {
        Ok(Arc::new(s3_client(&self.endpoint()).build()?))
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.kill();
    }
}

/// By hard links if both are on one file system, which is safe because the store replaces an
/// object's file and never changes it. `cp` keeps the attributes that hold an object's ETag.
fn copy_bucket(from: &Path, to: &Path) -> Result<()> {
    std::fs::create_dir_all(to)?;
    let can_link = from.metadata()?.dev() == to.metadata()?.dev();
    xtask::run(
        Command::new("cp").arg(if can_link { "-al" } else { "-a" }).arg(from.join(BUCKET)).arg(to),
    )
}

/// A client of the rig's bucket at `endpoint`, which is the store's own or one of the proxy's.
pub fn s3_client(endpoint: &str) -> AmazonS3Builder {
    AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(true)
        .with_region(REGION)
        .with_bucket_name(BUCKET)
        .with_access_key_id(ACCESS_KEY)
        .with_secret_access_key(SECRET_KEY)
}

/// The environment that points a program at the rig's bucket through `endpoint`.
pub fn s3_env(endpoint: &str) -> [(&'static str, String); 5] {
    [
        ("AWS_ENDPOINT_URL", endpoint),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_REGION", REGION),
        ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
        ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
    ]
    .map(|(name, value)| (name, value.to_owned()))
}
