//! Whom the connections to the store trust.

use std::sync::Arc;

use parking_lot::Mutex;
pub(super) use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::client::WebPkiServerVerifier;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

use super::replies::Failure;

/// A chain that has been verified is believed for this long, and so for no longer after it has expired.
const VERIFIED_FOR_S: u64 = 60;

/// Trusts the system's authorities, and any that are `also_trusted`, in PEM. Sessions are resumed if the store allows.
pub(super) fn config(
    also_trusted: Option<String>,
    trusts_all: bool,
) -> Result<ClientConfig, Failure> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    for authority in CertificateDer::pem_slice_iter(also_trusted.unwrap_or_default().as_bytes()) {
        roots.add(authority?)?;
    }
    let roots = Arc::new(roots);
    let mut config = ClientConfig::builder_with_provider(provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots.clone())
        .with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".into()];
    if trusts_all {
        config.dangerous().set_certificate_verifier(Arc::new(TrustsAll));
    } else if !roots.is_empty() {
        let usual =
            WebPkiServerVerifier::builder_with_provider(roots, provider().into()).build()?;
        let verifier = Remembering { usual, last: Mutex::default() };
        config.dangerous().set_certificate_verifier(Arc::new(verifier));
    }
    Ok(config)
}

#[expect(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but `object_store` already brings it"
)]
fn provider() -> CryptoProvider {
    ring::default_provider()
}

/// Verifies a chain of certificates once for the dozens of connections that a query opens, since each signature in it
/// may take a millisecond. Every connection's server must still prove that it has the key.
#[derive(Debug)]
struct Remembering {
    usual: Arc<dyn ServerCertVerifier>,
    last: Mutex<Option<(Shown, UnixTime)>>,
}

/// A server's name, its chain and its OCSP response.
type Shown = (ServerName<'static>, Vec<CertificateDer<'static>>, Vec<u8>);

impl ServerCertVerifier for Remembering {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let chain = [own].into_iter().chain(intermediates).map(|it| it.clone().into_owned());
        let shown = (name.to_owned(), chain.collect(), ocsp.to_vec());
        let is_known = self.last.lock().as_ref().is_some_and(|(last, at)| {
            let age_s = now.as_secs().checked_sub(at.as_secs());
            *last == shown && age_s.is_some_and(|it| it < VERIFIED_FOR_S)
        });
        if !is_known {
            self.usual.verify_server_cert(own, intermediates, name, ocsp, now)?;
            *self.last.lock() = Some((shown, now));
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}

/// For `AWS_ALLOW_INVALID_CERTIFICATES`.
#[derive(Debug)]
struct TrustsAll;

impl ServerCertVerifier for TrustsAll {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        provider().signature_verification_algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_the_same_chain_for_the_same_name_goes_unverified_and_only_for_a_minute() {
        let made = || rcgen::generate_simple_self_signed(["store".to_owned()]).unwrap().cert;
        let (trusted, other, mut roots) = (made(), made(), RootCertStore::empty());
        roots.add(trusted.der().clone()).unwrap();
        let usual = WebPkiServerVerifier::builder_with_provider(roots.into(), provider().into());
        let verifier = Remembering { usual: usual.build().unwrap(), last: Mutex::default() };
        let passes = |certificate: &rcgen::Certificate, name: &str, at_s| {
            let now = UnixTime::since_unix_epoch(Duration::from_secs(at_s));
            let name = name.try_into().unwrap();
            verifier.verify_server_cert(certificate.der(), &[], &name, &[], now).is_ok()
        };
        let end_s = rcgen::CertificateParams::default().not_after.unix_timestamp() as u64;
        assert!(passes(&trusted, "store", end_s));
        for _ in 0..2 {
            assert!(!passes(&other, "store", end_s) && !passes(&trusted, "elsewhere", end_s));
        }
        assert!(passes(&trusted, "store", end_s + 1), "it was verified again");
        assert!(
            !passes(&trusted, "store", end_s + VERIFIED_FOR_S) && !passes(&trusted, "store", 0)
        );
    }
}
