//! A devnet's shape: its flags, and what its folder remembers of earlier ones.

use anyhow::{Context, ensure};
use clap::value_parser;
use kestrel_archive::{Archive, LeaseLength, Location, Retention};
use kestrel_net::files::{self, Access};
use kestrel_protocol::mandates::FEWEST_PARTICIPANTS;
use kestrel_protocol::money::{Currency, Decimals};
use serde::{Deserialize, Serialize};

use crate::deploy::{AccessSpec, Banks, ChainSpec, Folder, Millis, MillisRange};

pub(super) const FILE: &str = "devnet.json";
const VERSION: u32 = 1;
const ARCHIVE: &str = "archive";

#[derive(clap::Args)]
pub struct Flags {
    /// The smallest and fastest cluster, for a dapp's test suite; other flags change its defaults
    ///
    /// It has one node of each role, blocks of 20ms and proofs that take no time. While no
    /// transaction is open it makes a block only every 2s.
    #[arg(long)]
    quick: bool,
    /// The first port for wallets; ledgers start 100 above it. 0 picks free ports [default: 8545]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Whether wallets' ports use TLS, under the `authority` in cluster.json [default: false]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    tls: Option<bool>,

    /// Replicas of Harrowgate [default: 5, or 3 with --demo]
    #[arg(long, value_name = "N", help_heading = "Nodes", value_parser = value_parser!(u16).range(1..=9))]
    ledgers: Option<u16>,
    /// Replicas of the log of accepted transactions [default: 5, or 3 with --demo]
    #[arg(long, value_name = "N", help_heading = "Nodes", value_parser = value_parser!(u16).range(1..=9))]
    logs: Option<u16>,
    /// Builders; all of them work at once [default: 2]
    #[arg(long, value_name = "N", help_heading = "Nodes", value_parser = value_parser!(u16).range(1..))]
    builders: Option<u16>,
    /// Provers [default: enough to prove every block twice]
    #[arg(long, value_name = "N", help_heading = "Nodes", value_parser = value_parser!(u16).range(1..))]
    provers: Option<u16>,
    /// Verifiers for each confirming participant [default: 2]
    #[arg(long, value_name = "N", help_heading = "Nodes", value_parser = value_parser!(u16).range(1..))]
    verifiers: Option<u16>,
    /// Ethereum JSON-RPC nodes [default: 2]
    #[arg(long, value_name = "N", help_heading = "Nodes", value_parser = value_parser!(u16).range(1..))]
    rpcs: Option<u16>,
    /// Nodes that serve wallets for the rpc nodes, and follow nothing [default: 0]
    #[arg(long, value_name = "N", help_heading = "Nodes")]
    fronts: Option<u16>,
    /// With 2, each block is proved twice while provers are spare [default: 2]
    #[arg(long, value_name = "N", help_heading = "Nodes", value_parser = value_parser!(u8).range(1..=2))]
    provers_per_block: Option<u8>,
    /// Participants whose verifiers run only the reference executor and library cryptography [default: 1]
    #[arg(long, value_name = "N", help_heading = "Nodes")]
    reference_participants: Option<u16>,
    /// Every participant starts with a mandate for any K of the others; it needs four [default: none]
    #[arg(long, value_name = "K", help_heading = "Nodes")]
    deputies: Option<u16>,
    /// Sites that the nodes are dealt out to. Only a fault puts a distance between them [default: 1]
    #[arg(long, value_name = "N", help_heading = "Nodes", value_parser = value_parser!(u16).range(1..=9))]
    sites: Option<u16>,

