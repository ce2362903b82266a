// Usage: node queue.mjs work|drain URL
// "work" adds jobs to a default BullMQ queue faster than it runs them. When its input ends it exits at once, and prints how many it added.
// "drain" runs the jobs that are left, and prints how many have ever completed.
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

const require = createRequire(new URL("../../queues/testdata/", import.meta.url));
const { Queue, Worker } = require("bullmq");
const { Redis } = require("ioredis");

const [mode, url] = process.argv.slice(2);
const connection = new Redis(url, { maxRetriesPerRequest: null }); // BullMQ requires this.
const queue = new Queue("mail", { connection });
const run = mode === "work" ? () => sleep(40) : async () => {};
new Worker("mail", run, { connection, concurrency: 4, lockDuration: 2000, stalledInterval: 1000, maxStalledCount: 5 });

if (mode === "work") {
  let added = 0, adding = true;
  process.stdin.on("end", () => (adding = false)).resume();
  for (const kinds = [{}, { delay: 100 }, { priority: 3 }]; adding; await sleep(5)) {
    await queue.add("send", { to: added }, { jobId: `job${added}`, ...kinds[added++ % kinds.length] });
  }
  console.log(added);
} else {
  const left = () => queue.getJobCountByTypes("wait", "active", "delayed", "prioritized");
  for (let tries = 0; tries < 600 && (await left()) > 0; tries++) await sleep(100);
  console.log(await queue.getCompletedCount());
}
process.exit(0);
