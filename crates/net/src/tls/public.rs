//! TLS for a public endpoint, which asks its clients for no certificate.

use std::{path::PathBuf, sync::Arc};

use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::{
            CryptoProvider,
            aws_lc_rs::{self, Ticketer, kx_group},
        },
        server::{ClientHello, ResolvesServerCert},
        sign::CertifiedKey,
    },
};

use super::{Certificate, bad, parse};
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
    /// A private key as PEM. It signs once for each new wallet, so it is on the curve that is fastest.
    pub fn generate_key() -> Result<String, SetupError> {
        Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?.serialize_pem())
    }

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
        let mut config = builder.with_no_client_auth().with_cert_resolver(Arc::new(self.clone()));
        // Over HTTP/2, a wallet that gives up on a held call keeps its connection.
        config.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
        // The client keeps its session, since a busy port would turn any cache over in seconds.
        config.ticketer = Ticketer::new().map_err(bad)?;
        config.send_tls13_tickets = 1;
        Ok(Arc::new(config).into())
    }
}

/// Nearly every client lists P-384, and rustls would then choose it, at the cost of a round trip and
/// several times the CPU. See journal/a-cheaper-handshake.md.
fn provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![kx_group::X25519MLKEM768, kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() })
}

impl ResolvesServerCert for PublicTls {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.borrow().0.clone())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::Role;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio_rustls::{
        TlsConnector,
        rustls::{ClientConfig, HandshakeKind, NamedGroup, crypto::SupportedKxGroup},
    };

    use super::*;
    use crate::tls::{Authority, Identity, roots};

    /// In the order of OpenSSL 3.0, which sends a key for the first.
    const CLASSIC: [&dyn SupportedKxGroup; 3] =
        [kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];

    struct Port(TlsAcceptor, Identity);

    impl Port {
        fn new() -> Self {
            let identity = Authority::generate().unwrap().issue("rpc-1", Role::Rpc).unwrap();
            let dir = tempfile::tempdir().unwrap();
            let [certificate, key] = ["certificate", "key"].map(|name| dir.path().join(name));
            std::fs::write(&certificate, &identity.certificate).unwrap();
            std::fs::write(&key, &identity.key).unwrap();
            let tls = PublicTls::watch(TlsFiles { certificate, key }).unwrap();
            Self(tls.acceptor().unwrap(), identity)
        }

        fn client(&self, groups: &[&'static dyn SupportedKxGroup], alpn: &[&str]) -> TlsConnector {
            let provider =
                CryptoProvider { kx_groups: groups.into(), ..aws_lc_rs::default_provider() };
            let mut config = ClientConfig::builder_with_provider(provider.into())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(roots(&self.1.authority).unwrap())
                .with_no_client_auth();
            config.alpn_protocols = alpn.iter().copied().map(Vec::from).collect();
            Arc::new(config).into()
        }

        async fn shake(&self, client: &TlsConnector) -> (HandshakeKind, NamedGroup, String) {
            let (near, far) = duplex(1 << 16);
            let connecting = client.connect("rpc-1".try_into().unwrap(), near);
            let (mut wallet, mut node) = tokio::try_join!(connecting, self.0.accept(far)).unwrap();
            // The ticket arrives before this.
            node.write_u8(0).await.unwrap();
            wallet.read_u8().await.unwrap();
            let agreed = node.get_ref().1;
            let protocol = String::from_utf8_lossy(agreed.alpn_protocol().unwrap_or_default());
            let group = agreed.negotiated_key_exchange_group().unwrap().name();
            (agreed.handshake_kind().unwrap(), group, protocol.into())
        }
    }

    #[tokio::test]
    async fn a_client_gets_the_group_whose_key_it_has_sent_and_the_best_protocol_that_it_offers() {
        let (port, hybrid) = (Port::new(), [&[kx_group::X25519MLKEM768], &CLASSIC[..]].concat());
        let cases: [(_, &[_], _); 4] = [
            (&hybrid[..], &["http/1.1", "h2"], "h2"),
            (&CLASSIC, &["http/1.1"], "http/1.1"),
            (&CLASSIC, &["http/1.0"], "http/1.0"),
            (&CLASSIC[1..], &[], ""),
        ];
        for (groups, offered, protocol) in cases {
            let agreed = port.shake(&port.client(groups, offered)).await;
            assert_eq!(agreed, (HandshakeKind::Full, groups[0].name(), protocol.into()));
        }
    }

    #[tokio::test]
    async fn a_wallet_resumes_its_sessions_however_many_others_connect() {
        let port = Port::new();
        let wallet = port.client(&CLASSIC, &[]);
        port.shake(&wallet).await;
        for _ in 0..2 {
            for _ in 0..300 {
                port.shake(&port.client(&CLASSIC, &[])).await;
            }
            assert_eq!(port.shake(&wallet).await.0, HandshakeKind::Resumed);
        }
    }
}