    /// Where older history goes: file:///PATH or s3://BUCKET/PATH [default: DIR/archive]
    #[arg(long, value_name = "URL", help_heading = "History")]
    archive: Option<Location>,
    /// How much history stays on the nodes' own disks; at least 30s [default: 1d]
    #[arg(long, value_name = "TIME", help_heading = "History")]
    retain: Option<Retention>,
    /// A second store, from which the archive is mended: a folder that exists, or a bucket [default: none]
    #[arg(long, value_name = "URL", help_heading = "History")]
    second_archive: Option<Location>,
    /// The longest that an archived segment may go unchecked; at least 30s [default: 30d]
    #[arg(long, value_name = "TIME", help_heading = "History")]
    check_within: Option<Retention>,
    /// How long the groups serve after they have last read the archive; at least 5s [default: 10m]
    #[arg(long, value_name = "TIME", help_heading = "History")]
    lease: Option<LeaseLength>,
    /// Whether rpc nodes serve the state of every block in that window [default: true]
    #[arg(long, value_name = "BOOL", help_heading = "History")]
    past_state: Option<bool>,
    /// Whether rpc nodes list each wallet's transactions and transfers [default: true]
    #[arg(long, value_name = "BOOL", help_heading = "History")]
    wallet_index: Option<bool>,

    /// Each wallet and bank sees only its own business, and every call needs a token (see docs/private.md)
    #[arg(long, help_heading = GENESIS)]
    private: bool,
    /// Participants that must confirm every block [default: 3]
    #[arg(long, value_name = "N", help_heading = GENESIS, value_parser = value_parser!(u16).range(1..))]
    confirmers: Option<u16>,
    /// Funded banks [default: 40]
    #[arg(long, value_name = "N", help_heading = GENESIS)]
    banks: Option<u32>,
    /// Funded wallets besides the ten Anvil and Hardhat accounts [default: 1000]
    #[arg(long, value_name = "N", help_heading = GENESIS)]
    wallets: Option<u64>,
    /// Time between blocks [default: 2s]
    #[arg(long, value_name = "TIME", help_heading = GENESIS)]
    block_time: Option<Millis>,
    /// How long the stand-in prover takes, such as 1s or 5s..20s [default: 15s]
    #[arg(long, value_name = "TIME", help_heading = GENESIS)]
    proof_latency: Option<MillisRange>,
    /// The longest that a bank's edit waits for a leg in flight [default: 60s]
    #[arg(long, value_name = "TIME", help_heading = GENESIS)]
    hold_time: Option<Millis>,
    /// A payment is final this soon after it is accepted, or never; one late block expires many [default: no limit]
    #[arg(long, value_name = "TIME", help_heading = GENESIS)]
    settle_within: Option<Millis>,
    /// The least that a transaction pays for a unit of gas [default: 1000000000]
    #[arg(long, value_name = "WEI", help_heading = GENESIS)]
    min_gas_price: Option<u64>,
    /// What statements call a coin, such as EUR [default: none]
    #[arg(long, value_name = "CODE", help_heading = GENESIS)]
    currency: Option<Currency>,
    /// Harrowgate refuses amounts with more decimal places; camt.053 can show five [default: 18]
    #[arg(long, value_name = "N", help_heading = GENESIS)]
    decimals: Option<Decimals>,
}

const GENESIS: &str = "Genesis (fixed once the folder has a chain)";

/// The contents of `devnet.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Settings {
    version: u32,
    pub chain: ChainSpec,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub quick: bool,
    pub base_port: u16,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub tls: bool,
    pub ledgers: u16,
    pub logs: u16,
    pub builders: u16,
    pub provers: Option<u16>,
    pub verifiers: u16,
    pub rpcs: u16,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    fronts: Option<u16>,
    pub provers_per_block: u8,
    pub confirmers: u16,
    #[serde(default = "usual_reference_participants")]
    pub reference_participants: u16,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deputies: Option<u16>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sites: Option<u16>,
    archive: Option<Location>,
    #[serde(default)]
    retain: Retention,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    second_archive: Option<Location>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    check_within: Option<Retention>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    lease: Option<LeaseLength>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub past_state: Option<bool>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wallet_index: Option<bool>,
}

