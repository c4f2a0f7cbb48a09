//! Keys in a file of AWS's shared format, which is read for each request, so that temporary ones can
//! be renewed while a node runs.

use std::{fs, sync::Arc};

use async_trait::async_trait;
use object_store::{CredentialProvider, aws::AwsCredential};
use parking_lot::Mutex;

use crate::Error;

#[derive(Debug)]
pub(crate) struct KeyFile {
    path: String,
    profile: String,
    /// These serve while the file is being rewritten.
    last: Mutex<Arc<AwsCredential>>,
}

impl KeyFile {
    pub fn open(path: String, profile: String) -> Result<Self, Error> {
        let text = fs::read_to_string(&path).map_err(|it| Error::Setup(format!("{path}: {it}")))?;
        let keys = parse(&text, &profile).ok_or_else(|| {
            Error::Setup(format!(
                "{path}: [{profile}] needs aws_access_key_id and aws_secret_access_key"
            ))
        })?;
        Ok(Self { path, profile, last: Mutex::new(keys.into()) })
    }
}

#[async_trait]
impl CredentialProvider for KeyFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let text = tokio::fs::read_to_string(&self.path).await.unwrap_or_default();
        let mut last = self.last.lock();
        if let Some(keys) = parse(&text, &self.profile) {
            *last = keys.into();
        }
        Ok(last.clone())
    }
}

fn parse(text: &str, profile: &str) -> Option<AwsCredential> {
    let heading = format!("[{profile}]");
    let value = |name: &str| {
        let below = text.lines().map(str::trim).skip_while(|line| *line != heading).skip(1);
        let section = below.take_while(|line| !line.starts_with('['));
        let mut pairs = section.filter_map(|line| line.split_once('='));
        let (_, value) = pairs.find(|(key, _)| key.trim().eq_ignore_ascii_case(name))?;
        Some(value.trim().to_owned()).filter(|value| !value.is_empty())
    };
    Some(AwsCredential {
        key_id: value("aws_access_key_id")?,
        secret_key: value("aws_secret_access_key")?,
        token: value("aws_session_token"),
    })
}
