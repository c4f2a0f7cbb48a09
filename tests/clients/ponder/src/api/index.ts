import { db } from "ponder:api";
import { transfer } from "ponder:schema";
import { Hono } from "hono";

export default new Hono().get("/transfers", async (context) => {
  const rows = await db.select().from(transfer);
  return context.json(
    rows.map((it) => [it.payer, ...[it.block, it.amount, it.balance].map(Number)]),
  );
});
