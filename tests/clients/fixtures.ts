// What the clients' tests send.

import { readFileSync } from "node:fs";
import { type Hex, numberToHex, size, toHex } from "viem";

export const PAYEE = "0x000000000000000000000000000000000000dEaD";
export const MISSING_ALLOCATION = toHex(7, { size: 32 });

const runtime = readFileSync("contracts/compiled/DevToken.hex", "utf8").trim().replace(/^0x/, "");
export const TOKEN_CODE: Hex = `0x${runtime}`;
const length = numberToHex(size(TOKEN_CODE), { size: 2 }).slice(2);
/** Twelve bytes that copy the code after them to memory and return it. */
export const TOKEN_INITCODE: Hex = `0x61${length}80600c6000396000f3${runtime}`;
