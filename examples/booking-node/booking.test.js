// Start `tappet dev --proxy 127.0.0.1:6379`, or set TAPPET_URL to another plain address.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Redis } from "ioredis";
import { createClient } from "redis";
import { Desk, Ended, Sold, Taken, Unknown } from "./booking.js";

const url = process.env.TAPPET_URL ?? "redis://127.0.0.1:6379";
const long = 600_000;

// This loses the first reply to each command, as a connection that breaks would.
function forgetful(client) {
  const lost = new Set();
  return {
    async call(...words) {
      const reply = await client.call(...words);
      if (lost.delete(String(words))) return reply;
      lost.add(String(words));
      throw new Error("read ECONNRESET");
    },
  };
}

function newTrain() {
  const tag = randomUUID();
  return (...numbers) => numbers.map((number) => `{${tag}}:seat:${number}`);
}

const ioredis = new Redis(url), nodeRedis = await createClient({ url }).connect();
const stringNumbers = new Redis(url, { stringNumbers: true });
for (const [name, client] of Object.entries({ ioredis, stringNumbers, "node-redis": nodeRedis, "lost replies": forgetful(ioredis) })) {
  const desk = new Desk(client);

  await test(`${name}: a booking only moves forward`, async () => {
    const seats = newTrain();
    const hold = JSON.parse(JSON.stringify(await desk.hold("ann", long, seats(1, 2))));
    await assert.rejects(desk.hold("bob", long, seats(2, 3)), Taken);
    await desk.extend(hold);
    const sale = await desk.confirm(hold);
    assert.deepEqual(await desk.confirm(hold), sale);
    await assert.rejects(desk.extend(hold), Sold);
    await assert.rejects(desk.release(hold), Sold);
    await desk.refund(sale);
    await assert.rejects(desk.confirm(hold), Ended);

    const next = await desk.hold("ann", long, seats(1, 2, 3));
    await desk.refund(sale);
    await desk.release(hold);
    await desk.extend(next);
    await desk.release(next);
    await assert.rejects(desk.confirm(next), Ended);
  });

  await test(`${name}: a journey is sold on both trains or on neither`, async () => {
    const out = newTrain(), back = newTrain(), hold = await desk.hold("ann", long, [...out(1), ...back(1)]);
    await assert.rejects(desk.hold("bob", long, [...out(2), ...back(1)]), Taken);
    await desk.extend(hold);
    const sale = await desk.confirm(hold);
    await assert.rejects(desk.release(hold), Sold);
    await desk.refund(sale);

    const seats = [...out(1, 2), ...back(1)], next = await desk.hold("bob", long, seats);
    await desk.release({ ...next, seats: out(1, 2) }); // This is as if it had expired on one train.
    await assert.rejects(desk.confirm(next), Ended);
    await desk.release(next);
    await desk.hold("cy", long, seats);
  });

  await test(`${name}: a hold that has expired cannot be confirmed`, async () => {
    const seats = newTrain(), hold = await desk.hold("ann", 1, seats(1));
    while (await ioredis.exists(seats(1)).catch(() => true)) await sleep(10);
    await assert.rejects(desk.confirm(hold), Ended);
  });

  await test(`${name}: a name that is cut inside an emoji does not hide a sale`, async () => {
    const hold = await desk.hold("ann \ud83d", long, newTrain()(1));
    assert.deepEqual(await desk.confirm(hold), await desk.confirm(hold));
    await assert.rejects(desk.release(hold), Sold);
  });

  await test(`${name}: a rush sells each seat once`, async () => {
    const seats = newTrain(), buy = async (buyer) => desk.confirm(await desk.hold(buyer, long, seats(buyer % 10, (buyer % 10) + 1)));
    const outcomes = await Promise.allSettled([...Array(50).keys()].map(buy));
    for (const { reason } of outcomes) assert.ok(!reason || reason instanceof Taken, reason);
    const sold = outcomes.flatMap(({ value }) => value?.seats ?? []);
    assert.ok(sold.length >= 8 && new Set(sold).size === sold.length, String(sold));
  });
}

await test("wrong use gets an error at once", async () => {
  const desk = new Desk(ioredis), seats = newTrain();
  for (const [millis, party] of [[0, seats(1)], [1.5, seats(1)], [long, []], [long, seats(1, 1)], [long, "a"]]) {
    await assert.rejects(desk.hold("ann", millis, party), TypeError);
  }
  const hold = await desk.hold("ann", long, seats(1));
  await assert.rejects(desk.refund(hold), TypeError);
  await assert.rejects(desk.hold("ann", long, ["a".repeat(5000)]), (error) => error instanceof Unknown && /ERR /.test(error.message));
  assert.throws(() => new Desk(new Redis({ keyPrefix: "shop:", lazyConnect: true })), TypeError);
});

await test("a reply that does not fit is no success", async () => {
  for (const reply of ["QUEUED", undefined, [1]]) await assert.rejects(new Desk({ call: async () => reply }).hold("ann", long, ["a"]), Unknown);
});

ioredis.disconnect();
stringNumbers.disconnect();
nodeRedis.destroy();
