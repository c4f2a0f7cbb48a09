//! Where the archive is, and how much history stays on the nodes, as people type them.

use std::{fmt, path::PathBuf, str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use url::Url;

/// The section `[archive]` of a node's config, and of a deployment's description.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub url: Location,
    #[serde(default)]
    pub retain: Retention,
}

/// `file:///PATH` or just a path, or `s3://BUCKET/PATH`.
#[derive(Clone, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub enum Location {
    Folder(PathBuf),
    S3 { bucket: String, path: String },
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if !text.is_empty() && !text.contains(':') || text.starts_with(['/', '.']) {
            return Ok(Self::Folder(text.into()));
        }
        let is_plain = |url: &Url| {
            url.username().is_empty()
                && (url.password(), url.port(), url.query(), url.fragment())
                    == (None, None, None, None)
        };
        let location = Url::parse(text).ok().filter(is_plain).and_then(|url| match url.scheme() {
            "file" => url.to_file_path().ok().map(Self::Folder),
            "s3" => Some(Self::S3 {
                bucket: url.host_str()?.into(),
                path: url.path().trim_matches('/').into(),
            }),
            _ => None,
        });
        location.ok_or_else(|| {
            "an archive is file:///PATH, with three slashes, or s3://BUCKET/PATH".into()
        })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => match Url::from_file_path(path) {
                Ok(url) => url.fmt(f),
                Err(()) => path.display().fmt(f),
            },
            Self::S3 { bucket, path } => write!(f, "s3://{bucket}/{path}"),
        }
    }
}

/// The least history that stays on the nodes' own disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Retention(pub Duration);

impl Retention {
    const SHORTEST: Duration = Duration::from_secs(30);
}

impl Default for Retention {
    fn default() -> Self {
        Self(Duration::from_secs(24 * 3600))
    }
}

impl FromStr for Retention {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match kestrel_net::duration::parse(text)? {
            duration if duration >= Self::SHORTEST => Ok(Self(duration)),
            _ => Err(format!("{text:?} is shorter than {}", Self(Self::SHORTEST))),
        }
    }
}

impl fmt::Display for Retention {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(f)
    }
}
