//! Answers a transaction that the caller does not see like one that does not exist, in failures too.
//!
//! Only a search that finds a transaction can tell whose it is, and that may need more than a search that
//! finds none. So a `null` is given only if both kinds of search could succeed now.

use std::sync::Arc;

use jsonrpsee::types::ErrorObjectOwned;
use kestrel_access::{Query, Ruling, Sent};
use kestrel_admission::jsonrpc::{Answer, Encoded};
use kestrel_protocol::TxHash;
use kestrel_rpc_types::error::{Error, LOCAL_FAULT, Result, UNAVAILABLE, is_behind};
use kestrel_view::read::{
    blocks::Blocks,
    index::TxIndex,
    legs::LegId,
    reach::{self, Source},
};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::OnceCell;

use super::Api;
use crate::api::story;

const CANNOT_SEARCH: &str =
    "cannot tell: this node cannot search the whole chain now; ask again, or ask another node";
const SETTLED: &str = "this ID has been settled, by a transaction that this token does not see";

/// The cause of a failed search may name a block, and so show that the search had found something.
pub fn veiled(error: ErrorObjectOwned) -> ErrorObjectOwned {
    match error.code() {
        UNAVAILABLE | LOCAL_FAULT if !is_behind(&error) => {
            Error::Unavailable(CANNOT_SEARCH.into()).into()
        }
        _ => error,
    }
}

/// Gives the `null`s of calls that came together.
pub struct Nulls<'a> {
    api: &'a Api,
    can_read_old_blocks: OnceCell<Answer<()>>,
}

impl<'a> Nulls<'a> {
    pub fn of(api: &'a Api) -> Self {
        Self { api, can_read_old_blocks: OnceCell::new() }
    }

    pub async fn give(&self, hash: Option<TxHash>) -> Answer<Encoded> {
        let Self { api, can_read_old_blocks } = self;
        api.sender_of(!hash.unwrap_or_default()).await?;
        let read_old = |blocks: &Blocks| {
            blocks.history_gap()?;
            Ok(blocks.history.read_oldest_anew(reach::current())?)
        };
        let reading = async || Ok(api.blocks.work(&api.request, read_old).await?);
        can_read_old_blocks.get_or_init(reading).await.clone()?;
        Ok(RawValue::NULL.to_owned().into())
    }

    pub async fn unless_own_withdrawal(&self, answer: Answer<Encoded>) -> Answer<Encoded> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Found {
            transaction_hash: TxHash,
        }
        let (api, result) = (self.api, answer?);
        let sent = match serde_json::from_str(result.get()) {
            Ok(Found { transaction_hash }) => api.sender_of(transaction_hash).await?,
            Err(_) => None,
        };
        match api.with_sight(|sight| sight.rule(&Query::Sender(sent))) {
            Ruling::Allowed => Ok(result),
            _ if api.request.is_stale() => Err(story::unchecked().into()),
            Ruling::Forbidden(why) => Err(Error::Forbidden(why).into()),
            Ruling::Unknown => self.give(None).await,
        }
    }
}

impl Api {
    /// Several senders can ask a contract for one ID. If the ID's transaction is hidden from the caller, this
    /// finds the one that stands for it there. Once another has settled it, none may say that it is unpaid.
    pub(in crate::api) async fn own_asker_in_place_of(
        self: &Arc<Self>,
        hash: TxHash,
        id: LegId,
        has_settled: bool,
    ) -> Result<Option<TxHash>> {
        let api = self.clone();
        let is_known = move |sent| api.with_sight(|sight| sight.can_have_seen(sent));
        if self.sender_of(hash).await?.is_none_or(&is_known) {
            return Ok(None);
        }
        let search = move |txs: &TxIndex| {
            txs.asker_among(id, &|sender, time_s| is_known(Sent { sender, time_s }))
        };
        match self.txs.work(&self.request, search).await? {
            Some(_) if has_settled => Err(Error::Forbidden(SETTLED)),
            own => Ok(own),
        }
    }
}
