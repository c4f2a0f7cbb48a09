//! Feeding a [`Forecast`](crate::Forecast), and deciding when it starts again.

use kestrel_rules::meter::Work;

use super::Chain;
use crate::forecast::{ForecastCursor, ForecastInput, Origin, Start};

/// The most records in one input, which bounds what making it takes from execution.
const STEPS_PER_INPUT: usize = 65_536;
/// A forecast that has cost less than this is made again whenever Harrowgate has answered more.
const CHEAP: Work = 100_000_000;

impl Chain {
    /// What the forecast at `cursor` is to execute next, or a new one if there is none. `None` while
    /// the chain cannot execute, because it has yet to leave protocol version 1.
    pub fn forecast_input(&self, cursor: Option<ForecastCursor>) -> Option<ForecastInput> {
        let (start, from) = match cursor.filter(|cursor| self.keeps_forecast(cursor)) {
            Some(cursor) => (None, cursor.end),
            None if self.tip().needs_upgrade() => return None,
            None => (Some(self.forecast_start()), self.tip().end()),
        };
        let steps = self.steps_from(from).take(STEPS_PER_INPUT).cloned().collect();
        Some(ForecastInput { start, steps, log_end: self.log_end() })
    }

    /// While a long backlog is worked off, answers arrive all the time. Its forecast is then kept
    /// until execution has done as many records as are left, so that starting again never costs a
    /// scenario more than following the chain has.
    fn keeps_forecast(&self, ForecastCursor { origin, end, work }: &ForecastCursor) -> bool {
        let done = self.executed_to().0.saturating_sub(origin.executed_to.0);
        let left = self.log_end().0 - self.executed_to().0;
        let is_current = *origin == self.forecast_origin();
        *end >= self.tip().end() && (is_current || (*work >= CHEAP && done < left))
    }

    fn forecast_origin(&self) -> Origin {
        let (holds, last_void) = (self.list.end(), self.window.last_void());
        Origin { holds, last_void, executed_to: self.executed_to() }
    }

    fn forecast_start(&self) -> Start {
        let tip = self.tip().clone();
        let listed = (tip.holds().len..).take_while(|index| !self.list.has_lost(*index));
        let listed = listed.map_while(|index| Some(self.list.get(index)?.0.clone()));
        let (origin, executor) = (self.forecast_origin(), self.options.executor);
        Start { origin, executor, listed: listed.collect(), tip }
    }
}
