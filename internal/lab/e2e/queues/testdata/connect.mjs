// Usage: node connect.mjs HOST:PORT,...
// It connects many clients with ioredis's defaults, as BullMQ does, and says how many became ready. Each asks a node at random.
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";

const clients = 30;
let ready = 0;
const connect = () => new Cluster(process.argv[2].split(","), { lazyConnect: true }).on("error", () => {}).connect().then(() => ready++);
await Promise.race([Promise.all(Array.from({ length: clients }, connect)), sleep(20000)]);
console.log(`${ready} of ${clients} connected`);
process.exit(0);
