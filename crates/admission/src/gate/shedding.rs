//! Whom a gate has lately turned away.
//!
//! A request is shed before anybody knows who signed it, and its sender's next one can come over another
//! connection, or from another address. But whoever asks for far less than all who were shed, or in far
//! smaller requests, is somebody else.

use std::time::Duration;

use tokio::time::Instant;

use crate::{SHEDDING_LASTS, caller::DOUBLINGS};

/// A request is far smaller than one that is this many times its size.
pub const FAR_SMALLER: usize = 32;
/// A heavier request takes the place of the lightest once that is this old.
const RENEWED_AFTER: Duration = Duration::from_millis(250);

/// How heavy a request is.
#[derive(Clone, Copy)]
pub struct Weight {
    /// That of its caller, from 0 to 1.
    pub rank: f64,
    pub units: usize,
}

#[derive(Default)]
pub struct Shedding {
    last_at: Option<Instant>,
    lightest: Option<(Weight, Instant)>,
}

impl Shedding {
    pub fn note(&mut self, weight: Weight, now: Instant) {
        self.last_at = Some(now);
        if self.lightest.is_none_or(|(it, at)| weight.rank <= it.rank || now - at > RENEWED_AFTER) {
            self.lightest = Some((weight, now));
        }
    }

    pub fn goes_on(&self, now: Instant) -> bool {
        self.last_at.is_some_and(|at| now - at < SHEDDING_LASTS)
    }

    /// Whether it has lately shed a request that was not much heavier than this one.
    pub fn has_shed_the_like_of(&self, weight: impl FnOnce() -> Weight, now: Instant) -> bool {
        self.lightest.filter(|_| self.goes_on(now)).is_some_and(|(shed, _)| {
            let Weight { rank, units } = weight();
            rank + 1.0 / DOUBLINGS >= shed.rank && units * FAR_SMALLER > shed.units
        })
    }
}
