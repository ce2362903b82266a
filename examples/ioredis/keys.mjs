// One key: ioredis finds a command's keys in a table that lacks these commands. So it sends them to a random node,
// and leaves keyPrefix off their keys, which lets two buyers hold one seat. Importing this file fixes both, for every client in the program.

import { Command } from "ioredis";

// Each of these takes a command's arguments, and returns the positions of its keys.
const keyPositions = {
  delifeq: () => [0],
  feed: (args) => [0, /^prefix$/i.test(args[1]) ? 2 : 4].filter((i) => i < args.length),
  mdelifeq: (args) => [...args.keys()].slice(1, -1),
  once: () => [0],
  watchsince: (args) => [...args.keys()].slice(1),
  watchticket: (args) => [...args.keys()],
};

// ioredis has no public way to add a command's keys. This is the method in which it prefixes them.
const iterateKnownKeys = Command.prototype._iterateKeys;
Command.prototype._iterateKeys = function (prefix = (key) => key) {
  const name = this.name.toLowerCase();
  if (this.keys || !Object.hasOwn(keyPositions, name)) return iterateKnownKeys.call(this, prefix);

  this.keys = keyPositions[name](this.args).map((i) => (this.args[i] = prefix(this.args[i])));
  if (name === "once") {
    const wrapped = new Command(String(this.args[2]), this.args.slice(3));
    wrapped._iterateKeys(prefix);
    this.args = this.args.slice(0, 3).concat(wrapped.args);
  }
  return this.keys;
};

if (new Command("DELIFEQ", ["key", "value"], { keyPrefix: "prefix:" }).args[0] !== "prefix:key") {
  throw new Error("keys.mjs does not work with this version of ioredis: remove it, and write keyPrefix into the keys instead");
}