impl Settings {
    /// The flags, over what the folder last ran with, or over the defaults if it has no chain.
    pub fn resolve(flags: &Flags, folder: &Folder, demo: bool) -> anyhow::Result<Self> {
        let (path, dir) = (folder.path.join(FILE), folder.path.display());
        if !folder.has_chain() {
            let usual = Self::usual(if demo { 3 } else { 5 });
            let settings = if flags.quick { Self::quick() } else { usual }.with(flags);
            settings.chain.check()?;
            return settings.checked();
        }
        ensure!(
            path.exists(),
            "{dir} has a chain that `kestrel devnet` did not make; use another --dir"
        );
        let saved: Self = files::read_versioned(&path, VERSION)?;
        let settings = saved.clone().with(flags);
        let advice = "leave the flag out, or use another --dir";
        if let Err(changed) = settings.chain.check_unchanged(&saved.chain) {
            anyhow::bail!("{dir}: {changed}; {advice}");
        }
        ensure!(saved.quick || !flags.quick, "{dir} was made without --quick; {advice}");
        for (flag, was, asked) in [
            ("ledgers", saved.ledgers, settings.ledgers),
            ("logs", saved.logs, settings.logs),
            ("confirmers", saved.confirmers, settings.confirmers),
        ] {
            ensure!(was == asked, "{dir} was made with --{flag} {was}; {advice}");
        }
        if let Some(was) = saved.deputies.filter(|_| saved.deputies != settings.deputies) {
            anyhow::bail!(
                "{dir} was made with --deputies {was}; leave the flag out, and change a mandate with \
                 `kestrel participant deputies`"
            );
        }
        settings.checked()
    }

    fn checked(self) -> anyhow::Result<Self> {
        let (asked, all) = (self.reference_participants, self.confirmers);
        ensure!(asked <= all, "--reference-participants {asked} is more than --confirmers {all}");
        if let Some(any) = self.deputies {
            ensure!(
                usize::from(all) >= FEWEST_PARTICIPANTS,
                "--deputies needs --confirmers {FEWEST_PARTICIPANTS} or more, since over two thirds \
                 must confirm for themselves"
            );
            ensure!(any < all, "--deputies {any} is more than the {} other participants", all - 1);
        }
        self.archive().check().map_err(anyhow::Error::msg)?;
        Ok(self)
    }

    /// Also makes the archive's folder, or checks that its bucket's keys are set. A folder elsewhere
    /// that has been used before is not made again, since its volume may only be away.
    pub fn save(&self, folder: &Folder) -> anyhow::Result<()> {
        let saved = files::read_versioned::<Self>(&folder.path.join(FILE), VERSION).ok();
        let used = saved.and_then(|saved| saved.archive).filter(|_| folder.has_chain());
        match self.archive.clone().unwrap_or(Location::Folder(folder.path.join(ARCHIVE))) {
            Location::Folder(_) if used.is_some() && used == self.archive => {}
            Location::Folder(path) => std::fs::create_dir_all(&path)
                .with_context(|| format!("--archive: cannot make {}", path.display()))?,
            bucket => drop(Archive::open(&bucket, "").context("--archive")?),
        }
        Ok(files::write_json(&folder.path.join(FILE), self, Access::Everyone)?)
    }

    /// Has the devnet in `folder`, if it is one, use `url` from its next start.
    pub fn move_archive(folder: &std::path::Path, url: &Location) -> anyhow::Result<()> {
        let path = folder.join(FILE);
        if path.exists() {
            let moved =
                Self { archive: Some(url.clone()), ..files::read_versioned(&path, VERSION)? };
            files::write_json(&path, &moved, Access::Everyone)?;
        }
        Ok(())
    }

    /// As a node's config has it. The default is relative, so that the devnet's folder can be moved.
    pub fn archive(&self) -> kestrel_archive::Settings {
        let usual = || Location::Folder(["../..", ARCHIVE].iter().collect());
        kestrel_archive::Settings {
            url: self.archive.clone().unwrap_or_else(usual),
            retain: self.retain,
            second: self.second_archive.clone(),
            check_within: self.check_within,
            lease: self.lease,
        }
    }

