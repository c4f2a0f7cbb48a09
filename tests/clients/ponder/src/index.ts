import { ponder } from "ponder:registry";
import { transfer } from "ponder:schema";

ponder.on("Token:Transfer", async ({ event, context }) => {
  const { from: payer, value: amount } = event.args;
  const { abi, address } = context.contracts.Token;
  const call = { abi, address, functionName: "balanceOf", args: [payer] } as const;
  const [block, balance] = [event.block.number, await context.client.readContract(call)];
  await context.db.insert(transfer).values({ id: event.id, block, payer, amount, balance });
});
