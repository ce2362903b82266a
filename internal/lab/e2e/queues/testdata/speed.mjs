// Usage: node speed.mjs URL CONCURRENCY
// It runs a BullMQ worker whose jobs do nothing, and adds a new job for each that it completes, so that there is always a backlog.
// It prints its jobs a second once it is warm, and again when its input ends, for the time between the two.
import { Queue, Worker } from "bullmq";
import { Redis } from "ioredis";

const [url, concurrency] = [process.argv[2], Number(process.argv[3])];
const connect = () => new Redis(url, { maxRetriesPerRequest: null }); // BullMQ requires this.
const fail = (error) => {
  console.error(error);
  process.exit(1);
};

const queue = new Queue("mail", { connection: connect() }).on("error", fail);
const add = () => queue.add("confirm", { to: "ann@example.com", seat: "14C" }, { removeOnComplete: 1000 }).catch(fail);
await Promise.all(Array.from({ length: 4 * concurrency }, add));

let completed = 0, since = performance.now();
new Worker("mail", async () => {}, { connection: connect(), concurrency })
  .on("completed", () => (completed++, add()))
  .on("failed", (_, error) => fail(error))
  .on("error", fail);
const report = () => {
  console.log((1000 * completed) / (performance.now() - since));
  [completed, since] = [0, performance.now()];
};
setTimeout(report, 1500);
process.stdin.on("end", () => (report(), process.exit(0))).resume();
