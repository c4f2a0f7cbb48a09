#!/usr/bin/env node
// Gives forge the npm build of the Solidity compiler, so that no test downloads one.

import { text } from "node:stream/consumers";
import solc from "solc";

const asksVersion = process.argv.includes("--version");
console.log(asksVersion ? `Version: ${solc.version()}` : solc.compile(await text(process.stdin)));
