//! `kestrel participant`.

use std::path::{Path, PathBuf};

use alloy_primitives::B256;
use anstream::{eprintln, print, println};
use anyhow::{Context, ensure};
use kestrel_net::{
    files::{self, Access},
    tls,
};
use kestrel_node::{Status, certificates::OWN_KEYS_FILE, survey};
use kestrel_protocol::{PublicKey, mandates::Refusal};
use kestrel_verifier::KeyRing;
use serde_json::json;

use crate::{
    deploy::{participants::OwnKeys, random_key},
    signer::{Roll, Signer},
};

/// What a confirming participant signs for itself: its deputies, and its next key
///
/// Most commands take the config of one of the participant's verifiers, which need not be running.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel participant deputies --config verifier-1/config.toml --any 20        any 20 of the others
  kestrel participant deputies --config verifier-1/config.toml --any 2 --of alder,birch,cedar
  kestrel participant deputies --config verifier-1/config.toml --any 0         end the mandate

docs/administration.md#mandates says what a mandate gives up.")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Args)]
struct Own {
    /// The config.toml of one of the participant's verifiers
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Let other participants confirm blocks while this one is away. Without --any, show its mandate
    Deputies {
        #[command(flatten)]
        own: Own,
        /// How many deputies must confirm in its place; 0 ends the mandate
        #[arg(long, value_name = "K")]
        any: Option<u32>,
        /// The deputies [default: every other participant that there is now]
        #[arg(long, value_name = "A,B,C", value_delimiter = ',', requires = "any")]
        of: Option<Vec<String>>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Make all of a participant's keys on its own machine, and print their public halves for the operator
    MakeKeys {
        /// The participant's name in the operator's description
        name: String,
        /// Where to keep the private keys. Any that are there already stay
        #[arg(long, default_value = ".")]
        dir: PathBuf,
    },
    /// Make a key, add its seed to participant.keys, and print its public half
    NewKey(Own),
    /// Have Harrowgate know the participant by a key from `new-key`. Its mandate stays
    UseKey {
        #[command(flatten)]
        own: Own,
        key: B256,
        /// Go on although one of the participant's verifiers does not show that it has the key
        #[arg(long)]
        unchecked: bool,
    },
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    match args.command {
        Command::Deputies { own, any, of, json } => {
            let signer = Signer::open(&own.config)?;
            if let Some(any) = any {
                if any > 0 {
                    check_for_alarms(&signer).await?;
                }
                signer.give_mandate(&signer.roll().await?, any, of.as_deref()).await?;
                if any > 0 && signer.is_reference {
                    eprintln!(
                        "warning: while it is away, a reference participant guards against a bug in \
                         the fast executor only if its mandate cannot be met without another reference"
                    );
                }
            }
            show(&signer.participant, &signer.roll().await?, json);
        }
        Command::MakeKeys { name, dir } => make_keys(&name, &dir)?,
        Command::NewKey(own) => {
            let mut ring = Signer::open(&own.config)?.ring;
            let key = B256::from(ring.add(random_key().into())?);
            println!("{key}");
            eprintln!(
                "note: copy {} to this participant's other verifiers, restart each in turn, and then \
                 run `kestrel participant use-key {key}`. A first key signs no successor, so to replace \
                 one, have both officers register this key with `kestrel operator set-confirmer`",
                ring.path().display()
            );
        }
        Command::UseKey { own, key, unchecked } => {
            use_key(&Signer::open(&own.config)?, key, unchecked).await?;
        }
    }
    Ok(())
}

fn make_keys(name: &str, dir: &Path) -> anyhow::Result<()> {
    let (mut ring, path) = (KeyRing::read(dir)?, dir.join(OWN_KEYS_FILE));
    let earlier = path.try_exists()?.then(|| files::read_text(&path)).transpose()?;
    let (key, tls_key) = (ring.add(random_key().into())?, tls::generate_key()?);
    let own = OwnKeys { key, tls_key: tls::public_half(&tls_key)?.into(), check: None };
    let own = json!({ "key": own.key, "tls_key": own.tls_key, "check": own.checksum() });
    files::write(&path, (tls_key + &earlier.unwrap_or_default()).as_bytes(), Access::Owner)?;
    print!("{}", toml::to_string(&json!({ "participant": { name: own } }))?);
    eprintln!(
        "note: give the operator these lines. Keep {} and {} secret, and put both beside the \
         keys.json of each of your verifiers",
        ring.path().display(),
        path.display()
    );
    Ok(())
}

fn show(name: &str, Roll { mandates, .. }: &Roll, as_json: bool) {
    let (cover, is_suspended) = (mandates.covers.get(name), mandates.suspended.contains(name));
    let since = mandates.absences.get(name).map(|absence| absence.number);
    if as_json {
        let cover = cover.cloned().unwrap_or_default();
        let shown = json!({
            "participant": name, "any": cover.any, "deputies": cover.deputies,
            "suspended": is_suspended, "stoodInSince": since,
        });
        return println!("{shown:#}");
    }
    match cover {
        Some(cover) => {
            let deputies = Vec::from_iter(cover.deputies.iter().map(String::as_str)).join(", ");
            println!("Any {} of these may confirm for {name}: {deputies}", cover.any);
        }
        None if is_suspended => println!(
            "A verifier with an alarm has suspended {name}'s mandate, so it must confirm every block"
        ),
        None => println!("{name} has no mandate, so it must confirm every block"),
    }
    since.into_iter().for_each(|number| println!("It has been stood in for since block {number}"));
}

/// Each one's name, and its status if it answers.
async fn own_verifiers(signer: &Signer) -> anyhow::Result<Vec<(String, Option<Status>)>> {
    let (topology, http) = (signer.net.topology(), reqwest::Client::builder().no_proxy().build()?);
    let own =
        topology.nodes.iter().filter(|it| it.participant.as_ref() == Some(&signer.participant));
    let asks = own.map(async |it| (it.name.clone(), survey::ask(&http, &it.name, &it.ops).await));
    Ok(futures::future::join_all(asks).await)
}

/// A verifier with an alarm would suspend the mandate, but only after the blocks that wait had
/// committed under it.
async fn check_for_alarms(signer: &Signer) -> anyhow::Result<()> {
    for (verifier, status) in own_verifiers(signer).await? {
        if let Some(alarm) = status.and_then(|status| status.alarm) {
            anyhow::bail!(
                "{verifier} has the alarm {}, so nothing was signed. Find its cause, and then stop \
                 that verifier or clear its alarm",
                alarm.name
            );
        }
    }
    Ok(())
}

async fn use_key(signer: &Signer, key: B256, unchecked: bool) -> anyhow::Result<()> {
    let (name, roll) = (&signer.participant, signer.roll().await?);
    let new = PublicKey::try_from(key).ok().and_then(|key| signer.ring.find(&key));
    let new =
        new.with_context(|| format!("{} has no seed for {key}", signer.ring.path().display()))?;
    let is_repeat = roll.keys.get(name) == Some(&new.public());
    if !is_repeat {
        let verifiers = if unchecked { Vec::new() } else { own_verifiers(signer).await? };
        for (verifier, status) in verifiers {
            let keys = status.as_ref().and_then(|status| status.details.get("keys")?.as_array());
            ensure!(
                keys.is_some_and(|keys| keys.contains(&json!(key))),
                "{verifier} does not show that it has this key, so nothing was changed. Give it the seed and \
                 restart it, or give --unchecked"
            );
        }
    }
    match signer.replace_key(&roll, new).await {
        // A ledger of an earlier release knows no such repeat. Drop this after 0.6.0.
        Err(error) if is_repeat && error.downcast_ref() == Some(&Refusal::BadNewKey) => {}
        replaced => replaced?,
    }
    println!("Harrowgate knows {name} by the key {key}");
    Ok(())
}
