//! The report, for a person.

use std::fmt::{Display, Formatter, Result};

use super::{Figures, Report, Spread, refusals::Class, spread::WINDOW_S};
use crate::check::Coverage;

fn time(seconds: f64) -> String {
    if seconds < 1.0 { format!("{:.1} ms", seconds * 1e3) } else { format!("{seconds:.3} s") }
}

fn heading(f: &mut Formatter, title: &str) -> Result {
    writeln!(f, "\n{title:<32}{:>10}{:>11}{:>11}{:>11}", "count", "p50", "p99", "max")
}

fn row(f: &mut Formatter, name: &str, spread: &Spread) -> Result {
    write!(f, "  {name:<30}{:>10}", spread.count)?;
    if spread.count > 0 {
        for seconds in [spread.p50_s, spread.p99_s, spread.max_s] {
            write!(f, "{:>11}", time(seconds))?;
        }
    }
    writeln!(f)
}

impl Report {
    fn transactions(&self, f: &mut Formatter) -> Result {
        let Figures { offered, accepted, finalized, refused, not_accepted, open, .. } = self.run;
        let Figures { p50_s, p99_s, max_s, .. } = self.run;
        writeln!(
            f,
            "{offered} offered, {accepted} accepted, {finalized} finalized, {refused} refused, \
             {not_accepted} turned away, {open} open"
        )?;
        writeln!(f, "{}", self.wallets)?;
        heading(f, "From the scheduled send")?;
        row(f, "to accepted", &self.run.accept)?;
        if self.wallets.prepare_and_send.count > 0 {
            row(f, "to accepted, stock wallets", &self.wallets.prepare_and_send)?;
        }
        row(f, "to `result`, of a sample", &self.run.result)?;
        row(f, "to final", &Spread { count: finalized, p50_s, p99_s, max_s, mean_s: 0.0 })?;
        row(f, "to final, legs only", &self.run.legs)?;
        if self.run.calls.count > 0 {
            row(f, "to final, payments only", &self.run.payments)?;
            row(f, "to final, contract calls", &self.run.calls)?;
            row(f, "to final, deferred", &self.run.deferred)?;
        }
        if self.run.behind_own_nonce.count > 0 {
            row(f, "to final, behind own nonce", &self.run.behind_own_nonce)?;
            row(f, "to final, all but those", &self.run.not_behind_own_nonce)?;
        }
        if self.run.resent_after_shed.count > 0 {
            row(f, "to final, shed and resent", &self.run.resent_after_shed)?;
        }
        row(f, "to `refusing`, bad legs", &self.run.refusing)?;
        if let Some(misses) = self.misses {
            heading(f, &format!("Deadlines, with {misses} misses"))?;
            row(f, "from finalBy to `expired`", &self.run.expired)?;
        }
        if self.wallets.balance_reads.count + self.wallets.receipt_reads.count > 0 {
            heading(f, "Reads")?;
            row(f, "of balances", &self.wallets.balance_reads)?;
            row(f, "of receipts", &self.wallets.receipt_reads)?;
        }
        if self.wait_breakdown.iter().any(|stage| stage.time.count > 0) {
            heading(f, "Where the wait goes")?;
            self.wait_breakdown.iter().try_for_each(|stage| row(f, stage.stage, &stage.time))?;
        }

        heading(f, "Refusals")?;
        for (class, figures) in &self.run.refusals {
            let name = match class {
                Class::Bad => "bad from the start",
                Class::Overtaken => "overtaken by edit or expiry",
                Class::Behind => "behind a refused nonce",
                Class::Expired if self.misses.is_none() => continue,
                Class::Expired => "past the time limit",
                Class::Unexplained => "unexplained",
            };
            row(f, name, &figures.time)?;
        }
        for (reason, count) in &self.run.refusals[&Class::Unexplained].reasons {
            writeln!(f, "    {reason:<28}{count:>10}")?;
        }
        self.unexplained_examples.iter().try_for_each(|example| writeln!(f, "    {example}"))
    }

