// Usage: node echo.mjs LIBRARY cluster|plain ADDRESS NAME
// Subscribes to ping, by a channel, a pattern and a shard channel, and publishes each message again. It ends when its input does.
import { createRequire } from "node:module";

const require = createRequire(new URL("../../plain/testdata/", import.meta.url));
const [library, mode, address, name] = process.argv.slice(2);
const [host, port] = address.split(":");
const ignore = () => {};

if (library === "ioredis") {
  const Redis = require("ioredis");
  const connect = () => (mode === "cluster" ? new Redis.Cluster([{ host, port }], { shardedSubscribers: true }) : new Redis(+port, host)).on("error", ignore);
  const [subscriber, publisher] = [connect(), connect()];
  const echo = (kind) => (...words) => publisher.publish("echo", `${name}/${kind} ${words.findLast(Boolean)}`).catch(ignore);
  subscriber.on("message", echo("channel")).on("pmessage", echo("pattern")).on("smessage", echo("shard"));
  await subscriber.subscribe("ping");
  await subscriber.psubscribe("p?ng");
  await subscriber.ssubscribe("ping");
} else {
  const { createClient } = require("redis");
  const connect = () => createClient({ url: `redis://${address}` }).on("error", ignore).connect();
  const [subscriber, publisher] = [await connect(), await connect()];
  const echo = (kind) => (message) => publisher.publish("echo", `${name}/${kind} ${message}`).catch(ignore);
  await subscriber.subscribe("ping", echo("channel"));
  await subscriber.pSubscribe("p?ng", echo("pattern"));
  await subscriber.sSubscribe("ping", echo("shard"));
}
process.stdin.on("end", () => process.exit()).resume();
