// Books a seat for each name on standard input, with ioredis.
//
//   npm install && echo ann | node book.mjs 127.0.0.1:7001

import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Store, newToken, settings } from "./store.mjs";

const store = new Store(process.argv.slice(2), settings);
store.on("error", (error) => console.error(error.message));

// Never twice: ioredis resends a write whose reply it missed. With one token on every attempt,
// that is harmless, and so is this loop. If it gives up, the write may or may not have happened.
async function once(attempt) {
  const token = newToken();
  for (const deadline = performance.now() + 10_000; ; await sleep(50)) {
    try {
      return await attempt(token);
    } catch (error) {
      if (performance.now() > deadline) throw error;
    }
  }
}

// SET can take its token at the end. Any other write goes inside ONCE.
const set = (key, ...args) => once((token) => store.set(key, ...args, "ONCE", token));
const incr = (key) => once((token) => store.call("ONCE", key, token, "INCR", key));

// This may be repeated: if the hold is gone, it looks whether an earlier call made the sale.
async function confirm(seat, booking) {
  if (await set(seat, `sold:${booking}`, "IFEQ", `held:${booking}`)) return true;
  return (await store.getBuffer(seat))?.equals(Buffer.from(`sold:${booking}`)) ?? false; // Not every string survives UTF-8.
}

async function book(name) {
  for (;;) {
    const number = await incr("{train:12}:next");
    const seat = `{train:12}:seat:${number}`;
    // Sold once: each hold has an id of its own, and a sale is another value than its hold.
    const booking = `${randomUUID()}:${name}`;
    if (!(await set(seat, `held:${booking}`, "NX", "PX", 600_000))) continue; // it is taken
    // Take the payment here. Give it back only if confirm says false; if it throws, confirm again.
    if (!(await confirm(seat, booking))) throw new Error(`the hold on ${seat} has ended`);
    return number;
  }
}

for await (const name of createInterface({ input: process.stdin })) {
  console.log(`${name} has seat ${await book(name)}`);
}
store.disconnect();
