// Uses a lock library and a rate limiter until its input ends. See libraries_test.go.
import Redis from "ioredis";
import Redlock from "redlock";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { setTimeout as sleep } from "node:timers/promises";

const [mode, addr] = process.argv.slice(2);
const store = mode === "cluster" ? new Redis.Cluster([addr]) : new Redis(addr);
const locks = new Redlock([store], { retryCount: 0 });
const limiter = new RateLimiterRedis({ storeClient: store, points: 5, duration: 3600 });
const now = () => process.hrtime.bigint();
store.on("error", () => {});

async function lock() {
  const asked = now();
  const held = await locks.lock("lock", 1000);
  const got = now();
  await sleep(2);
  console.log(`held lock ${asked} ${got} ${now()}`);
  await held.unlock();
}

async function enter() {
  const asked = now();
  const key = `node:${asked / 500_000_000n}`;
  const refused = (why) => (why instanceof Error ? Promise.reject(why) : "refused");
  const answer = await limiter.consume(key).then(() => "admitted", refused);
  console.log(`${answer} ${key} ${asked} 0 0`);
}

let ended = false;
process.stdin.on("end", () => (ended = true)).resume();
await Promise.all([lock, lock, enter, enter].map(async (step) => {
  while (!ended) await step().catch(() => {}).then(() => sleep(5));
}));
store.disconnect();
