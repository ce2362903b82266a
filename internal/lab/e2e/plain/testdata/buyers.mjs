// Buyers that use ioredis or node-redis with its default settings, until their input ends. See stock_test.go.
import Redis from "ioredis";
import { createClient } from "redis";

const [library, url] = process.argv.slice(2);
// Both libraries pipeline all that is asked in one tick, so the buyers share one connection.
const store = library === "ioredis" ? new Redis(url) : await createClient({ url }).connect();
const onlyIfFree = library === "ioredis" ? "NX" : { condition: "NX" };
const show = (reply) => reply.then((value) => value ?? "nil", (error) => "-" + error.message.split(" ")[0]);

let ended = false;
process.stdin.on("end", () => (ended = true)).resume();

async function buy(who) {
  while (!ended) {
    const seat = `seat:${Math.floor(Date.now() / 2)}`;
    const began = performance.now();
    const asked = [store.set(seat, who, onlyIfFree), store.get(who), store.incr(who), store.incr(who), store.get(who)];
    const replies = await Promise.all(asked.map(show));
    console.log(who, String(Math.round(performance.now() - began)), seat, replies.join(" "));
  }
}

await Promise.all(Array.from({ length: 8 }, (_, i) => buy(`${library}:${i}`)));
await store.quit();
