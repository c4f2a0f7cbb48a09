// A node cannot tell a retry from a second payment, or from the next poll of a filter. Its client
// can, so this package keeps the bytes and the cursors. Nothing here needs viem, ethers or Node.js.

export { Connection } from "./connection.ts";
export { ACCEPT_BEFORE_GAS, type Settlement, acceptBefore } from "./deadlines.ts";
export type { Options } from "./endpoints.ts";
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
export { type Store, StoreIsBehind } from "./nonces.ts";
export type { Outcome } from "./outcomes.ts";
export { type Account, IdReused, type Payment, Payer, type Paying, type Verdict } from "./payer.ts";
export type { Reason, RefusalReason, RejectionReason } from "./reasons.ts";
export { PAYMENT_ID_GAS, paymentId } from "./sends.ts";
export type { Viewer } from "./tokens.ts";
