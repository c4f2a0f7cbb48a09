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
    /// Another store, from which the scrub mends the first. With it, an object that decays costs
    /// nothing. It is off by default because only the operator can provide a store that fails apart
    /// from the first, and it doubles the space. Give one to any chain whose history matters. See
    /// `journal/a-second-store.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second: Option<Location>,
    /// See [`Settings::check_limit`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check_within: Option<Retention>,
    /// See [`Settings::lease_length`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lease: Option<LeaseLength>,
}

impl Settings {
    const USUAL_CHECK_LIMIT: Duration = Duration::from_secs(30 * 24 * 3600);
    const USUAL_LEASE: Duration = Duration::from_secs(600);

    pub fn new(url: Location, retain: Retention) -> Self {
        Self { url, retain, second: None, check_within: None, lease: None }
    }

    /// The longest that an archived segment may go unread.
    pub fn check_limit(&self) -> Duration {
        self.check_within.map_or(Self::USUAL_CHECK_LIMIT, |it| it.0)
    }

    /// How long a group serves after it has last read the archive. A takeover waits a tenth longer.
    pub fn lease_length(&self) -> Duration {
        self.lease.map_or(Self::USUAL_LEASE, |it| it.0)
    }

    pub fn locations(&self) -> impl Iterator<Item = &Location> {
        [&self.url].into_iter().chain(&self.second)
    }

    pub fn folders_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.url].into_iter().chain(&mut self.second).filter_map(|location| match location {
            Location::Folder(path) => Some(path),
            Location::S3 { .. } => None,
        })
    }

    pub fn check(&self) -> Result<(), &'static str> {
        match self.second.as_ref() == Some(&self.url) {
            true => Err("archive.second: must be another place than archive.url"),
            false => Ok(()),
        }
    }
}

/// `file:///PATH` or just a path, or `s3://BUCKET/PATH`.
#[derive(Clone, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub enum Location {
    Folder(PathBuf),
    S3 { bucket: String, path: String },
}

impl Location {
    pub fn folder(&self) -> Option<&PathBuf> {
        match self {
            Self::Folder(path) => Some(path),
            Self::S3 { .. } => None,
        }
    }

    /// With a folder's path in full, and no `..` in it. Links stay, since hosts may differ in them.
    pub fn absolute(self) -> Self {
        let Some(Ok(path)) = self.folder().map(std::path::absolute) else { return self };
        let up_to_last_step_back = path.ancestors().find(|it| it.ends_with(".."));
        let plain = up_to_last_step_back.and_then(|start| {
            let start_in_full = start.canonicalize().ok()?;
            Some(start_in_full.iter().chain(path.strip_prefix(start).ok()?).collect())
        });
        Self::Folder(plain.unwrap_or(path))
    }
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
    pub const SHORTEST: Duration = Duration::from_secs(30);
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

/// The length of a lease, or of an operator's extension of one, in whole seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct LeaseLength(pub Duration);

impl LeaseLength {
    const SHORTEST: Self = Self(Duration::from_secs(5));
    pub const LONGEST: Self = Self(Duration::from_secs(7 * 24 * 3600));
}

impl FromStr for LeaseLength {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (length, least, most) =
            (kestrel_net::duration::parse(text)?, Self::SHORTEST, Self::LONGEST);
        match (least.0..=most.0).contains(&length) && length.subsec_nanos() == 0 {
            true => Ok(Self(length)),
            false => {
                Err(format!("{text:?} is not a whole number of seconds from {least} to {most}"))
            }
        }
    }
}

impl fmt::Display for LeaseLength {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(f)
    }
}