    /// Enough to prove each block in flight twice, with two blocks' worth to spare. A quick
    /// devnet has none to spare.
    pub fn provers(&self) -> usize {
        let in_flight = self.chain.proof_latency.1.0.div_ceil(self.chain.block_time.0) as usize;
        let enough = if self.quick { in_flight + 1 } else { 2 * (in_flight + 2) };
        self.provers.map_or(enough, usize::from)
    }

    pub fn fronts(&self) -> u16 {
        self.fronts.unwrap_or(0)
    }

    fn quick() -> Self {
        let (usual, instant) = (Self::usual(1), MillisRange(Millis(0), Millis(0)));
        Self {
            chain: ChainSpec { block_time: Millis(20), proof_latency: instant, ..usual.chain },
            quick: true,
            builders: 1,
            verifiers: 1,
            rpcs: 1,
            provers_per_block: 1,
            confirmers: 1,
            reference_participants: 0,
            ..usual
        }
    }

    fn usual(replicas: u16) -> Self {
        Self {
            version: VERSION,
            chain: ChainSpec {
                dev_accounts: true,
                dev_wallets: 1000,
                single_officer: true,
                ..ChainSpec::default()
            },
            quick: false,
            base_port: 8545,
            tls: false,
            ledgers: replicas,
            logs: replicas,
            builders: 2,
            provers: None,
            verifiers: 2,
            rpcs: 2,
            fronts: None,
            provers_per_block: 2,
            confirmers: 3,
            reference_participants: usual_reference_participants(),
            deputies: None,
            sites: None,
            archive: None,
            retain: Retention::default(),
            second_archive: None,
            check_within: None,
            lease: None,
            past_state: None,
            wallet_index: None,
        }
    }

    fn with(self, flags: &Flags) -> Self {
        Self {
            version: VERSION,
            chain: ChainSpec {
                private: flags.private.then_some(true).or(self.chain.private),
                access: if flags.private { AccessSpec::for_devnet() } else { self.chain.access },
                banks: flags.banks.map_or(self.chain.banks, Banks::Numbered),
                dev_wallets: flags.wallets.unwrap_or(self.chain.dev_wallets),
                block_time: flags.block_time.unwrap_or(self.chain.block_time),
                proof_latency: flags.proof_latency.unwrap_or(self.chain.proof_latency),
                min_gas_price: flags.min_gas_price.or(self.chain.min_gas_price),
                hold_time: flags.hold_time.unwrap_or(self.chain.hold_time),
                settle_within: flags.settle_within.or(self.chain.settle_within),
                currency: flags.currency.or(self.chain.currency),
                decimals: flags.decimals.or(self.chain.decimals),
                ..self.chain
            },
            quick: self.quick,
            base_port: flags.base_port.unwrap_or(self.base_port),
            tls: flags.tls.unwrap_or(self.tls),
            ledgers: flags.ledgers.unwrap_or(self.ledgers),
            logs: flags.logs.unwrap_or(self.logs),
            builders: flags.builders.unwrap_or(self.builders),
            provers: flags.provers.or(self.provers),
            verifiers: flags.verifiers.unwrap_or(self.verifiers),
            rpcs: flags.rpcs.unwrap_or(self.rpcs),
            fronts: flags.fronts.or(self.fronts).filter(|count| *count > 0),
            provers_per_block: flags.provers_per_block.unwrap_or(self.provers_per_block),
            confirmers: flags.confirmers.unwrap_or(self.confirmers),
            reference_participants: flags
                .reference_participants
                .unwrap_or(self.reference_participants),
            sites: flags.sites.or(self.sites),
            deputies: flags.deputies.or(self.deputies).filter(|any| *any > 0),
            archive: flags.archive.clone().map(Location::absolute).or(self.archive),
            retain: flags.retain.unwrap_or(self.retain),
            second_archive: (flags.second_archive.clone().map(Location::absolute))
                .or(self.second_archive),
            check_within: flags.check_within.or(self.check_within),
            lease: flags.lease.or(self.lease),
            past_state: flags.past_state.or(self.past_state),
            wallet_index: flags.wallet_index.or(self.wallet_index),
        }
    }
}

fn usual_reference_participants() -> u16 {
    1
}
