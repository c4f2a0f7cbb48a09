//! Wallets that resend a backlog in no order, against a judge that sheds what is behind a missing nonce.

use std::collections::BTreeMap;

use alloy_primitives::keccak256;
use tokio::time::sleep;

use super::*;

const STEPS_PER_S: usize = 10;
const ROUND_STEPS: usize = 25;
const CLIENT: Client = Client::Unknown;
const ROOM: Room = Room { in_time: usize::MAX, is_gate_full: false };

#[derive(Default)]
struct Account {
    next: u64,
    /// The same when the last block was sealed.
    sealed: u64,
    /// By nonce, the step in which each was accepted.
    queued: BTreeMap<u64, usize>,
}

#[derive(Clone, Copy)]
struct Outage {
    senders: u64,
    /// What each pays in a second, and has in its backlog.
    per_s: u64,
    backlog: u64,
    /// So many of each sender's first nonces have expired. Its new payments take those.
    expired: u64,
    nodes: u64,
}

#[derive(Debug, Default)]
struct Outcome {
    drained_s: usize,
    longest_queued_s: usize,
    checks: u64,
}

fn hash(number: impl AsRef<[u8]>) -> B256 {
    keccak256(number)
}

async fn play(Outage { senders, per_s, backlog, expired, nodes }: Outage) -> Outcome {
    let nodes = Vec::from_iter((0..nodes).map(|_| Gaps::default()));
    let (mut accounts, mut outcome) = (BTreeMap::<_, Account>::new(), Outcome::default());
    let send = |sender: u64, nonce: u64| {
        let place = (Address::left_padding_from(&sender.to_be_bytes()), nonce);
        (hash([sender.to_be_bytes(), nonce.to_be_bytes()].concat()), place)
    };
    let mut due = vec![Vec::new(); ROUND_STEPS];
    let old = (0..senders).flat_map(|it| (expired..expired + backlog).map(move |at| send(it, at)));
    old.for_each(|it| due[usize::from(it.0[31]) % ROUND_STEPS].push(it));
    let (mut signed, mut left) = (0, senders * backlog);
    for step in 0..120 * STEPS_PER_S {
        let sends = &mut due[step % ROUND_STEPS];
        while signed < per_s * step as u64 / STEPS_PER_S as u64 {
            let nonce = if signed < expired { signed } else { signed + backlog };
            sends.extend((0..senders).map(|sender| send(sender, nonce)));
            signed += 1;
        }
        sends.retain(|&(hash, place @ (sender, nonce))| {
            let gaps = &nodes[usize::from(hash[step / ROUND_STEPS % 32]) % nodes.len()];
            if matches!(gaps.turns(CLIENT, &[hash])[0], Turn::Early(_)) {
                return true;
            }
            outcome.checks += 1;
            let account = accounts.entry(sender).or_default();
            let fills_gap = account.queued.last_key_value().is_some_and(|it| nonce < *it.0);
            let is_early = nonce > account.next && !fills_gap && !gaps.is_called(CLIENT, place);
            let end = if is_early { End::Early } else { End::Accepted };
            let checked = Checked { hash, place, unrun_from: account.sealed, end };
            gaps.note(CLIENT, [checked].into_iter(), ROOM);
            account.queued.extend((!is_early).then_some((nonce, step)));
            while let Some(since) = account.queued.remove(&account.next) {
                left -= u64::from((expired..expired + backlog).contains(&account.next));
                outcome.longest_queued_s =
                    outcome.longest_queued_s.max((step - since) / STEPS_PER_S);
                account.next += 1;
            }
            is_early
        });
        if step % (2 * STEPS_PER_S) == 0 {
            accounts.values_mut().for_each(|it| it.sealed = it.next);
        }
        if left == 0 {
            return Outcome { drained_s: step / STEPS_PER_S, ..outcome };
        }
        sleep(Duration::from_secs(1) / STEPS_PER_S as u32).await;
    }
    panic!("{left} are left: {outcome:?}")
}

const USUAL: Outage = Outage { senders: 200, per_s: 2, backlog: 150, expired: 0, nodes: 1 };

/// With the recommended deadlines, a queued payment expires after about 10 s.
#[tokio::test(start_paused = true)]
async fn a_backlog_drains_soon_and_no_send_waits_long_behind_a_gap() {
    for (outage, within_s) in [
        (USUAL, 25),
        (Outage { expired: 40, ..USUAL }, 45),
        (Outage { senders: 1, per_s: 500, backlog: 30_000, ..USUAL }, 45),
        (Outage { expired: 40, nodes: 3, ..USUAL }, 60),
    ] {
        let outcome = play(outage).await;
        assert!(outcome.drained_s <= within_s && outcome.longest_queued_s < 10, "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn sends_that_wait_for_many_rounds_are_not_checked_in_each() {
    let outage = Outage { expired: 100, ..USUAL };
    let (outcome, sends) = (play(outage).await, outage.senders * (100 + outage.backlog));
    assert!(outcome.drained_s > 50 && outcome.checks < 3 * sends, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_call_is_for_its_own_client_and_goes_only_as_far_as_there_is_room() {
    let (gaps, sender) = (Gaps::default(), Address::ZERO);
    let send = |nonce: u64, end| Checked {
        hash: hash(nonce.to_be_bytes()),
        place: (sender, nonce),
        unrun_from: 0,
        end,
    };
    gaps.note(CLIENT, (1..500).map(|nonce| send(nonce, End::Early)), ROOM);
    gaps.note(CLIENT, [send(0, End::Accepted)].into_iter(), Room { in_time: 100, ..ROOM });
    assert_eq!([100, 101].map(|nonce| gaps.is_called(CLIENT, (sender, nonce))), [true, false]);
    assert!(!gaps.is_called(Client::Token([1; 32]), (sender, 1)));
}
