//! A whole workload file.

use std::{
    ops::RangeInclusive,
    path::{Path, PathBuf},
    time::Duration,
};

use strum::{Display, EnumString, VariantArray};
use toml::Value;

use super::{
    Abuse, BurstKind, CallKind, Fault, HeavyFlood, Load, Maintenance, Sites, StockWallets,
    section::{
        ANY_TIME, Flag, Integer, KeyError, Kind, List, Name, Parsed, Range, SOME_TIME, Section,
        ZIPF,
    },
};

/// The history is held in memory, at some 200 bytes for each transaction or edit.
const MAX_ARRIVALS: usize = 250_000_000;

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error("{file}: {cause}")]
    Unreadable { file: PathBuf, cause: std::io::Error },
    #[error("{file}: {cause}")]
    Syntax { file: PathBuf, cause: Box<toml::de::Error> },
    #[error("{file}: `{key}` {problem}")]
    Key { file: PathBuf, key: String, problem: String },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    pub seed: u64,
    /// The longest wait for open outcomes after the last phase.
    pub drain: Duration,
    pub clients: Clients,
    pub system: System,
    pub sites: Sites,
    pub population: Population,
    pub stock: StockWallets,
    /// At least one.
    pub phases: Vec<Phase>,
    pub faults: Vec<Fault>,
    pub maintenance: Vec<Maintenance>,
    /// Ill-behaved clients beside the load.
    pub floods: Vec<Abuse>,
    pub heavy_flood: HeavyFlood,
}

/// How the wallets that send in batches choose a node, and how soon they send again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, EnumString, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Clients {
    /// They prefer whichever node answers soonest, and copy every send that is slow.
    Impatient,
    /// They go through a load balancer, and back off.
    Patient,
}

