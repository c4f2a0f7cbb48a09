//! Long notifications that several subscriptions are sent, so that each reaches this front only once.
//!
//! An rpc node offers one by its hash. The first subscription takes it, and the others wait for that
//! one, at whichever nodes they are.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use alloy_primitives::B256;
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

/// A block's outcomes come in two forms.
const KEPT: usize = 2;
/// After this a subscription takes the message from its own node, since the other's may have failed.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

type Text = Arc<str>;

#[derive(Default)]
pub struct Offers(Mutex<VecDeque<(B256, Coming)>>);

type Coming = watch::Receiver<Option<Text>>;

pub enum Offered {
    Here(Text),
    /// The caller must take it, and put it here for any others.
    Wanted(watch::Sender<Option<Text>>),
}

impl Offers {
    pub async fn find(&self, hash: B256) -> Offered {
        let (sender, receiver) = watch::channel(None);
        let coming = {
            let mut kept = self.0.lock();
            let found = kept.iter().find(|it| it.0 == hash).map(|it| it.1.clone());
            if found.is_none() {
                kept.truncate(KEPT - 1);
                kept.push_front((hash, receiver));
            }
            found
        };
        if let Some(mut coming) = coming
            && let Ok(Ok(message)) = timeout(LONGEST_WAIT, coming.wait_for(Option::is_some)).await
            && let Some(message) = &*message
        {
            return Offered::Here(message.clone());
        }
        Offered::Wanted(sender)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_message_is_taken_once_unless_its_taker_fails_or_hangs() {
        let offers = Offers::default();
        let [taken, failed, hung] = [1, 2, 3].map(B256::repeat_byte);
        let take = async |hash: B256| match offers.find(hash).await {
            Offered::Wanted(taker) => taker,
            Offered::Here(_) => panic!("nobody has taken it"),
        };
        let taker = take(taken).await;
        let giving = async move { taker.send_replace(Some(Text::from("block"))) };
        let (meanwhile, _) = tokio::join!(biased; offers.find(taken), giving);
        for found in [meanwhile, offers.find(taken).await] {
            assert!(matches!(found, Offered::Here(it) if &*it == "block"));
        }
        drop(take(failed).await);
        take(failed).await;
        let _hanging = take(hung).await;
        take(hung).await;
        take(taken).await;
    }
}
