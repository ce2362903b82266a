// Books a seat for each name on standard input, with ioredis.
//
//   npm install && echo ann | node book.mjs 127.0.0.1:7001

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
import { v7 as uuid7 } from "uuid";

const store = new Cluster(process.argv.slice(2), {
  // Within 5 s: by default, ioredis waits for ever on a leader that has gone silent.
  redisOptions: { connectTimeout: 500, socketTimeout: 500 },
  slotsRefreshTimeout: 500,
});
store.on("error", (error) => console.error(error.message));

// Never twice: ioredis resends a write whose reply it missed. With one token on every attempt,
// that is harmless, and so is this loop. If it gives up, the write may or may not have happened.
async function once(attempt) {
  const token = uuid7();
  for (const deadline = Date.now() + 10_000; ; await sleep(50)) {
    try {
      return await attempt(token);
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

// ioredis routes only the commands that it knows, so SET takes its token at the end.
// Any other write goes in ONCE, which reaches the right node after one redirection.
const set = (key, ...args) => once((token) => store.set(key, ...args, "ONCE", token));
const incr = (key) => once((token) => store.call("ONCE", key, token, "INCR", key));

async function book(name) {
  const number = await incr("{train:12}:next");
  const seat = `{train:12}:seat:${number}`;
  if (!(await set(seat, name, "NX", "PX", 600_000))) throw new Error(`could not hold ${seat}`);
  // Take the payment here. The hold may end meanwhile, so the sale must check it.
  if (!(await set(seat, name, "IFEQ", name))) throw new Error(`could not confirm ${seat}`);
  return number;
}

for await (const name of createInterface({ input: process.stdin })) {
  console.log(`${name} has seat ${await book(name)}`);
}
store.disconnect();
