// Usage: node jobs.mjs cluster|plain|database HOST:PORT,...|URL [node-redis]
// It adds and runs jobs of several kinds until its input ends. It then waits for the rest, and says how many never ran.
import { setTimeout as sleep } from "node:timers/promises";
import { createNodeRedisClient, Queue, QueueEvents, Worker } from "bullmq";
import { Cluster, Redis } from "ioredis";

const [mode, addr, library] = process.argv.slice(2);
const redisOptions = { maxRetriesPerRequest: null }; // BullMQ requires this.
const connection = library === "node-redis" ? createNodeRedisClient((await import("redis")).createClient({ url: addr }))
  : mode === "cluster" ? new Cluster(addr.split(","), { redisOptions }) : new Redis(addr, redisOptions);
const options = mode === "database" ? { connection } : { connection, prefix: "{q}" };

const added = new Set(), ran = new Set(), announced = new Set();
const queue = new Queue(mode, options);
const events = new QueueEvents(mode, { ...options, lastEventId: "0" });
events.on("completed", ({ jobId }) => announced.add(jobId));
// node-redis resends nothing, so BullMQ records a job as failed if its connection closes just as it reports success. It must still have run.
events.on("failed", ({ jobId, failedReason }) => library === "node-redis" && failedReason === "Socket closed unexpectedly" && announced.add(jobId));

// A job whose reply was lost is found again as stalled, which by default takes a minute.
const worker = new Worker(mode, async (job) => {
  if (job.opts.attempts > 1 && job.attemptsMade === 0) throw new Error("the first attempt fails");
  ran.add(job.id);
}, { ...options, concurrency: 8, lockDuration: 4000, stalledInterval: 2000, maxStalledCount: 5 });
for (const part of [connection, queue, events, worker]) part.on("error", (error) => console.error(error.message));

let adding = true;
process.stdin.on("end", () => (adding = false)).resume();
const kinds = [{}, { delay: 100 }, { priority: 3 }, { attempts: 3 }];
while (adding) {
  const jobId = `job${added.size}`;
  await queue.add("book", {}, { jobId, ...kinds[added.size % kinds.length] }).then(() => added.add(jobId), console.error);
  await sleep(5);
}

const missing = () => [...added].filter((id) => !ran.has(id) || !announced.has(id)).length;
for (let tries = 0; tries < 300 && missing() > 0; tries++) await sleep(100);
console.log(`${added.size} jobs were added, and ${missing()} never ran`);
process.exit(0);