#[derive(Clone, Debug, PartialEq)]
pub struct System {
    pub block_interval: Duration,
    pub proof: RangeInclusive<Duration>,
    pub confirmers: u32,
    /// The chain's limit on the time from acceptance to commit. Zero is none.
    pub settle_within: Duration,
    /// Whether each wallet sees only its own business, and so needs a token.
    pub private: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Population {
    pub wallets: u32,
    pub banks: u32,
    pub bank_zipf: f64,
    pub allocations: u32,
    pub allocation_units: u32,
    pub lifetime: RangeInclusive<Duration>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Phase {
    pub duration: Duration,
    pub ramp: bool,
    pub burst_tx: u32,
    /// Dependent bad legs besides the load, and how many.
    pub bad_burst: Option<(BurstKind, u32)>,
    /// `[load]`, with this phase's overrides.
    pub load: Load,
}

impl Workload {
    pub fn load(file: &Path) -> Result<Self, WorkloadError> {
        let text = std::fs::read_to_string(file)
            .map_err(|cause| WorkloadError::Unreadable { file: file.into(), cause })?;
        Self::parse(&text, file)
    }

    /// Parses `text`. Errors name `file`.
    pub fn parse(text: &str, file: &Path) -> Result<Self, WorkloadError> {
        let table = text
            .parse()
            .map_err(|cause| WorkloadError::Syntax { file: file.into(), cause: Box::new(cause) })?;
        Self::read(Section::root(table)).map_err(|KeyError { key, problem }| WorkloadError::Key {
            file: file.into(),
            key,
            problem,
        })
    }

    /// The least time from send to final that holds for every transaction.
    pub fn floor(&self) -> Duration {
        *self.system.proof.end() + self.system.block_interval
    }

    /// The population's wallets, and after them one for each transaction of a bad burst.
    pub fn wallets(&self) -> u32 {
        let bursts = self.phases.iter().filter_map(|phase| phase.bad_burst);
        bursts.fold(self.population.wallets, |sum, (_, count)| sum.saturating_add(count))
    }

    /// Whether it may call the payout contract.
    pub fn needs_payout_contract(&self) -> bool {
        self.phases.iter().any(|it| it.load.contract_leg_share > 0.0 || it.bad_burst.is_some())
    }

    pub fn needs_unknown_token(&self) -> bool {
        self.phases.iter().any(|it| it.load.erc20_share * it.load.unknown_token_share > 0.0)
    }

    pub fn needs_apps(&self) -> bool {
        self.phases.iter().any(|phase| phase.load.contract_share > 0.0)
    }

    /// The length of all phases.
    pub fn duration(&self) -> Duration {
        self.phases.iter().map(|phase| phase.duration).sum()
    }

    /// A generous estimate of how many transactions, and how many edits, it sends.
    pub fn most_arrivals(&self) -> (usize, usize) {
        let (mut txs, mut edits, mut before) = (0.0, 0.0, (0.0, 0.0));
        txs += f64::from(self.wallets() - self.population.wallets);
        for Phase { duration, ramp, burst_tx, load, .. } in &self.phases {
            let rates = (load.tx_per_s, load.edits_per_s);
            let from = if *ramp { before } else { rates };
            txs += (from.0 + rates.0) / 2.0 * duration.as_secs_f64() + f64::from(*burst_tx);
            edits += (from.1 + rates.1) / 2.0 * duration.as_secs_f64();
            before = rates;
        }
        ((txs * 1.02) as usize + 1000, (edits * 1.02) as usize + 1000)
    }

    fn read(mut keys: Section) -> Parsed<Self> {
        let population = Population::read(keys.table("population")?)?;
        let mut load_keys = keys.table("load")?;
        let load = Load::default().overridden(&mut load_keys, population.banks)?;
        let load = load_keys.finish(load)?;
        let mut phases = keys.tables("phase")?;
        if phases.is_empty() {
            phases.push(Section::root(toml::Table::new()));
        }
        let phases = phases.into_iter().map(|keys| Phase::read(keys, &load, population.banks));
        let workload = Self {
            seed: keys.get("seed", Seed, 1)?,
            drain: keys.get("drain_s", ANY_TIME, Duration::from_secs(60))?,
            clients: keys.get("clients", Name::ANY, Clients::Impatient)?,
            system: System::read(keys.table("system")?)?,
            sites: Sites::read(keys.table("sites")?)?,
            stock: StockWallets::read(keys.table("stock")?)?,
            phases: phases.collect::<Parsed<_>>()?,
            faults: keys
                .tables("fault")?
                .into_iter()
                .map(Fault::read)
                .collect::<Parsed<Vec<_>>>()?
                .concat(),
            maintenance: (keys.tables("maintenance")?.into_iter().map(Maintenance::read))
                .collect::<Parsed<_>>()?,
            floods: keys.get("floods", List(Name::ANY), Vec::new())?,
            heavy_flood: HeavyFlood::read(keys.table("heavy_flood")?)?,
            population,
        };
        let (txs, edits) = workload.most_arrivals();
        if txs.max(edits) > MAX_ARRIVALS {
            let problem = format!("adds up to over {MAX_ARRIVALS} transactions or edits");
            return Err(keys.error("phase", problem));
        }
        let pays_in_bulk = |load: &Load| {
            let is_payout = |it: &(CallKind, f64)| it.0 == CallKind::Payout && it.1 > 0.0;
            load.contract_share > 0.0 && load.contract_mix.0.iter().any(is_payout)
        };
        if workload.system.private && workload.phases.iter().any(|it| pays_in_bulk(&it.load)) {
            let problem =
                "is private, where no wallet may make a payout; leave that out of contract_mix";
            return Err(keys.error("system", problem));
        }
        for (index, fault) in workload.faults.iter().enumerate() {
            if workload.faults[..index].iter().any(|earlier| earlier.clashes_with(fault)) {
                let problem = format!("has two of \"{}\" on one role at once", fault.action);
                return Err(keys.error("fault", problem));
            }
        }
        keys.finish(workload)
    }
}

struct Seed;

impl Kind for Seed {
    type Value = u64;

    fn read(&self, value: &Value) -> Option<u64> {
        value.as_integer().map(i64::cast_unsigned)
    }

    fn expected(&self) -> String {
        "a whole number".into()
    }
}

impl System {
    fn read(mut keys: Section) -> Parsed<Self> {
        let proof = Duration::from_secs(15);
        let system = Self {
            block_interval: keys.get("block_interval_s", SOME_TIME, Duration::from_secs(2))?,
            proof: keys.get("proof_s", Range(ANY_TIME), proof..=proof)?,
            confirmers: keys.get("confirmers", Integer(1..=1000), 40)?,
            settle_within: keys.get("settle_within_s", ANY_TIME, Duration::ZERO)?,
            private: keys.get("private", Flag, false)?,
        };
        keys.finish(system)
    }
}

impl Population {
    fn read(mut keys: Section) -> Parsed<Self> {
        let lifetime = Duration::from_secs(600)..=Duration::from_secs(3600);
        let population = Self {
            wallets: keys.get("wallets", Integer(1..=250_000_000), 400_000)?,
            banks: keys.get("banks", Integer(1..=1000), 40)?,
            bank_zipf: keys.get("bank_zipf", ZIPF, 1.0)?,
            allocations: keys.get("allocations", Integer(0..=100_000_000), 200_000)?,
            allocation_units: keys.get("allocation_units", Integer(1..=1_000_000_000), 10)?,
            lifetime: keys.get("lifetime_s", Range(SOME_TIME), lifetime)?,
        };
        keys.finish(population)
    }
}

impl Phase {
    fn read(mut keys: Section, load: &Load, banks: u32) -> Parsed<Self> {
        let has_kind = keys.has("bad_burst");
        let kind = keys.get("bad_burst", Name::ANY, BurstKind::Counter)?;
        let count = keys.get("bad_burst_tx", Integer(0..=1_000_000), 0)?;
        if has_kind && count == 0 {
            return Err(keys.error("bad_burst", "needs a bad_burst_tx above 0"));
        }
        let phase = Self {
            bad_burst: (count > 0).then_some((kind, count)),
            duration: keys.get("duration_s", SOME_TIME, Duration::from_secs(120))?,
            ramp: keys.get("ramp", Flag, false)?,
            burst_tx: keys.get("burst_tx", Integer(0..=10_000_000), 0)?,
            load: load.overridden(&mut keys, banks)?,
        };
        keys.finish(phase)
    }
}
