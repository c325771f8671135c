//! One certificate for all of a node's listeners.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

#[derive(Debug, clap::Args)]
pub(super) struct Tls {
    /// A PEM file of this node's certificate and its chain. With it, every listener speaks only TLS.
    #[arg(long, env = "APIARY_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,

    /// A PEM file of that certificate's private key.
    #[arg(long, env = "APIARY_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

impl Tls {
    /// `None` if no certificate was given.
    pub(super) fn acceptor(&self) -> Result<Option<TlsAcceptor>> {
        let (Some(cert), Some(key)) = (&self.tls_cert, &self.tls_key) else { return Ok(None) };
        let chain = CertificateDer::pem_file_iter(cert)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read the certificate {cert:?}"))?;
        let pem = std::fs::read(key).with_context(|| format!("cannot read the key {key:?}"))?;
        // The parser's own complaint may quote the file.
        let private = PrivateKeyDer::from_pem_slice(&pem)
            .map_err(|_| anyhow!("{key:?} does not hold a private key in PEM"))?;
        #[expect(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but the store's client uses it too"
        )]
        let provider = Arc::new(ring::default_provider());
        let config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, private)
            .with_context(|| format!("cannot use the certificate {cert:?} with the key {key:?}"))?;
        Ok(Some(Arc::new(config).into()))
    }
}
