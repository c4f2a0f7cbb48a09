//! The deployment's certificate authority, and the identities that it issues.
//!
//! A certificate's common name and first DNS name are the node's name, and its organisational unit
//! is the role. Callers check the name of the node that they dialled, not its address.

use std::{path::PathBuf, sync::Arc};

use kestrel_protocol::Role;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use serde::{Deserialize, Serialize};
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        self, ClientConfig, RootCertStore, ServerConfig,
        crypto::CryptoProvider,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
        server::{WebPkiClientVerifier, danger::ClientCertVerifier},
    },
};

use crate::{SetupError, files};

/// A PEM certificate chain and its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

const AUTHORITY_NAME: &str = "Kestrel deployment authority";

/// Issues identities. Whoever holds it can add any node, so no node does.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Authority {
    pub certificate: String,
    key: String,
}

/// A certificate, its key, and the authority to trust, all as PEM.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Authority {
    pub fn generate() -> Result<Self, SetupError> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, AUTHORITY_NAME);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = KeyPair::generate()?;
        Ok(Self { certificate: params.self_signed(&key)?.pem(), key: key.serialize_pem() })
    }

    /// A node's or an operator's identity.
    pub fn issue(&self, name: &str, role: Role) -> Result<Identity, SetupError> {
        let mut params = CertificateParams::new([name.to_owned()])?;
        params.distinguished_name.push(DnType::OrganizationalUnitName, role.to_string());
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        self.sign(name, params)
    }

    /// A certificate for a public endpoint at a DNS name or IP address. It has no role.
    pub fn issue_public(&self, address: &str) -> Result<Identity, SetupError> {
        self.sign(address, CertificateParams::new([address.to_owned()])?)
    }

    fn sign(&self, name: &str, mut params: CertificateParams) -> Result<Identity, SetupError> {
        params.distinguished_name.push(DnType::CommonName, name);
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        params.use_authority_key_identifier_extension = true;
        let issuer = Issuer::from_ca_cert_pem(&self.certificate, KeyPair::from_pem(&self.key)?)?;
        let key = KeyPair::generate()?;
        Ok(Identity {
            authority: self.certificate.clone(),
            certificate: params.signed_by(&key, &issuer)?.pem(),
            key: key.serialize_pem(),
        })
    }
}

impl Identity {
    /// The name and role in the certificate.
    pub fn subject(&self) -> Result<(String, Role), SetupError> {
        let certificate =
            CertificateDer::from_pem_slice(self.certificate.as_bytes()).map_err(bad)?;
        subject(&certificate).ok_or_else(|| bad("the certificate names no node and role"))
    }

    pub(crate) fn connector(&self) -> Result<TlsConnector, SetupError> {
        let (chain, key) = parse(&self.certificate, &self.key)?;
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(bad)?
            .with_root_certificates(self.roots()?)
            .with_client_auth_cert(chain, key)
            .map_err(bad)?;
        config.alpn_protocols = vec![b"h2".to_vec()];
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
        Ok(Arc::new(config).into())
    }

    pub(crate) fn caller_verifier(&self) -> Result<Arc<dyn ClientCertVerifier>, SetupError> {
        WebPkiClientVerifier::builder_with_provider(self.roots()?, provider()).build().map_err(bad)
    }

    fn roots(&self) -> Result<Arc<RootCertStore>, SetupError> {
        let mut roots = RootCertStore::empty();
        let authority = CertificateDer::from_pem_slice(self.authority.as_bytes()).map_err(bad)?;
        roots.add(authority).map_err(bad)?;
        Ok(Arc::new(roots))
    }
}

/// TLS for a public endpoint, which asks its clients for no certificate.
pub fn public_acceptor(paths: &TlsFiles) -> Result<TlsAcceptor, SetupError> {
    let (certificate, key) = (files::read_text(&paths.certificate)?, files::read_text(&paths.key)?);
    let config = parse(&certificate, &key).and_then(|(chain, key)| {
        ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(bad)
    });
    Ok(Arc::new(config.map_err(|error| SetupError::file(&paths.certificate, error))?).into())
}

/// The name in a PEM certificate, if it says that a deployment's authority issued it.
pub fn issued_for(certificate: &str) -> Option<String> {
    let certificate = CertificateDer::from_pem_slice(certificate.as_bytes()).ok()?;
    let (_, certificate) = x509_parser::parse_x509_certificate(&certificate).ok()?;
    let [issuer, subject] = [certificate.issuer(), certificate.subject()]
        .map(|name| name.iter_common_name().next()?.as_str().ok());
    subject.filter(|_| issuer == Some(AUTHORITY_NAME)).map(str::to_owned)
}

pub(crate) fn subject(certificate: &CertificateDer<'_>) -> Option<(String, Role)> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let subject = certificate.subject();
    let name = subject.iter_common_name().next()?.as_str().ok()?;
    let role = subject.iter_organizational_unit().next()?.as_str().ok()?;
    Some((name.to_owned(), role.parse().ok()?))
}

pub(crate) fn parse(
    chain: &str,
    key: &str,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), SetupError> {
    let chain = CertificateDer::pem_slice_iter(chain.as_bytes()).collect::<Result<_, _>>();
    Ok((chain.map_err(bad)?, PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(bad)?))
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds far faster")]
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

pub(crate) fn bad(error: impl ToString) -> SetupError {
    SetupError::Tls(error.to_string())
}