    fn bursts(&self, f: &mut Formatter) -> Result {
        if !self.bursts.is_empty() {
            heading(f, "Bad bursts, to `refusing`")?;
        }
        for burst in &self.bursts {
            row(f, &format!("{} at {:.0} s", burst.kind, burst.at_s), &burst.refusing)?;
            for (outcome, count) in &burst.outcomes {
                writeln!(f, "    {outcome:<28}{count:>10}")?;
            }
        }
        Ok(())
    }

    fn edits(&self, f: &mut Formatter) -> Result {
        let edits = &self.run.edits;
        heading(f, "Edits")?;
        row(f, "answered", &edits.answered)?;
        row(f, "applied at once", &edits.applied)?;
        row(f, "delayed by holds", &edits.delayed)?;
        row(f, "refused", &edits.refused)?;
        row(f, "revocations, until complete", &edits.revocations)?;
        writeln!(f, "  {:<30}{:>10}", "skipped", edits.skipped)?;
        writeln!(f, "  {:<30}{:>10}", "unfinished", edits.unfinished)
    }

    fn phases(&self, f: &mut Formatter) -> Result {
        writeln!(
            f,
            "\nPhase  offered/s  finalized/s  committed/s    edits/s        p50        p99  worst p99  unexplained"
        )?;
        (1..).zip(&self.phases).try_for_each(|(number, phase): (u32, _)| {
            let Figures { offered_per_s, finalized_per_s, committed_per_s, edits_per_s, .. } =
                phase;
            let [p50, p99, worst] = [phase.p50_s, phase.p99_s, phase.worst_window_p99_s].map(time);
            writeln!(
                f,
                "{number:>5}{offered_per_s:>11.0}{finalized_per_s:>13.0}{committed_per_s:>13.0}\
                 {edits_per_s:>11.0}{p50:>11}{p99:>11}{worst:>11}{:>13}",
                phase.unexplained_refusals
            )
        })
    }

    fn slow_payments(&self, f: &mut Formatter) -> Result {
        writeln!(f, "\nThe payment at each worst p99, in ms")?;
        writeln!(
            f,
            "Phase  at s   block  generator  accepted       cut    sealed    proved     final      told"
        )?;
        for (number, phase) in (1..).zip(&self.phases) {
            let Some(slow) = &phase.slow_payment else { continue };
            write!(f, "{number:>5}{:>6.1}{:>8} ", slow.scheduled_s, slow.block)?;
            slow.stages_s.iter().try_for_each(|seconds| write!(f, "{:>10.0}", seconds * 1e3))?;
            writeln!(f)?;
        }
        Ok(())
    }

    fn cluster(&self, f: &mut Formatter) -> Result {
        let usage = &self.usage;
        writeln!(
            f,
            "\n{} blocks committed and {} discarded; {:.2} stand-in proofs a block; longest gap {}",
            self.blocks_committed,
            usage.blocks_discarded,
            self.proofs_per_block,
            time(self.max_commit_gap_s),
        )?;
        let reference = Some(usage.reference_participants.join(", ")).filter(|it| !it.is_empty());
        let reference = reference.as_deref().unwrap_or("none");
        writeln!(
            f,
            "Participants on the reference executor and library cryptography: {reference}"
        )?;
        let elections =
            usage.elections.iter().map(|(group, count)| format!("{count} in the {group}"));
        writeln!(f, "Elections: {}", elections.collect::<Vec<_>>().join(", "))?;
        writeln!(
            f,
            "Builders made {} wrong predictions, and ran {} records again",
            usage.wrong_predictions, usage.records_rewound
        )?;
        let title = format!("{} processes", usage.processes);
        writeln!(
            f,
            "\n{title:<20}{:>10}{:>16}{:>12}{:>12}",
            "CPU s", "µs a finalized", "peak MiB", "as PSS"
        )?;
        for (role, cpu_s) in &usage.cpu_seconds_by_role {
            let each_us = cpu_s * 1e6 / self.run.finalized.max(1) as f64;
            let mib = usage.peak_rss_mib_by_role.get(role).unwrap_or(&0.0);
            let pss = usage.peak_pss_mib_by_role.get(role).map(|mib| format!("{mib:>12.0}"));
            let pss = pss.unwrap_or_default();
            writeln!(f, "  {role:<18}{cpu_s:>10.1}{each_us:>16.1}{mib:>12.0}{pss}")?;
        }
        writeln!(f, "This machine has {}.", usage.machine)
    }

