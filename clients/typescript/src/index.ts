// A node cannot tell a retry from a second payment, or from the next poll of a filter. Its client
// can, so this package keeps the bytes and the cursors. Nothing here needs viem, ethers or Node.js.

export { Connection } from "./connection.ts";
export type { Options } from "./endpoints.ts";
export { ACCEPT_BEFORE_GAS, PAYMENT_ID_GAS, acceptBefore, paymentId } from "./entries.ts";
export {
  AlreadyAccepted,
  type Hex,
  InDoubt,
  KestrelError,
  NoAnswer,
  NodeError,
  NotAccepted,
  OlderHistory,
} from "./errors.ts";
export type { Batch, Payee, Received } from "./incoming.ts";
export { StoreIsBehind } from "./nonces.ts";
export type { Outcome } from "./outcomes.ts";
export { type Account, IdReused, Payer, type Paying } from "./payer.ts";
export type { Reason, RefusalReason, RejectionReason } from "./reasons.ts";
export { type Store, WrongStore } from "./store.ts";
export type { Payment } from "./terms.ts";
export type { Viewer } from "./tokens.ts";
export type { Settlement, Verdict } from "./verdicts.ts";
