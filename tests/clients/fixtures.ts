// What the clients' tests send.

import { readFileSync } from "node:fs";
import { type Hex, encodeFunctionData, numberToHex, size, toHex } from "viem";
import { gatewayAbi } from "../../examples/typescript/kestrel.ts";

export const PAYEE = "0x000000000000000000000000000000000000dEaD";
export const MISSING_ALLOCATION = toHex(7, { size: 32 });

const runtime = readFileSync("contracts/compiled/DevToken.hex", "utf8").trim().replace(/^0x/, "");
export const TOKEN_CODE: Hex = `0x${runtime}`;

const digits = (value: number | bigint, bytes: number) =>
  numberToHex(value, { size: bytes }).slice(2);

/** Twelve bytes that copy the code after them to memory and return it. */
export const initcode = (code: Hex): Hex =>
  `0x61${digits(size(code), 2)}80600c6000396000f3${code.slice(2)}`;
export const TOKEN_INITCODE = initcode(TOKEN_CODE);

/** Passes its call on to `target`, and ignores a failure. */
export const forwarder = (target: Hex): Hex => `0x365f5f375f5f365f3473${target.slice(2)}5af100`;
/** Sets the slots from 0 to 29 to 1. */
export const PAYROLL: Hex = `0x${Array.from({ length: 30 }, (_, slot) => `600160${digits(slot, 1)}55`).join("")}`;
/** Called as the gateway's `withdraw`, it makes one such withdrawal for each wei that it is sent. */
export const BATCH: Hex = "0x365f5f37345b806004525f5f365f60016174475af150600190038060055700";
/** Reverts before `second`. */
export const timeLock = (second: number): Hex => `0x63${digits(second, 4)}4210600b57005b5f5ffd`;
/** Sets the slot that has the block's number, so the first call in each block costs the most. */
export const ONCE_A_BLOCK: Hex = "0x60014355";
/** Initcode that destroys its contract, with itself as the heir. */
export const BURNER: Hex = "0x30ff";

/** The calldata of a withdrawal to bank-02. */
export const withdrawal = (allocation: Hex) =>
  encodeFunctionData({
    abi: gatewayAbi,
    functionName: "withdraw",
    args: [toHex(1, { size: 32 }), allocation, "bank-02"],
  });