    fn remarks(&self, f: &mut Formatter) -> Result {
        let mut remarks: Vec<_> = self.faults.iter().map(ToString::to_string).collect();
        remarks.extend(self.caveats.iter().cloned());
        let was_struck = |name| self.faults.iter().any(|it| it.event.nodes.contains(name));
        let restarted = self.usage.restarted.iter().filter(|name| !was_struck(name));
        remarks.extend(
            restarted
                .map(|name| format!("{name} restarted, though no fault of the workload hit it.")),
        );
        let unplaced = (
            "a good leg found no allocation, and went as a transfer",
            self.legs_without_allocation,
        );
        let in_doubt = ("a send was in doubt for a time", self.sends_in_doubt as u64);
        let shed = ("a send was shed at least once", self.run.shed as u64);
        let notes = self.notes.iter().map(|(note, count)| (note.as_str(), *count));
        let notes = notes.chain([unplaced, in_doubt, shed]).filter(|(_, count)| *count > 0);
        remarks.extend(notes.map(|(note, count)| format!("{count} × {note}")));
        if !remarks.is_empty() {
            writeln!(f, "\nRemarks\n  {}", remarks.join("\n  "))?;
        }
        Ok(())
    }

    fn verdict(&self, f: &mut Formatter) -> Result {
        let Figures { worst_window_p99_s: worst, worst_window_start_s: start, .. } = self.run;
        writeln!(
            f,
            "\nWorst {WINDOW_S} s (from {start} s): p99 {worst:.3} s, which is the floor {:+.3} s, \
             at {:.0} finalized/s.",
            worst - self.floor_s,
            self.run.finalized_per_s,
        )?;
        let covered = self.checks.chunk_by(|a, b| a.promise == b.promise).map(|rules| {
            format!(
                "{} of {:?}",
                rules.iter().map(|rule| rule.covered).sum::<u64>(),
                rules[0].promise
            )
        });
        if self.checked {
            writeln!(f, "Cases checked: {}.", Vec::from_iter(covered).join(", "))?;
        }
        for Coverage { promise, rule, skipped, why, .. } in &self.checks {
            why.iter().try_for_each(|why| {
                writeln!(f, "NOT CHECKED {promise:?}, {skipped} times: {rule}\n    {why}")
            })?;
        }
        for violation in &self.violations {
            let (promise, rule, count) = (violation.promise, violation.rule, violation.count);
            writeln!(f, "VIOLATED {promise:?}, {count} times: {rule}")?;
            violation.examples.iter().try_for_each(|example| writeln!(f, "    {example}"))?;
        }
        self.invalid.iter().try_for_each(|why| writeln!(f, "INVALID: {why}"))?;
        if self.late > 0 {
            writeln!(f, "LATE: {} transactions and edits ended only after `drain_s`", self.late)?;
        }
        let unexplained = self.run.unexplained_refusals;
        match (self.passed(), self.checked) {
            (true, _) if unexplained > 0 => writeln!(
                f,
                "VOID: no violation was found, but {unexplained} refusals are unexplained, so \
                 the latency and rate do not count."
            ),
            (true, true) => writeln!(f, "PASSED: P1 to P8 held, and both ledgers reconcile."),
            (true, false) => writeln!(f, "DONE: no promise was checked."),
            (false, _) => writeln!(f, "FAILED"),
        }
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> Result {
        self.transactions(f)?;
        self.bursts(f)?;
        self.phases(f)?;
        if self.checked {
            self.slow_payments(f)?;
            self.edits(f)?;
            self.cluster(f)?;
        }
        self.remarks(f)?;
        self.verdict(f)
    }
}
