// ioredis 6.1, set up for Tappet.

import { Cluster } from "ioredis";
import { v7 as uuid7 } from "uuid";
import "./keys.mjs";

// Unless it is given the time, uuid7 never goes back. It would stay ahead of a clock that had once leapt, and be refused.
export const newToken = () => uuid7({ msecs: Date.now() });

export const settings = {
  // Within 5 s: by default, ioredis waits for ever on a leader that has gone silent.
  // The password is tappet-ID, which names the cluster. In a URL, ioredis would use it only for the first node.
  redisOptions: { connectTimeout: 500, socketTimeout: 500, password: process.env.REDISCLI_AUTH },
  slotsRefreshTimeout: 500,
};

// In order: ioredis takes a command that was turned away out of its pipeline, and resends it alone, often to
// a random node. No option turns that off. With this it resends the whole pipeline, or returns the errors.
export class Store extends Cluster {
  sendCommand(command, ...rest) {
    const error = command.redirection?.error;
    if (!error) return super.sendCommand(command, ...rest);
    command.redirection = undefined;
    if (error.message.startsWith("MOVED")) this.refreshSlotsCache();
    command.reject(error);
    return command.promise;
  }
}
