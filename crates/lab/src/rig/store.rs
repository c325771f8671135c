//! The real S3 store: versitygw or MinIO, on a directory.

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
use tokio::task::spawn_blocking;

use super::yard::{Yard, tail};
use super::{ACCESS_KEY, BUCKET, REGION, RigConfig, SECRET_KEY};

const PORT: u16 = 17_471;
const START_LIMIT: Duration = Duration::from_secs(60);

/// Which program serves the bucket.
#[derive(Clone, Copy, Debug, Default)]
pub enum StoreKind {
    /// It starts at once, and keeps each object as a plain file.
    #[default]
    Versitygw,
    /// Its files are in a format of its own, so they cannot be copied or changed by a test.
    Minio,
}

impl StoreKind {
    /// Installs the program if need be. The directory is the one argument that is still to come.
    fn command(self, address: SocketAddr, scratch: &Path) -> Result<Command> {
        let (mut command, address) = (Command::new(self.program()?), address.to_string());
        match self {
            StoreKind::Versitygw => command
                .args(["--port", &address, "--region", REGION])
                .args(["--access", ACCESS_KEY, "--secret", SECRET_KEY])
                .args(["--keep-alive", "--quiet", "posix"]),
            StoreKind::Minio => command
                .envs([("MINIO_ROOT_USER", ACCESS_KEY), ("MINIO_ROOT_PASSWORD", SECRET_KEY)])
                // It must call nobody, and listen on no other port.
                .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")])
                .args(["server", "--quiet", "--address", &address, "--certs-dir"])
                .arg(scratch.join("certificates")),
        };
        Ok(command)
    }

    fn program(self) -> Result<PathBuf> {
        match self {
            StoreKind::Versitygw => xtask::versitygw(),
            StoreKind::Minio => xtask::minio(),
        }
    }
}

pub(super) struct Store {
    kind: StoreKind,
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
        let (kind, address) = (config.store, yard.address(PORT));
        let store = Store { kind, address, dir, process: Mutex::default() };
        store.launch(yard).await?;
        Ok(store)
    }

    pub(super) async fn launch(&self, yard: &Yard) -> Result<()> {
        let (kind, address, scratch) = (self.kind, self.address, yard.dir().to_owned());
        let mut command = spawn_blocking(move || kind.command(address, &scratch)).await??;
        let log = yard.dir().join("store.log");
        let mut process = yard.spawn(command.arg(&self.dir), &log)?;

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
        Store {
            kind: StoreKind::default(),
            address,
            dir: PathBuf::new(),
            process: Mutex::default(),
        }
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
