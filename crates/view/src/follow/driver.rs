//! The one thread that owns the [`Chain`]. Every transaction passes through it, so it only executes.
//! What each turn found goes to the [tracker](crate::follow::tracker), and no reader can make it wait.

use std::{
    sync::{Arc, mpsc::SyncSender},
    time::{Duration, Instant},
};

use kestrel_chain::Chain;
use kestrel_follower::{Input, Inputs};

use crate::{
    follow::{
        progress::Progress,
        turn::{Turn, Turns},
    },
    read::pending::Questions,
};

/// With no input, the driver still takes a turn this often, which shows that a store has gone silent.
pub const TICK: Duration = Duration::from_millis(100);
/// The most inputs taken between two advances, so that a backlog of the log delays no commit.
const INPUTS_PER_TURN: usize = 8;

pub struct Driver {
    pub progress: Arc<Progress>,
    pub chain: Chain,
    pub inputs: Inputs,
    pub questions: Questions,
    pub turns: SyncSender<Turn>,
}

impl Driver {
    pub fn run(mut self, is_wanted: &dyn Fn() -> bool) -> anyhow::Result<()> {
        let timer = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        let (mut waiting, mut turns) = (None, Turns::default());
        self.chain.report_results();
        self.inputs.watch_seals(&mut self.chain);
        while is_wanted() {
            self.feed(waiting.take());
            let events = self.chain.advance()?;
            let turn = turns.next(events, &self.chain, self.inputs.has_caught_up(&self.chain));
            if self.turns.send(turn).is_err() {
                // The thread that stopped first reports why.
                return Ok(());
            }
            self.questions.answer_waiting(&self.chain);
            if !self.chain.has_work() {
                waiting = timer.block_on(self.idle());
            }
        }
        Ok(())
    }

    fn feed(&mut self, mut waiting: Option<Input>) {
        for _ in 0..INPUTS_PER_TURN {
            let input = waiting.take().or_else(|| self.inputs.try_next(&self.chain));
            let Some(input) = input else { break };
            let (progress, now) = (&self.progress, Instant::now());
            match &input {
                Input::Log(log) => progress.heard_log(log.end, now),
                Input::Ledger(update) => progress.heard_harrowgate(update.heartbeat, now),
                Input::Upgraded(_) | Input::Sealed => {}
            }
            input.feed(&mut self.chain);
        }
    }

    /// Answers questions until there is an input, or a tick has passed.
    async fn idle(&mut self) -> Option<Input> {
        tokio::select! {
            biased;
            input = tokio::time::timeout(TICK, self.inputs.next(&self.chain)) => input.ok(),
            () = self.questions.answer_forever(&self.chain) => None,
        }
    }
}
