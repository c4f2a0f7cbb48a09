//! Keys in a file of AWS's shared format, which is read for each request, so that temporary ones can
//! be renewed while a node runs.
//!
//! While the file cannot be used, its last good keys serve, since it may be half rewritten and they
//! may be valid for hours. The log says so at once, and so does every failure of the bucket.

use std::{
    fs, io,
    sync::Arc,
    time::{Duration, Instant},
};

use async_trait::async_trait;
use ini::{Ini, Properties};
use object_store::{CredentialProvider, aws::AwsCredential};
use parking_lot::Mutex;

use crate::Error;

const WARN_EVERY: Duration = Duration::from_secs(60);
const KEY_ID: &str = "aws_access_key_id";
const SECRET: &str = "aws_secret_access_key";
const TOKEN: &str = "aws_session_token";
/// The token's older name, which AWS's tools still read.
const OLD_TOKEN: &str = "aws_security_token";

/// Why a file gives no keys. None quotes the file, which holds secrets.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
enum Problem {
    #[error("it cannot be read: {0}")]
    Unreadable(String),
    #[error("line {0} ends before its `=`, its `]` or its closing quote")]
    Syntax(usize),
    #[error("a line is neither a [profile], a comment nor `name = value`")]
    StrayLine,
    #[error("it has no keys under [{0}]")]
    NoProfile(String),
    #[error("its last keys under [{0}] lack {1}")]
    Lacks(String, &'static str),
    #[error("{0} has a character that no key has, such as a curly quote")]
    Character(&'static str),
}

#[derive(Debug)]
pub(crate) struct KeyFile {
    path: String,
    profile: String,
    last: Mutex<LastRead>,
}

#[derive(Debug)]
struct LastRead {
    good_keys: Arc<AwsCredential>,
    /// With the time of its last warning.
    problem: Option<(Problem, Instant)>,
}

impl KeyFile {
    pub fn open(path: String, profile: String) -> Result<Self, Error> {
        let keys = parse(fs::read_to_string(&path), &profile)
            .map_err(|problem| Error::Setup(format!("{path}, but {problem}")))?;
        let last = Mutex::new(LastRead { good_keys: keys.into(), problem: None });
        Ok(Self { path, profile, last })
    }

    /// Why old keys are in use, if they are.
    pub fn problem(&self) -> Option<String> {
        self.last.lock().problem.as_ref().map(|(problem, _)| self.describe(problem))
    }

    fn describe(&self, problem: &Problem) -> String {
        format!("old keys are in use in place of those in {}, since {problem}", self.path)
    }
}

#[async_trait]
impl CredentialProvider for KeyFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let keys = parse(tokio::fs::read_to_string(&self.path).await, &self.profile);
        let mut last = self.last.lock();
        match (keys, &last.problem) {
            (Ok(keys), _) => *last = LastRead { good_keys: keys.into(), problem: None },
            (Err(new), Some((old, warned))) if new == *old && warned.elapsed() < WARN_EVERY => {}
            (Err(problem), _) => {
                tracing::warn!("{}", self.describe(&problem));
                last.problem = Some((problem, Instant::now()));
            }
        }
        Ok(last.good_keys.clone())
    }
}

fn parse(text: io::Result<String>, profile: &str) -> Result<AwsCredential, Problem> {
    let text = text.map_err(|error| Problem::Unreadable(error.to_string()))?;
    // The parser misreads a comment that is indented.
    let lines = Vec::from_iter(text.trim_start_matches('\u{feff}').lines().map(str::trim));
    let file = Ini::load_from_str_noescape(&lines.join("\n"))
        .map_err(|error| Problem::Syntax(error.line))?;
    // The parser takes a line with no `=` for the start of the next name, which would hide that one.
    let mut names = file.iter().flat_map(|(_, section)| section.iter());
    if names.any(|(name, _)| name.contains('\n')) {
        return Err(Problem::StrayLine);
    }
    // A section that was appended replaces the earlier ones whole, or an old token would stay.
    let has_keys = |section: &&Properties| {
        [KEY_ID, SECRET, TOKEN, OLD_TOKEN].iter().any(|name| last_value(section, name).is_some())
    };
    let section = (file.section_all(Some(profile)).rfind(has_keys))
        .ok_or_else(|| Problem::NoProfile(profile.to_owned()))?;
    let optional = |name| match last_value(section, name).filter(|value| !value.is_empty()) {
        Some(value) if !value.bytes().all(|byte| may_have(name, byte)) => {
            Err(Problem::Character(name))
        }
        value => Ok(value.map(str::to_owned)),
    };
    let required = |name| optional(name)?.ok_or_else(|| Problem::Lacks(profile.to_owned(), name));
    Ok(AwsCredential {
        key_id: required(KEY_ID)?,
        secret_key: required(SECRET)?,
        token: optional(TOKEN)?.or(optional(OLD_TOKEN)?),
    })
}

