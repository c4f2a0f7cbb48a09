//! The fast executor against the reference, transaction by transaction: results, gas, work, logs and
//! the state's root. `KESTREL_SEEDS=FIRST..END` runs other seeds, or more.

mod contracts;
mod programs;
mod twins;
mod waves;
