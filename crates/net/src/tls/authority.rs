//! The deployment's certificate authority.

use std::time::SystemTime;

use kestrel_protocol::Role;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, SubjectPublicKeyInfo,
};
use serde::{Deserialize, Serialize};

use super::{Certificate, Identity, LIFETIME, generate_key, public_half};
use crate::SetupError;

pub(super) const NAME: &str = "Kestrel deployment authority";

/// Issues identities. Whoever holds it can add any node, so no node does.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Authority {
    pub certificate: String,
    key: String,
}

/// Whom a certificate is for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subject {
    /// A node's name, or a public endpoint's DNS name or IP address.
    pub name: String,
    /// A public endpoint has none.
    pub role: Option<Role>,
}

impl Authority {
    pub fn generate() -> Result<Self, SetupError> {
        Self::of_deployment(Some(format!("{:016x}", rand::random::<u64>())))
    }

    /// Another authority for the same deployment.
    pub fn successor(&self) -> Result<Self, SetupError> {
        Self::of_deployment(Certificate::from_pem(&self.certificate)?.deployment)
    }

    fn of_deployment(deployment: Option<String>) -> Result<Self, SetupError> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, NAME);
        if let Some(deployment) = deployment {
            params.distinguished_name.push(DnType::OrganizationName, deployment);
        }
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = KeyPair::generate()?;
        Ok(Self { certificate: params.self_signed(&key)?.pem(), key: key.serialize_pem() })
    }

    /// A node's or an operator's identity, with a new key.
    pub fn issue(&self, name: &str, role: Role) -> Result<Identity, SetupError> {
        let (subject, key) = (Subject { name: name.into(), role: Some(role) }, generate_key()?);
        let certificate =
            self.certify(&subject, &public_half(&key)?, SystemTime::now() + LIFETIME)?;
        Ok(Identity { authority: self.certificate.clone(), certificate, key })
    }

    /// A certificate as PEM. It is valid from long ago, so that a slow clock shuts no node out.
    pub fn certify(
        &self,
        Subject { name, role }: &Subject,
        public_key: &[u8],
        expires: SystemTime,
    ) -> Result<String, SetupError> {
        let mut params = CertificateParams::new([name.clone()])?;
        if let Some(role) = role {
            params.distinguished_name.push(DnType::OrganizationalUnitName, role.to_string());
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        }
        params.distinguished_name.push(DnType::CommonName, name);
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        params.use_authority_key_identifier_extension = true;
        params.not_after = expires.into();
        // rcgen would derive it from the key, which a renewal keeps.
        params.serial_number = Some(rand::random::<u64>().into());
        let issuer = Issuer::from_ca_cert_pem(&self.certificate, KeyPair::from_pem(&self.key)?)?;
        Ok(params.signed_by(&SubjectPublicKeyInfo::from_der(public_key)?, &issuer)?.pem())
    }

    /// As in [`Certificate::authority`].
    pub fn id(&self) -> Result<String, SetupError> {
        Ok(Certificate::from_pem(&self.certificate)?.authority)
    }
}
