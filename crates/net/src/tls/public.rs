//! TLS for a public endpoint, which asks its clients for no certificate.

use std::{path::PathBuf, sync::Arc};

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        server::{ClientHello, ResolvesServerCert},
        sign::CertifiedKey,
    },
};

use super::{Certificate, bad, parse, provider};
use crate::{SetupError, files};

/// A PEM certificate chain and its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// Each new connection gets the last certificate and key that the files held and that matched.
#[derive(Clone, Debug)]
pub struct PublicTls(watch::Receiver<Arc<(Arc<CertifiedKey>, Certificate)>>);

impl PublicTls {
    pub fn watch(TlsFiles { certificate, key }: TlsFiles) -> Result<Self, SetupError> {
        let paths = vec![certificate.clone(), key.clone()];
        let read = move || {
            let (chain, key) = (files::read_text(&certificate)?, files::read_text(&key)?);
            let pair = parse(&chain, &key).and_then(|(ders, key)| {
                let certified = CertifiedKey::from_der(ders, key, &provider()).map_err(bad)?;
                Ok((Arc::new(certified), Certificate::from_pem(&chain)?))
            });
            pair.map_err(|error| SetupError::file(&certificate, error))
        };
        files::watch(paths, read).map(Self)
    }

    pub fn certificate(&self) -> Certificate {
        self.0.borrow().1.clone()
    }

    pub fn acceptor(&self) -> Result<TlsAcceptor, SetupError> {
        let builder = ServerConfig::builder_with_provider(provider());
        let builder = builder.with_safe_default_protocol_versions().map_err(bad)?;
        Ok(Arc::new(builder.with_no_client_auth().with_cert_resolver(Arc::new(self.clone())))
            .into())
    }
}

impl ResolvesServerCert for PublicTls {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.borrow().0.clone())
    }
}