/// Some stores take any passphrase as a secret. The other values go into a header.
fn may_have(name: &str, byte: u8) -> bool {
    byte.is_ascii_graphic() || (name, byte) == (SECRET, b' ')
}

fn last_value<'a>(section: &'a Properties, name: &str) -> Option<&'a str> {
    section.iter().rfind(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| value)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN: &str = "[default]\naws_access_key_id = ID\naws_secret_access_key = a/b+#;\\c\n\
                         aws_session_token = t==\n";

    fn read(text: &str) -> Result<[String; 3], Problem> {
        let keys = parse(Ok(text.to_owned()), "default")?;
        Ok([keys.key_id, keys.secret_key, keys.token.unwrap_or_default()])
    }

    #[test]
    fn a_file_gives_the_same_keys_however_it_was_saved() {
        let old = PLAIN.replace("= ", "= old");
        let files = [
            PLAIN.to_owned(),
            PLAIN.trim_end().to_owned(),
            format!("\u{feff}{PLAIN}"),
            PLAIN.replace('\n', "\r\n"),
            PLAIN.replace('\n', " # renewed hourly\n"),
            PLAIN.replace('\n', "\t; renewed hourly\r\n"),
            PLAIN.replace('\n', "\n# key = value\n\n"),
            PLAIN.replace('\n', "\n  # aws_access_key_id = old\n"),
            PLAIN.replace('\n', "\n  ; indented\n"),
            PLAIN.replace('\n', "  \n    "),
            PLAIN.replace(" = ", ": "),
            PLAIN.replace(" = ", "="),
            PLAIN.replace("= ", "= \"").replace('\n', "\"\n").replace("]\"", "]"),
            PLAIN.replace("= ", "= '").replace('\n', "' # quoted\n").replace("]'", "]"),
            PLAIN.replace("[default]", "[ default ]"),
            PLAIN.replace("aws_access_key_id", "AWS_ACCESS_KEY_ID"),
            PLAIN.replace(TOKEN, OLD_TOKEN),
            format!("{old}{PLAIN}"),
            format!("{old}{}", PLAIN.replace("[default]", "")),
            format!("{PLAIN}[default]\nregion = here\ns3 =\n  addressing_style = path\n"),
            format!("{0}{PLAIN}{0}", old.replace("default", "other")),
        ];
        for file in files {
            assert_eq!(read(&file), Ok(["ID", "a/b+#;\\c", "t=="].map(String::from)), "{file}");
        }
    }

    #[test]
    fn appended_keys_do_not_inherit_the_old_token() {
        let file = format!("{PLAIN}[default]\n{KEY_ID} = new\n{SECRET} = s\n");
        assert_eq!(read(&file), Ok(["new", "s", ""].map(String::from)));
    }

    #[test]
    fn a_file_that_gives_no_sure_keys_has_its_cause_named() {
        let lacks = |name| Problem::Lacks("default".into(), name);
        let cases = [
            (String::new(), Problem::NoProfile("default".into())),
            (PLAIN.replace("default", "profile default"), Problem::NoProfile("default".into())),
            (format!("{PLAIN}[default]\n{KEY_ID} = new\n"), lacks(SECRET)),
            (PLAIN.replace("= ID", "="), lacks(KEY_ID)),
            (PLAIN.replace("ID", "“ID”"), Problem::Character(KEY_ID)),
            (PLAIN.replace("t==", "# none"), Problem::Character(TOKEN)),
            (PLAIN.replace(TOKEN, &format!("renewed today\n{TOKEN}")), Problem::StrayLine),
            (format!("{PLAIN}renewed today\n{PLAIN}"), Problem::StrayLine),
            (PLAIN.replace("t==\n", "\"t=="), Problem::Syntax(4)),
        ];
        for (file, problem) in cases {
            assert_eq!(read(&file), Err(problem), "{file}");
        }
    }
}
