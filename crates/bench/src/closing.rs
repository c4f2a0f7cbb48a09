//! The reads after the drain. Each one that fails is recorded with its reason, and stops no other.

use tokio::runtime::Runtime;

use crate::{
    census,
    client::{Api, CallError},
    history::{HeadRead, History, Listed, Reading, Time, TxId},
    play::Player,
    run::describe,
};

/// Gives what was read, or records why it was not.
fn or_unread<T>(
    history: &mut History,
    reading: Reading,
    read: Result<T, impl Into<anyhow::Error>>,
) -> Option<T> {
    read.map_err(|error| history.unread.insert(reading, describe(error))).ok()
}

/// Reads both ledgers while the clients go on listening, to be sure that nothing of this run's moves meanwhile.
pub fn read_books(
    runtime: &Runtime,
    api: &Api,
    player: &mut Player,
    sample: Vec<TxId>,
    is_shared: bool,
) -> anyhow::Result<()> {
    let (unanswered, are_edits_waiting) =
        (player.banks.unanswered, player.banks.allocations.closing() > 0);
    let (history, reader) = (&player.history, api.clone());
    let hashes = Vec::from_iter(sample.iter().map(|&tx| history.tx(tx).hash));
    let (read, holders) = (census::closing(history), census::with_unknown_token(history));
    let wallets = Vec::from_iter(read.iter().map(|wallet| history.wallets[*wallet]));
    let holding = Vec::from_iter(holders.iter().map(|it| history.wallets[*it as usize]));
    let (token, blocks_before) = (history.setting.unknown_token, history.blocks.len());
    let task = tokio::spawn(async move {
        let books = async {
            let (books, current, reports) = reader.books(&wallets).await?;
            let held = current.token_balances(token, &holding).await?;
            Ok::<_, CallError>((books, held, reports, current))
        };
        let (books, listed) = tokio::join!(books, reader.allocations(is_shared));
        let receipts =
            books.as_ref().map_or(&reader, |(.., current)| current).receipts(&hashes).await;
        (books, listed, receipts, reader.head().await)
    });
    player.wait(Time::MAX, |_| task.is_finished())?;
    let ((books, listed, receipts, head), now) = (runtime.block_on(task)?, api.clock.now());

    if let Some((head, _)) = or_unread(&mut player.history, Reading::Outcomes, head)
        && !player.read_outcomes_to(head)?
    {
        let why = format!("no rpc node sent the outcomes of every block up to {head}");
        player.history.unread.insert(Reading::Outcomes, why);
    }
    if !player.read_statements_to(now)? {
        let why = "Harrowgate did not give the banks' statements to their ends";
        player.history.unread.insert(Reading::Statements, why.into());
    }

    let is_paying = player.is_paying();
    let Player { history, banks, .. } = player;
    if let Some((closing, held, reports, _)) = or_unread(history, Reading::Books, books) {
        history.closing = census::completed(closing, &read, &history.opening);
        history.read_wallets = (read.len() < history.wallets.len()).then_some(read);
        history.unknown_token_balances = holders.into_iter().zip(held).collect();
        history.reports.extend(reports);
    }
    for reply in or_unread(history, Reading::Allocations, listed).into_iter().flatten() {
        let listed = Listed { state: reply.state, amount: reply.amount };
        history.listed.extend(banks.find(&reply.id).map(|allocation| (allocation, listed)));
    }
    let receipts = or_unread(history, Reading::Receipts, receipts);
    history.receipts = sample.into_iter().zip(receipts.into_iter().flatten()).collect();

    let has_paid =
        history.blocks[blocks_before..].iter().any(|block| block.ours().next().is_some());
    if has_paid || is_paying && history.gave_up_early {
        for reading in [Reading::Books, Reading::Allocations] {
            history.unread.insert(reading, "the run's payments were still settling".into());
        }
    } else if are_edits_waiting || banks.unanswered != unanswered {
        history.unread.insert(Reading::Allocations, "the run's edits were still under way".into());
    }
    Ok(())
}

/// This comes after the listeners have stopped, so that the commits cover every block and head that was seen.
pub async fn read_commits(api: &Api, history: &mut History) {
    let asked = api.clock.now();
    let Some((number, hash)) = or_unread(history, Reading::Commits, api.head().await) else {
        return;
    };
    history.heads.push(HeadRead { asked, answered: api.clock.now(), number, hash });
    if let Some(limit) = history.setting.time_limit {
        let read = api.read_commit_times(limit, &mut history.expiries).await;
        or_unread(history, Reading::Commits, read);
    }
    let commits = api.commits(history.opening.number + 1..=number).await;
    history.commits = or_unread(history, Reading::Commits, commits).unwrap_or_default();
}
