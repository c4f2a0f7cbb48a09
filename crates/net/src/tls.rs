//! The identities by which nodes know each other.
//!
//! A certificate's common name and first DNS name are the node's name, and its organisational unit
//! is the role. Callers check the name of the node that they dialled, not its address.

mod authority;
mod certificate;
mod public;

use std::{sync::Arc, time::Duration};

use kestrel_protocol::Role;
use rcgen::{KeyPair, PublicKeyData};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        self, ClientConfig, CommonState, RootCertStore, ServerConfig,
        client::Resumption,
        crypto::CryptoProvider,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
        server::{WebPkiClientVerifier, danger::ClientCertVerifier},
    },
};

pub use self::{
    authority::{Authority, Subject},
    certificate::Certificate,
    public::{PublicTls, TlsFiles},
};
use crate::{SetupError, signatures::Signatures};

/// Of a new certificate, unless the operator says otherwise.
pub const LIFETIME: Duration = Duration::from_hours(365 * 24);
/// A certificate with less than this left is due for renewal.
pub const RENEWAL_NOTICE: Duration = Duration::from_hours(30 * 24);

/// A certificate, its key, and the authorities to trust, all as PEM.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    /// There are two while one replaces the other.
    pub authority: String,
    pub certificate: String,
    /// Empty in the operator's files if a participant keeps it.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub key: String,
}

/// An identity, ready for use.
pub(crate) struct Credentials {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    pub signatures: Signatures,
}

impl Credentials {
    pub fn new(identity: &Identity) -> Result<Arc<Self>, SetupError> {
        Ok(Arc::new(Self {
            connector: identity.connector()?,
            acceptor: identity.acceptor()?,
            signatures: Signatures::new(identity)?,
        }))
    }
}

/// A node's credentials, last seen as they were when a connection began its handshake.
pub(crate) type Admitted = watch::Receiver<Arc<Credentials>>;

/// Returns once `credentials` change to ones that would not admit the other end of `connection`.
pub(crate) fn until_distrusted(
    mut credentials: Admitted,
    connection: &CommonState,
) -> impl Future<Output = ()> + use<> {
    let chain = connection.peer_certificates().unwrap_or_default().to_vec();
    async move {
        while credentials.changed().await.is_ok() {
            if credentials.borrow().signatures.check(&chain).is_err() {
                return;
            }
        }
        std::future::pending().await
    }
}

impl Identity {
    /// The name and role in the certificate.
    pub fn subject(&self) -> Result<(String, Role), SetupError> {
        let first = parse_chain(&self.certificate)?.first().and_then(subject);
        first.ok_or_else(|| bad("the certificate names no node and role"))
    }

    pub(crate) fn connector(&self) -> Result<TlsConnector, SetupError> {
        let (chain, key) = parse(&self.certificate, &self.key)?;
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(bad)?
            .with_root_certificates(roots(&self.authority)?)
            .with_client_auth_cert(chain, key)
            .map_err(bad)?;
        // No call uses HTTP/2, but a node of an earlier release must get far enough to be named.
        config.alpn_protocols = vec![b"h2".to_vec()];
        // A resumed session shows no certificate, so one that has expired would still be good.
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config).into())
    }

    pub(crate) fn acceptor(&self) -> Result<TlsAcceptor, SetupError> {
        let (chain, key) = parse(&self.certificate, &self.key)?;
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(bad)?
            .with_client_cert_verifier(self.caller_verifier()?)
            .with_single_cert(chain, key)
            .map_err(bad)?;
        config.alpn_protocols = vec![b"h2".to_vec(), crate::peer::BULK.to_vec()];
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config).into())
    }

    pub(crate) fn caller_verifier(&self) -> Result<Arc<dyn ClientCertVerifier>, SetupError> {
        WebPkiClientVerifier::builder_with_provider(roots(&self.authority)?, provider())
            .build()
            .map_err(bad)
    }
}

/// Trusts each authority in `pem`.
pub fn roots(pem: &str) -> Result<Arc<RootCertStore>, SetupError> {
    let mut roots = RootCertStore::empty();
    parse_chain(pem)?.into_iter().try_for_each(|it| roots.add(it)).map_err(bad)?;
    Ok(Arc::new(roots))
}

/// A private key as PEM.
pub fn generate_key() -> Result<String, SetupError> {
    Ok(KeyPair::generate()?.serialize_pem())
}

/// Of a private key in PEM, as in [`Certificate::public_key`].
pub fn public_half(key: &str) -> Result<Vec<u8>, SetupError> {
    Ok(KeyPair::from_pem(key)?.subject_public_key_info())
}

/// Whichever of the private keys in `pem` has this public half.
pub fn find_key(pem: &str, public_key: &[u8]) -> Result<Option<String>, SetupError> {
    for key in PrivateKeyDer::pem_slice_iter(pem.as_bytes()) {
        let key = KeyPair::try_from(&key.map_err(bad)?)?;
        if key.subject_public_key_info() == public_key {
            return Ok(Some(key.serialize_pem()));
        }
    }
    Ok(None)
}

pub fn is_public_key(der: &[u8]) -> bool {
    rcgen::SubjectPublicKeyInfo::from_der(der).is_ok()
}

pub(crate) fn subject(certificate: &CertificateDer<'_>) -> Option<(String, Role)> {
    let Subject { name, role } = Certificate::from_der(certificate).ok()?.subject;
    Some((name, role?))
}

fn parse_chain(pem: &str) -> Result<Vec<CertificateDer<'static>>, SetupError> {
    CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>().map_err(bad)
}

pub(crate) fn parse(
    chain: &str,
    key: &str,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), SetupError> {
    Ok((parse_chain(chain)?, PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(bad)?))
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds far faster")]
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

pub(crate) fn bad(error: impl ToString) -> SetupError {
    SetupError::Tls(error.to_string())
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn every_connection_checks_the_certificates_afresh() {
        let identity = Authority::generate().unwrap().issue("log-1", Role::Log).unwrap();
        let ends = Credentials::new(&identity).unwrap();
        for _ in 0..2 {
            let (near, far) = duplex(1 << 16);
            let connecting = ends.connector.connect("log-1".try_into().unwrap(), near);
            let (mut caller, mut callee) =
                tokio::try_join!(connecting, ends.acceptor.accept(far)).unwrap();
            // A ticket for the next connection would arrive before this.
            callee.write_u8(0).await.unwrap();
            caller.read_u8().await.unwrap();
            assert_eq!(callee.get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
        }
    }
}
