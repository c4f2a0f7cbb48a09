//! What a certificate says, whether or not it is genuine.

use std::time::SystemTime;

use alloy_primitives::hex;
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use x509_parser::{extensions::ParsedExtension, x509::AttributeTypeAndValue};

use super::{Subject, authority, bad};
use crate::SetupError;

#[derive(Clone, Debug)]
pub struct Certificate {
    pub subject: Subject,
    /// A DER `SubjectPublicKeyInfo`.
    pub public_key: Vec<u8>,
    pub expires: SystemTime,
    /// The identifier of its issuer's key, in hex.
    pub authority: String,
    /// Whether its issuer is the authority of some deployment.
    pub is_of_deployment: bool,
    /// What all the authorities of one deployment share. Those of releases up to 0.3.0 have none.
    pub(crate) deployment: Option<String>,
}

impl Certificate {
    /// The first of those in `pem`.
    pub fn from_pem(pem: &str) -> Result<Self, SetupError> {
        Self::from_der(&CertificateDer::from_pem_slice(pem.as_bytes()).map_err(bad)?)
    }

    pub fn all_from_pem(pem: &str) -> Result<Vec<Self>, SetupError> {
        super::parse_chain(pem)?.iter().map(|der| Self::from_der(der)).collect()
    }

    pub(crate) fn from_der(der: &[u8]) -> Result<Self, SetupError> {
        let (_, parsed) = x509_parser::parse_x509_certificate(der).map_err(bad)?;
        let text = |part: Option<&AttributeTypeAndValue>| Some(part?.as_str().ok()?.to_owned());
        let (subject, issuer) = (parsed.subject(), parsed.issuer());
        let (mut own_key, mut issuers_key) = (None, None);
        for extension in parsed.extensions() {
            match extension.parsed_extension() {
                ParsedExtension::SubjectKeyIdentifier(id) => own_key = Some(id),
                ParsedExtension::AuthorityKeyIdentifier(id) => {
                    issuers_key = id.key_identifier.as_ref();
                }
                _ => {}
            }
        }
        Ok(Self {
            subject: Subject {
                name: text(subject.iter_common_name().next()).unwrap_or_default(),
                role: text(subject.iter_organizational_unit().next())
                    .and_then(|it| it.parse().ok()),
            },
            public_key: parsed.public_key().raw.to_vec(),
            expires: parsed.validity().not_after.to_datetime().into(),
            authority: issuers_key.or(own_key).map(|id| hex::encode(id.0)).unwrap_or_default(),
            is_of_deployment: text(issuer.iter_common_name().next()).as_deref()
                == Some(authority::NAME),
            deployment: text(issuer.iter_organization().next()),
        })
    }
}
