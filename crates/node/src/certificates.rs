//! A node's own certificates: finding their keys, taking up renewed ones, and warning of expiry.

use std::{
    path::Path,
    time::{Duration, SystemTime},
};

use alloy_primitives::{B256, keccak256};
use kestrel_net::{
    Net, SetupError, files,
    tls::{self, Certificate, Identity, PublicTls},
};
use serde::{Deserialize, Serialize};

use crate::{Health, config::Keys};

/// The private keys of a participant's own certificates, beside a verifier's `keys.json`.
pub const OWN_KEYS_FILE: &str = "participant.tls.keys";
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// What a node's status says under `certificates`.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct InUse {
    /// See [`digest`].
    pub digest: B256,
    /// That of its public certificate, if the deployment issued it.
    pub public_authority: Option<String>,
    /// When the first of its certificates does.
    pub expires: String,
}

/// Stands for a certificate and the authorities that are trusted with it.
pub fn digest(identity: &Identity) -> B256 {
    keccak256([identity.authority.as_str(), &identity.certificate].concat())
}

/// The identity in a `keys.json`, with its key even if a participant keeps that.
pub fn read_identity(keys: &Path) -> Result<Identity, SetupError> {
    let mut identity = Keys::read(keys)?.identity;
    if identity.key.is_empty() {
        let path = keys.with_file_name(OWN_KEYS_FILE);
        let public_key = Certificate::from_pem(&identity.certificate)?.public_key;
        let found = tls::find_key(&files::read_text(&path)?, &public_key);
        identity.key = found.map_err(|error| SetupError::file(&path, error))?.ok_or_else(|| {
            SetupError::file(&path, "lacks the key of the certificate in keys.json")
        })?;
    }
    Ok(identity)
}

/// Has `net` use whichever identity `keys` holds from now on, and keeps the status current.
pub(crate) fn follow(
    (net, health): (&Net, &Health),
    (keys, mut identity): (&Path, Identity),
    public: Option<PublicTls>,
) -> Result<(), SetupError> {
    let (paths, path) =
        (vec![keys.to_owned(), keys.with_file_name(OWN_KEYS_FILE)], keys.to_owned());
    let mut on_disk = files::watch(paths, move || read_identity(&path))?;
    on_disk.mark_changed();
    let mut expires = Certificate::from_pem(&identity.certificate)?.expires;
    let (renewed, health) = (net.clone(), health.clone());
    net.spawn(async move {
        loop {
            if tokio::time::timeout(REPORT_INTERVAL, on_disk.changed()).await.is_ok() {
                let new = Identity::clone(&on_disk.borrow());
                match (new != identity).then(|| renewed.renew(&new)) {
                    Some(Ok(certificate)) => (identity, expires) = (new, certificate.expires),
                    Some(Err(error)) => tracing::error!(%error, "keeping the previous certificate"),
                    None => {}
                }
            }
            let public = public.as_ref().map(PublicTls::certificate);
            // Another authority's may be short-lived and renewed late, so it counts only once it has expired.
            let watched =
                public.iter().filter(|it| it.is_of_deployment || it.expires < SystemTime::now());
            let expires = watched.map(|it| it.expires).fold(expires, Ord::min);
            let in_use = InUse {
                digest: digest(&identity),
                public_authority: public.filter(|it| it.is_of_deployment).map(|it| it.authority),
                expires: date(expires),
            };
            health.set("certificates", in_use);
            health.set("certificateProblem", problem(renewed.name(), expires));
            let since_epoch = expires.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
            metrics::gauge!("kestrel_certificate_expiry_timestamp_seconds").set(since_epoch);
        }
    });
    Ok(())
}

/// A sentence, if a certificate of `holder` that ends then is due for renewal.
pub fn problem(holder: &str, expires: SystemTime) -> Option<String> {
    let now = SystemTime::now();
    let verb = if expires < now { "expired" } else { "expires" };
    (expires < now + tls::RENEWAL_NOTICE).then(|| {
        let date = date(expires);
        format!("a certificate of {holder} {verb} at {date}: see `kestrel certificates renew`")
    })
}

pub fn date(time: SystemTime) -> String {
    humantime::format_rfc3339_seconds(time.max(SystemTime::UNIX_EPOCH)).to_string()
}
