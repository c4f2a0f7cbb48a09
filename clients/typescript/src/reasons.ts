// Why a payment was not made. A later release of the chain may give others.

/** Why an accepted transaction is in no block. */
export type RefusalReason =
  | "allocation_expired"
  | "allocation_insufficient"
  | "allocation_missing"
  | "allocation_not_accepted"
  | "allocation_revoked"
  | "already_settled"
  | "amount_too_precise"
  | "bank_frozen"
  | "cash_burnt"
  | "deferred_too_long"
  | "deposit_mismatch"
  | "deposit_missing"
  | "drop_budget_spent"
  | "earlier_transaction_refused"
  | "expired"
  | "gas_budget_spent"
  | "gas_cap"
  | "insufficient_funds"
  | "invalid_transaction"
  | "leg_budget"
  | "nonce_gap"
  | "nonce_used"
  | "oversized"
  | "place_lost"
  | "price_floor"
  | "refused_before"
  | "too_heavy_to_rebuild"
  | "too_many_legs"
  | "underpriced"
  | "wallet_blocked"
  | "wrong_drawer"
  | "wrong_recipient";

/** Why a send was not accepted. */
export type RejectionReason =
  | "authorization_parity"
  | "bad_signature"
  | "below_base_fee"
  | "blob"
  | "expired"
  | "gas_cap"
  | "initcode_size"
  | "insufficient_funds"
  | "intrinsic_gas"
  | "max_nonce"
  | "no_authorization"
  | "nonce_pending"
  | "nonce_too_low"
  | "not_allowed"
  | "not_registered"
  | "oversized"
  | "price_floor"
  | "refused"
  | "sender_backoff"
  | "sender_quota"
  | "tip_above_max_fee"
  | "undecodable"
  | "underpriced"
  | "unknown_type"
  | "unprotected"
  | "wallet_blocked"
  | "wallet_suspended"
  | "wrong_chain";

/** `estimate_failed` is an estimate's error with no reason of its own, such as too little gas. */
export type Reason =
  | RefusalReason
  | RejectionReason
  | "reverted"
  | "estimate_failed"
  | "forbidden"
  | "unauthenticated";

/** The rejections that hold for a copy too, however late it arrives. */
export const LASTING = new Set<Reason | undefined>([
  "refused",
  "nonce_too_low",
  "undecodable",
  "blob",
  "unknown_type",
  "unprotected",
  "wrong_chain",
  "tip_above_max_fee",
  "no_authorization",
  "max_nonce",
  "bad_signature",
  "below_base_fee",
  "intrinsic_gas",
  "initcode_size",
  "authorization_parity",
  "expired",
]);

/** These are no fault of the payment's, so it can be signed again as it is. */
export const PASSING = new Set<Reason | undefined>([
  "earlier_transaction_refused",
  "nonce_gap",
  "nonce_used",
  "nonce_too_low",
  "nonce_pending",
  "deferred_too_long",
  "place_lost",
  "too_heavy_to_rebuild",
  "refused_before",
  "underpriced",
  "price_floor",
  "sender_backoff",
  "sender_quota",
]);
