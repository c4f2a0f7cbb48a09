import { onchainTable } from "ponder";

export const transfer = onchainTable("transfer", (t) => ({
  id: t.text().primaryKey(),
  block: t.bigint().notNull(),
  payer: t.hex().notNull(),
  amount: t.bigint().notNull(),
  /** The payer's, at the end of that block. */
  balance: t.bigint().notNull(),
}));
