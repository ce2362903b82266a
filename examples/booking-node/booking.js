// Holds and sells seats, so that none is sold twice however late, and however often, a request arrives.
// It takes a client of ioredis or node-redis that is connected to `tappet proxy` or to a plain address.
//
//   const desk = new Desk(new Redis(url));
//   const hold = await desk.hold("ann", 600_000, ["{train:12}:seat:5", "{train:12}:seat:6"]);
//   // Take the payment here.
//   const sale = await desk.confirm(hold);
//
// Holds and sales are plain objects, so they can wait as JSON in a session. Keep them from customers: whoever can edit
// one can name any booking. Every call but `hold` may be repeated, from any process. The seats' values are those of the Go package.

import { randomBytes, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";

/** A seat is held or sold already. */
export class Taken extends Error {}
/** The hold has become a sale. */
export class Sold extends Error {}
/** The booking has expired, or was released or refunded. */
export class Ended extends Error {}
/** The step may or may not have happened. Make the same call again, but for `hold`, whose seats come free when its time is up. */
export class Unknown extends Error {}

const patienceMillis = 10_000;
const isFinal = (error) => /^(ERR|CROSSSLOT|WRONGTYPE|OOM|NOPERM|NOAUTH|WRONGPASS|READONLY) /.test(error.message);

function newToken() {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

function check(claim, stage) {
  if (!claim?.value?.startsWith(`${stage}:`)) throw new TypeError(`this step needs seats that a desk has ${stage}`);
  if (!Array.isArray(claim.seats) || claim.seats.length === 0) throw new TypeError("a booking needs a list of seats");
  if (new Set(claim.seats).size < claim.seats.length) throw new TypeError("the party has one seat twice");
  if (stage === "held" && !(Number.isSafeInteger(claim.millis) && claim.millis > 0)) throw new TypeError("a hold must last for a whole number of milliseconds");
  return claim;
}

const saleOf = ({ seats, value }) => ({ seats, value: value.replace("held:", "sold:") });
// The id is enough to tell a booking. A buyer's name may come back changed, as it does if it has half of a surrogate pair.
const withoutBuyer = (value) => value.split(":", 2).join(":");
const misfit = (reply) => new Unknown(`the client's reply does not fit the command: ${inspect(reply)}`);
const setAll = ({ seats, value }) => ["MSETEX", seats.length, ...seats.flatMap((seat) => [seat, value])];
const deleteAll = ({ seats, value }) => ["MDELIFEQ", seats.length, ...seats, value];

// A journey's hold may have expired on one train and stand on another, where a release of the whole would leave it.
const tagOf = (seat) => /^[^{]*\{([^}]+)\}/.exec(seat)?.[1] ?? seat;
const byTrain = ({ seats, value }) => [...new Set(seats.map(tagOf))].map((tag) => ({ seats: seats.filter((seat) => tagOf(seat) === tag), value }));

export class Desk {
  #send;

  constructor(client) {
    // A client prefixes the keys of only the commands that it knows, so two steps could use different keys for one seat.
    if (client.options?.keyPrefix) throw new TypeError("give the desk a client with no keyPrefix, and write the prefix into the seats");
    this.#send = client.call ? (words) => client.call(...words) : (words) => client.sendCommand(words);
  }

  /** Takes all of the seats for a time, or none and throws Taken. They may be on several trains. */
  async hold(buyer, millis, seats) {
    const hold = check({ seats: structuredClone(seats), value: `held:${randomBytes(16).toString("hex")}:${buyer}`, millis }, "held");
    if (!(await this.#write(...setAll(hold), "NX", "PX", millis, "ONCE", newToken()))) throw new Taken("a seat is taken");
    return hold;
  }

  /** Makes a hold last its whole length again, or throws Sold or Ended. */
  async extend(hold) {
    await this.#change(hold, ...setAll(check(hold, "held")), "IFEQ", hold.value, "PX", hold.millis);
  }

  /** Makes a hold a sale, which never expires, or throws Ended. Give a payment back only then. */
  async confirm(hold) {
    const sale = saleOf(check(hold, "held"));
    await this.#change(hold, ...setAll(sale), "IFEQ", hold.value).catch(unless(Sold));
    return sale;
  }

  /** Ends a hold, so that it can never be confirmed, or throws Sold. */
  async release(hold) {
    for (const part of byTrain(check(hold, "held"))) await this.#change(part, ...deleteAll(part)).catch(unless(Ended));
  }

  /** Ends a sale. Nothing else frees a seat that is sold. */
  async refund(sale) {
    await this.#write(...deleteAll(check(sale, "sold")));
  }

  // If the hold is gone, no confirmation that is on its way can succeed. So what the seat says then is final.
  async #change(hold, ...write) {
    if (await this.#write(...write)) return;
    const seat = await this.#ask("GET", hold.seats[0]);
    if (seat !== null && typeof seat !== "string" && !Buffer.isBuffer(seat)) throw misfit(seat);
    if (withoutBuyer(String(seat)) === withoutBuyer(saleOf(hold).value)) throw new Sold("the hold has become a sale");
    throw new Ended("the booking has ended");
  }

  // This reports whether the write's condition held. A client may be set to give numbers as text.
  async #write(...words) {
    const reply = await this.#ask(...words);
    if (![0, 1, "0", "1"].includes(reply)) throw misfit(reply);
    return Number(reply) === 1;
  }

  // A repeat is harmless: a hold keeps its token, and every other write has a condition that only its booking meets.
  async #ask(...words) {
    for (const deadline = performance.now() + patienceMillis; ; await sleep(50)) {
      try {
        return await this.#send(words.map(String));
      } catch (cause) {
        if (isFinal(cause) || performance.now() > deadline) throw new Unknown(`no answer about the booking: ${cause.message}`, { cause });
      }
    }
  }
}

const unless = (expected) => (error) => {
  if (!(error instanceof expected)) throw error;
};
