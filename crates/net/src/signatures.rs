//! Signing with a node's own TLS key, for messages that reach their reader through another node.

use std::sync::Arc;

use alloy_primitives::Bytes;
use kestrel_protocol::{Role, log::NodeSignature};
use parking_lot::Mutex;
use tokio_rustls::rustls::{
    SignatureScheme,
    crypto::WebPkiSupportedAlgorithms,
    pki_types::{CertificateDer, UnixTime},
    server::danger::ClientCertVerifier,
    sign::Signer,
};
use webpki::EndEntityCert;

use crate::{SetupError, tls};

pub(crate) struct Signatures {
    certificates: Vec<Bytes>,
    key: Box<dyn Signer>,
    authority: Arc<dyn ClientCertVerifier>,
    algorithms: WebPkiSupportedAlgorithms,
    /// The last certificate that the authority was found to have issued. A feed has one signer
    /// for long stretches.
    last_checked: Mutex<Option<(Bytes, (String, Role))>>,
}

impl Signatures {
    pub fn new(identity: &tls::Identity) -> Result<Self, SetupError> {
        let (provider, (chain, key)) =
            (tls::provider(), tls::parse(&identity.certificate, &identity.key)?);
        let algorithms = provider.signature_verification_algorithms;
        let key = provider.key_provider.load_private_key(key).map_err(tls::bad)?;
        let key = key.choose_scheme(&algorithms.supported_schemes());
        Ok(Self {
            certificates: chain.iter().map(|der| Bytes::copy_from_slice(der)).collect(),
            key: key.ok_or_else(|| tls::bad("the key is of an unsupported kind"))?,
            authority: identity.caller_verifier()?,
            algorithms,
            last_checked: Mutex::default(),
        })
    }

    /// `message` must start with a label, so that it can stand for nothing else that the key signs.
    pub fn sign(&self, message: &[u8]) -> NodeSignature {
        NodeSignature {
            certificates: self.certificates.clone(),
            scheme: self.key.scheme().into(),
            signature: self.key.sign(message).expect("a loaded key signs").into(),
        }
    }

    /// The name and role of the node of this deployment that signed `message`, if one did.
    pub fn signer(&self, message: &[u8], signed: &NodeSignature) -> Option<(String, Role)> {
        let chain: Vec<_> =
            signed.certificates.iter().map(|der| CertificateDer::from_slice(der)).collect();
        let (own, issuers) = chain.split_first()?;
        let scheme = SignatureScheme::from(signed.scheme);
        let (_, algorithms) = self.algorithms.mapping.iter().find(|(known, _)| *known == scheme)?;
        let key = EndEntityCert::try_from(own).ok()?;
        key.verify_signature(*algorithms.first()?, message, &signed.signature).ok()?;

        let mut last = self.last_checked.lock();
        if last.as_ref().is_none_or(|(checked, _)| checked[..] != own[..]) {
            self.authority.verify_client_cert(own, issuers, UnixTime::now()).ok()?;
            *last = Some((Bytes::copy_from_slice(own), tls::subject(own)?));
        }
        last.as_ref().map(|(_, subject)| subject.clone())
    }
}
