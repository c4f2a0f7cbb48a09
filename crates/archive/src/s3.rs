//! How a bucket is reached.

use std::{sync::Arc, time::Duration};

use object_store::{
    ClientOptions, RetryConfig, StaticCredentialProvider,
    aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider},
};
use url::Url;

use crate::{Error, key_file::KeyFile, listings::CheckListings};

/// Few, because a node tries again by itself and reports the failure meanwhile, and a command uses
/// [`crate::Archive::insisting`].
const RETRIES: usize = 2;
const RETRY_FOR: Duration = Duration::from_secs(10);

/// The endpoint and the keys are always given, so that no cloud's metadata address is ever asked.
pub struct S3Access {
    endpoint: String,
    keys: AwsCredentialProvider,
    pub(crate) key_file: Option<Arc<KeyFile>>,
    region: Option<String>,
}

impl S3Access {
    /// A bucket that has an endpoint of its own, such as `AWS_ENDPOINT_URL_FOR_MY_BUCKET`, takes every
    /// variable with that ending, so that one provider is never sent another's keys.
    pub fn of_bucket(
        bucket: &str,
        variable: impl Fn(&str) -> Option<String>,
    ) -> Result<Self, Error> {
        let ending = bucket.to_uppercase().replace(|it: char| !it.is_ascii_alphanumeric(), "_");
        let ending = format!("_FOR_{ending}");
        let has_own =
            variable(&format!("AWS_ENDPOINT_URL{ending}")).is_some_and(|it| !it.is_empty());
        Self::read_ending(if has_own { &ending } else { "" }, variable)
    }

    /// Reads them under the names of the usual environment variables.
    pub fn read(variable: impl Fn(&str) -> Option<String>) -> Result<Self, Error> {
        Self::read_ending("", variable)
    }

    fn read_ending(ending: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Self, Error> {
        let optional =
            |name| variable(&format!("{name}{ending}")).filter(|value| !value.is_empty());
        let required = |name| {
            let problem =
                || format!("an s3:// archive needs the environment variable {name}{ending}");
            optional(name).ok_or_else(|| Error::Setup(problem()))
        };
        let endpoint =
            required("AWS_ENDPOINT_URL").or_else(|error| optional("AWS_ENDPOINT").ok_or(error))?;
        if !Url::parse(&endpoint).is_ok_and(|url| matches!(url.scheme(), "http" | "https")) {
            return Err(Error::Setup(format!(
                "AWS_ENDPOINT_URL{ending} must start with https:// or http://"
            )));
        }
        let key_file = match optional("AWS_SHARED_CREDENTIALS_FILE") {
            Some(path) if optional("AWS_ACCESS_KEY_ID").is_some() => {
                tracing::warn!(
                    "the keys in {path} are ignored, since AWS_ACCESS_KEY_ID{ending} is set"
                );
                None
            }
            Some(path) => {
                let file = KeyFile::open(path, optional("AWS_PROFILE").unwrap_or("default".into()));
                Some(Arc::new(file.map_err(|error| {
                    Error::Setup(format!(
                        "with no AWS_ACCESS_KEY_ID{ending}, the keys come from {error}"
                    ))
                })?))
            }
            None => None,
        };
        let keys: AwsCredentialProvider = match &key_file {
            Some(file) => file.clone(),
            None => Arc::new(StaticCredentialProvider::new(AwsCredential {
                key_id: required("AWS_ACCESS_KEY_ID")?,
                secret_key: required("AWS_SECRET_ACCESS_KEY")?,
                token: optional("AWS_SESSION_TOKEN"),
            })),
        };
        let region = optional("AWS_REGION").or_else(|| optional("AWS_DEFAULT_REGION"));
        Ok(Self { endpoint, keys, key_file, region })
    }

    #[allow(deprecated, reason = "it is the provider that the nodes use among themselves")]
    pub(crate) fn builder(self, bucket: &str) -> AmazonS3Builder {
        // It fails only if the process has a provider already.
        tokio_rustls::rustls::crypto::ring::default_provider().install_default().ok();
        let retry =
            RetryConfig { max_retries: RETRIES, retry_timeout: RETRY_FOR, ..Default::default() };
        let builder = AmazonS3Builder::new()
            // Each call has the archive's own limit.
            .with_client_options(ClientOptions::new().with_timeout_disabled())
            .with_http_connector(CheckListings)
            .with_bucket_name(bucket)
            .with_allow_http(self.endpoint.starts_with("http://"))
            .with_endpoint(self.endpoint)
            .with_credentials(self.keys)
            .with_retry(retry);
        self.region.into_iter().fold(builder, AmazonS3Builder::with_region)
    }
}
